"""The certificate revocation list (CRL) that etcd reads for each incoming connection.

etcd compares serial numbers, and verifies neither the list's signature nor its dates. The server's
own key signs the list, because only the admin has the key of the server CA.
"""

from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from cutlayer.deployment.certificates import load_certificate, load_key
from cutlayer.deployment.directories import ServerDirectory
from cutlayer.deployment.generations import GenerationTable
from cutlayer.system.files import write_atomically


class RevocationList:
    """etcd refuses every connection while the file is missing, so write it before etcd starts."""

    def __init__(self, server_directory: ServerDirectory, data_directory: Path) -> None:
        self._path = data_directory / "replaced-servers.crl"
        self._certificate = load_certificate(server_directory.certificate_file)
        self._key = load_key(server_directory.key_file)
        self._serial_numbers: set[int] | None = None
        self._content = b""
        self.flags = (f"--client-crl-file={self._path}", f"--peer-crl-file={self._path}")

    def update_file(self) -> None:
        """List the replaced certificates of the stored GenerationTable. Raises OSError."""
        serial_numbers = GenerationTable(self._path.parent).find_replaced_serial_numbers()
        if serial_numbers != self._serial_numbers:
            self._content, self._serial_numbers = self._encode_list(serial_numbers), serial_numbers
        if not self._path.exists() or self._path.read_bytes() != self._content:
            write_atomically(self._path, self._content)

    def _encode_list(self, serial_numbers: set[int]) -> bytes:
        issued_at = self._certificate.not_valid_before_utc
        builder = (
            x509.CertificateRevocationListBuilder()
            .issuer_name(self._certificate.subject)
            .last_update(issued_at)
            .next_update(self._certificate.not_valid_after_utc)
        )
        for serial_number in serial_numbers:
            entry = x509.RevokedCertificateBuilder().serial_number(serial_number)
            builder = builder.add_revoked_certificate(entry.revocation_date(issued_at).build())
        return builder.sign(self._key, hashes.SHA256()).public_bytes(serialization.Encoding.DER)
