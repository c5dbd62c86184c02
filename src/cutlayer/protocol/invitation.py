"""Client names, and the one-line invitations with which clients join."""

import base64
import hashlib
import secrets
import unicodedata
import zlib
from typing import Annotated, Self

import msgspec

from cutlayer.protocol.errors import AuthenticationError, FormatVersionError, InvalidRequestError
from cutlayer.protocol.records import ServerAddress

MAX_NAME_LENGTH = 64

_SCHEME = "cutlayer"
_FORMAT_VERSION = "1"
_UNPRINTABLE_CATEGORIES = {"Cc", "Cs", "Zl", "Zp"}
_DIRECTION_OVERRIDES = {"LRE", "RLE", "LRO", "RLO", "PDF", "LRI", "RLI", "FSI", "PDI"}


def check_client_name(name: str) -> None:
    """Raise InvalidRequestError unless `name` is 1 to 64 printable characters."""
    if not name.strip() or len(name) > MAX_NAME_LENGTH:
        raise InvalidRequestError(
            f"name {name[:100]!r} has {len(name)} characters; "
            f"use 1 to {MAX_NAME_LENGTH}, not all of them blank"
        )
    for character in name:
        if (
            unicodedata.category(character) in _UNPRINTABLE_CATEGORIES
            or unicodedata.bidirectional(character) in _DIRECTION_OVERRIDES
        ):
            raise InvalidRequestError(
                f"name {name!r} has the unprintable character U+{ord(character):04X}; remove it"
            )


def generate_secret() -> str:
    return secrets.token_urlsafe(24)


def digest_secret(secret: str) -> str:
    """Return the digest under which servers store an invitation."""
    return hashlib.sha256(secret.encode()).hexdigest()


class Invitation(msgspec.Struct, frozen=True, array_like=True):
    """All that a client needs to find the cluster, authenticate it and join."""

    name: str
    servers: Annotated[tuple[ServerAddress, ...], msgspec.Meta(min_length=1)]
    server_ca_fingerprint: str
    secret: str

    def encode(self) -> str:
        """Return one word that needs no quoting in a shell or a spreadsheet."""
        payload = base64.urlsafe_b64encode(zlib.compress(msgspec.msgpack.encode(self)))
        return f"{_SCHEME}{_FORMAT_VERSION}.{payload.decode().rstrip('=')}"

    @classmethod
    def decode(cls, text: str) -> Self:
        """Parse `text`, ignoring the whitespace that mail programs insert."""
        prefix, _, payload = "".join(text.split()).partition(".")
        version = prefix.removeprefix(_SCHEME)
        if not prefix.startswith(_SCHEME) or not version.isdigit():
            raise AuthenticationError(
                f"invitation does not start with '{_SCHEME}{_FORMAT_VERSION}.'; "
                "pass the line that `cutlayer invite` printed"
            )
        if version != _FORMAT_VERSION:
            raise FormatVersionError(
                f"invitation has format version {version}; this release reads {_FORMAT_VERSION}"
            )
        try:
            # zlib's checksum detects a mistyped character.
            packed = zlib.decompress(base64.urlsafe_b64decode(payload + "=="))
            return msgspec.msgpack.decode(packed, type=cls)
        except (ValueError, zlib.error, msgspec.DecodeError) as error:
            raise AuthenticationError(
                "invitation is truncated or mistyped; copy the whole line again"
            ) from error
