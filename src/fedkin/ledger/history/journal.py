"""The journal: one append-only file with the rows of all federations that are in no piece yet.

It is read only at a start. Its size and checksum are committed with the state, and later bytes are ignored.
"""

import os
import secrets
import struct
import zlib
from collections.abc import Iterable
from pathlib import Path

import msgspec

from fedkin.ledger.history.blocks import MAX_ROW_COUNT, decode_block, encode_block
from fedkin.ledger.history.piece import read_range
from fedkin.ledger.history.piece_writer import iterate_blocks
from fedkin.ledger.history.rows import MODELS, UPLOADS, Batch, concatenate_batches
from fedkin.ledger.history.tail import Chunk
from fedkin.protocol.files import create_directory, open_descriptor, sync_directory

_BLOCK_HEADER = struct.Struct("<?I")
"""Whether the block has models, and its size."""


class Journal(msgspec.Struct, frozen=True, array_like=True):
    name: str = ""
    size_bytes: int = 0
    checksum: int = 0


def encode_chunks(chunks: Iterable[Chunk]) -> bytes:
    parts = []
    for chunk in chunks:
        for table in UPLOADS, MODELS:
            for data in map(encode_block, iterate_blocks(table, [chunk.get_batch(table)], MAX_ROW_COUNT)):
                parts += [_BLOCK_HEADER.pack(table is MODELS, len(data)), data]
    return b"".join(parts)


def append_chunks(directory: Path, journal: Journal, chunks: Iterable[Chunk]) -> Journal:
    """Write and sync the rows after the end of `journal`. An empty journal gets a new file."""
    if not (data := encode_chunks(chunks)):
        return journal
    name = journal.name or f"{secrets.token_hex(12)}.journal"
    create_directory(directory)
    with open(open_descriptor(directory / name, os.O_WRONLY | os.O_CREAT), "wb") as file:
        file.seek(journal.size_bytes)
        file.write(data)
        file.truncate()  # The rows of a checkpoint that failed may have been erased since.
        file.flush()
        os.fdatasync(file.fileno())
    if not journal.name:
        sync_directory(directory)
    return Journal(name, journal.size_bytes + len(data), zlib.crc32(data, journal.checksum))


def read_journal(directory: Path, journal: Journal) -> bytes:
    """Raises `OSError` or `ValueError`."""
    data = read_range(directory / journal.name, 0, journal.size_bytes) if journal.name else b""
    if (len(data), zlib.crc32(data)) != (journal.size_bytes, journal.checksum):
        raise ValueError(f"{directory / journal.name} differs from its size or checksum")
    return data


def decode_journal(data: bytes) -> Chunk:
    batches: dict[bool, list[Batch]] = {False: [], True: []}
    offset = 0
    while offset < len(data):
        has_models, size = _BLOCK_HEADER.unpack_from(data, offset)
        offset += _BLOCK_HEADER.size + size
        table = MODELS if has_models else UPLOADS
        batches[has_models].append(decode_block(table.dtype, data[offset - size : offset]))
    return Chunk(concatenate_batches(UPLOADS, batches[False]), concatenate_batches(MODELS, batches[True]))
