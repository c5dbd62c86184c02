"""The certificates that etcd accepts: those of the current servers, instead of their CA.

etcd reads the file once, at its start. A restart also closes a replaced server's connections.
"""

import asyncio
from pathlib import Path

from cutlayer.deployment.directories import ServerDirectory
from cutlayer.deployment.generations import GenerationTable
from cutlayer.system.files import write_atomically

_POLL_SECONDS = 0.25


class TrustFile:
    def __init__(
        self, server_directory: ServerDirectory, data_directory: Path, generations: GenerationTable
    ) -> None:
        self.path = data_directory / "etcd-trusted.pem"
        self._own_certificate = server_directory.certificate_file.read_bytes()
        self._authority_certificate = server_directory.server_ca_file.read_bytes()
        self._generations = generations
        self._content = b""

    async def write_file(self) -> None:
        """Call this before etcd starts. Raises OSError."""
        self._content = self._encode_certificates()
        await asyncio.to_thread(write_atomically, self.path, self._content)

    async def wait_until_outdated(self) -> None:
        while self._encode_certificates() == self._content:
            await asyncio.sleep(_POLL_SECONDS)

    def _encode_certificates(self) -> bytes:
        if not self._generations.latest:
            return self._authority_certificate  # No certificate from before 0.6.0 is replaced.
        peer_certificates = "".join(self._generations.list_current_certificates())
        return self._own_certificate + peer_certificates.encode()
