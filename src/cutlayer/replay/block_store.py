"""Block files. Each row is encrypted by itself with AES-GCM.

So a worker decrypts only the rows that it samples, and any prefix of a block is a block.
"""

import contextlib
import os
import secrets
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from cutlayer.protocol.cache_records import ORIGIN_ID_LENGTH, BlockRef
from cutlayer.replay.key_shares import SharedKey
from cutlayer.replay.owned_files import OwnedFiles

TAG_SIZE = 16


def encrypt_block(
    key: SharedKey,
    step_id: int,
    plaintext: bytes | memoryview,
    row_count: int,
    replaced_block_id: str = "",
) -> tuple[BlockRef, bytes]:
    """Encrypt `row_count` rows of equal size under a new block ID."""
    prefix = replaced_block_id[:ORIGIN_ID_LENGTH]
    block_id = prefix + secrets.token_hex(12)[len(prefix) :]
    cipher = AESGCM(key.secret)
    content = b"".join(
        cipher.encrypt(_build_nonce(block_id, index), row, None)
        for index, row in enumerate(_split_rows(plaintext, row_count))
    )
    block = BlockRef(
        block_id, key.key_id, step_id, row_count, len(content), replaced_block_id=replaced_block_id
    )
    return block, content


def decrypt_row(secret: bytes, block_id: str, index: int, row: bytes | memoryview) -> bytes | None:
    """Return a row's plaintext, or None if it is damaged, misplaced or under another key."""
    try:
        return AESGCM(secret).decrypt(_build_nonce(block_id, index), row, None)
    except InvalidTag:
        return None


def is_block_intact(secret: bytes, block: BlockRef, content: bytes) -> bool:
    """Decrypts into one buffer and overwrites it, so that a node's heap keeps no plaintext."""
    if len(content) != block.byte_count:
        return False
    plaintext = bytearray(block.row_size)
    try:
        for index, row in enumerate(_split_rows(content, block.row_count)):
            mode = modes.GCM(_build_nonce(block.block_id, index), bytes(row[-TAG_SIZE:]))
            decryptor = Cipher(algorithms.AES(secret), mode).decryptor()
            decryptor.update_into(row[:-TAG_SIZE], plaintext)
            decryptor.finalize()
    except InvalidTag:
        return False
    finally:
        plaintext[:] = bytes(len(plaintext))
    return True


class BlockStore(OwnedFiles):
    """A server's blocks. Its node writes them, and its workers read them."""

    def __init__(self, cache_directory: Path) -> None:
        super().__init__(cache_directory / "blocks")

    def read_block(self, client: str, block: BlockRef) -> bytes:
        return self.read_file(client, block.block_id, block.byte_count)

    def read_row(self, client: str, block: BlockRef, secret: bytes, index: int) -> bytes | None:
        row = self.read_file(client, block.block_id, block.row_size, index * block.row_size)
        return decrypt_row(secret, block.block_id, index, row)

    def truncate_block(self, client: str, block: BlockRef) -> None:
        """Free the rows that the version no longer lists."""
        path = self.get_path(client, block.block_id)
        with contextlib.suppress(FileNotFoundError):
            if os.path.getsize(path) > block.byte_count:
                os.truncate(path, block.byte_count)


def _build_nonce(block_id: str, index: int) -> bytes:
    return bytes.fromhex(block_id) + index.to_bytes(4)


def _split_rows(content: bytes | memoryview, row_count: int) -> list[memoryview]:
    size = len(content) // row_count
    return [memoryview(content)[index * size : (index + 1) * size] for index in range(row_count)]
