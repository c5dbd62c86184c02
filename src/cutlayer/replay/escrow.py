"""Key shares that are encrypted to their server's public key, with HPKE (RFC 9180)."""

from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from cutlayer.protocol.cache_records import EscrowKey, SealedShare
from cutlayer.replay.key_shares import SharedKey

ESCROW_OWNER = ""
"""Owns the private escrow keys among a server's share files. No client has this name."""

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_128_GCM)


def create_escrow_key(generation: int) -> tuple[EscrowKey, bytes]:
    """Return a new public key and its private key."""
    private_key = X25519PrivateKey.generate()
    public_key = private_key.public_key().public_bytes_raw()
    return EscrowKey(generation, public_key), private_key.private_bytes_raw()


def seal_share(key: SharedKey, server_index: int, escrow_key: EscrowKey) -> SealedShare:
    public_key = X25519PublicKey.from_public_bytes(escrow_key.public_key)
    ciphertext = _SUITE.encrypt(key.derive_share(server_index), public_key, key.key_id.encode())
    return SealedShare(key.key_id, escrow_key.escrow_id, ciphertext)


def open_share(sealed: SealedShare, private_key: bytes) -> bytes:
    recipient = X25519PrivateKey.from_private_bytes(private_key)
    return _SUITE.decrypt(sealed.ciphertext, recipient, sealed.key_id.encode())
