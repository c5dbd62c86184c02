"""Cache keys, their Shamir shares, and a server's share files."""

import contextlib
import hashlib
import os
import secrets
from collections.abc import Mapping
from pathlib import Path

import msgspec
from Crypto.Protocol.SecretSharing import Shamir

from cutlayer.protocol.quorum import get_majority
from cutlayer.replay.owned_files import OwnedFiles

KEY_SIZE = 16
_DIGEST_SIZE = 8


class SharedKey(msgspec.Struct, frozen=True):
    """A key with enough shares, by server index, to derive the others. It is never stored."""

    secret: bytes
    shares: dict[int, bytes]

    @property
    def key_id(self) -> str:
        return _compute_digest(self.secret).hex()

    def derive_share(self, server_index: int) -> bytes:
        """Return a server's share of the original polynomial, so old and new shares combine.

        `combine` evaluates at 0, and subtraction in GF(2^128) is XOR: shifting every x by the
        server's x evaluates there instead.
        """
        if server_index in self.shares:
            return self.shares[server_index]
        points = [((index + 1) ^ (server_index + 1), y) for index, y in self.shares.items()]
        return Shamir.combine(points, False)


def create_key(server_count: int) -> SharedKey:
    secret = secrets.token_bytes(KEY_SIZE)
    points = Shamir.split(get_majority(server_count), server_count, secret, False)
    return SharedKey(secret, {x - 1: y for x, y in points})


def combine_shares(key_id: str, shares: Mapping[int, bytes], server_count: int) -> SharedKey | None:
    """Rebuild a key. Return None if `shares` are too few or do not yield `key_id`."""
    threshold = get_majority(server_count)
    if len(shares) < threshold:
        return None
    selected = dict(list(shares.items())[:threshold])
    secret = Shamir.combine([(index + 1, y) for index, y in selected.items()], False)
    key = SharedKey(secret, selected)
    return key if key.key_id == key_id else None


class ShareStore(OwnedFiles):
    """One file per key. A share is written and destroyed in place, so no copy of it exists."""

    def __init__(self, cache_directory: Path, server_index: int) -> None:
        super().__init__(cache_directory / "shares")
        self._server_index = server_index

    def write_share(self, client: str, key: SharedKey) -> None:
        if not self.read_share(client, key.key_id):
            self.write_secret(client, key.key_id, key.derive_share(self._server_index))

    def write_secret(self, client: str, key_id: str, secret: bytes) -> None:
        """Fsync a share or a private escrow key, which `read_share` then returns."""
        try:
            self.write_file(client, key_id, secret + self._compute_checksum(key_id, secret))
        except OSError:
            # Otherwise a retry would read the share from the page cache, and count it as durable.
            with contextlib.suppress(OSError):
                self.delete_file(Path(self.get_path(client, key_id)))
            raise

    def read_share(self, client: str, key_id: str) -> bytes | None:
        """Return the share, or None if it is missing, damaged or another server's."""
        content = self.read_file(client, key_id)
        share, checksum = content[:-_DIGEST_SIZE], content[-_DIGEST_SIZE:]
        return share if checksum == self._compute_checksum(key_id, share) else None

    def delete_file(self, path: Path) -> None:
        with path.open("r+b") as file:
            file.write(bytes(path.stat().st_size))
            file.flush()
            os.fsync(file.fileno())
        path.unlink()

    def _compute_checksum(self, key_id: str, share: bytes) -> bytes:
        return _compute_digest(f"{self._server_index}:{key_id}:".encode() + share)


def _compute_digest(content: bytes) -> bytes:
    return hashlib.blake2b(content, digest_size=_DIGEST_SIZE).digest()
