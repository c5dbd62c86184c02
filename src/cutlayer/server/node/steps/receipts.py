"""Receipts: a server's proof, kept by a client, that a version number was committed."""

import hmac


def create_receipt(key: bytes, number: int) -> str:
    return f"{number}.{hmac.digest(key, str(number).encode(), 'sha256')[:16].hex()}"


def read_receipt(key: bytes, receipt: str) -> int:
    """Return the version number in `receipt`, or 0 if this cluster did not issue it."""
    number = receipt.partition(".")[0]
    if not (receipt.isascii() and number.isdigit() and len(number) <= 20):
        return 0
    return int(number) if hmac.compare_digest(receipt, create_receipt(key, int(number))) else 0
