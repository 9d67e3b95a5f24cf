"""Writes sorted batches to a piece. Its memory holds one batch, the piece's index and its input ids."""

import os
import secrets
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np
import xxhash

from fedkin.ledger.history.blocks import MAX_ROW_COUNT, encode_block
from fedkin.ledger.history.piece import (
    DIRECTORY_DTYPE,
    INDEX_DTYPE,
    INPUT_DTYPE,
    MAGIC,
    TRAILER,
    Piece,
    PieceInfo,
    Section,
    hash_client_ids,
)
from fedkin.ledger.history.rows import (
    MODELS,
    NO_INTEGERS,
    Batch,
    Integers,
    Rows,
    Table,
    concatenate_batches,
    sort_distinct,
)
from fedkin.protocol.files import open_descriptor

ROWS_PER_BLOCK = {"uploads": 256, "models": 128}
_INDEX_ENTRIES_PER_BLOCK = 1024
_MAX_UNSORTED_BLOCKS = 256


def create_piece_name(table: Table) -> str:
    return f"{secrets.token_hex(12)}.{table.name}"


def get_expiry_keys(rows: Rows) -> Integers:
    return rows["round_id" if rows.dtype == MODELS.dtype else "expiry_key"].copy()


def write_piece(
    path: Path,
    name: str,
    table: Table,
    batches: Iterable[Batch],
    compute_expiry_keys: Callable[[Rows], Integers] = get_expiry_keys,
    pause: Callable[[], None] = lambda: None,
) -> Piece | None:
    """Return the piece, or None if there is no row. The rows are of one federation, and sorted.

    The file is synced, but not its directory. `pause` is called after each block.
    """
    blocks = iterate_blocks(table, batches, ROWS_PER_BLOCK[table.name])
    if (block := next(blocks, None)) is None:
        return None
    federation_id = int(block.rows["federation_id"][0])
    index_entries, expiry_keys, input_ids = [], [], [NO_INTEGERS]
    with open(path, "wb", opener=open_descriptor) as file:
        writer = _BlockWriter(file, pause)
        while block is not None:
            index_entries.append(_create_index_entries(table, block.rows, len(writer.entries)))
            expiry_keys.append(compute_expiry_keys(block.rows))
            writer.add_block(Section.ROWS, block, table.key)
            if table is MODELS:
                input_ids.append(block.list_input_ids())
                if len(input_ids) > _MAX_UNSORTED_BLOCKS:
                    input_ids = [sort_distinct(np.concatenate(input_ids))]
            block = next(blocks, None)
        keys = np.sort(np.concatenate(expiry_keys))
        info = PieceInfo(
            name,
            federation_id,
            table.name,
            len(keys),
            writer.entries[0][-2],
            writer.entries[-1][-1],
            int(keys[len(keys) // 4]),
            int(keys[-1]),
        )
        entries = np.concatenate(index_entries)
        entries = entries[np.lexsort((entries[:, 1], entries[:, 0]))].reshape(-1).view(INDEX_DTYPE)
        writer.add_section(Section.CLIENT_INDEX, entries, "client_hash", _INDEX_ENTRIES_PER_BLOCK)
        distinct_ids = sort_distinct(np.concatenate(input_ids)).view(INPUT_DTYPE)
        writer.add_section(Section.INPUT_IDS, distinct_ids, "upload_id", MAX_ROW_COUNT)
        size_bytes = writer.finish_file(info)
        file.flush()
        os.fdatasync(file.fileno())
    return Piece(path, msgspec.structs.replace(info, size_bytes=size_bytes))


def iterate_blocks(table: Table, batches: Iterable[Batch], row_count: int) -> Iterator[Batch]:
    """Yield the rows in batches of `row_count`, and then the remainder."""
    pending: list[Batch] = []
    pending_count = 0
    for batch in batches:
        pending.append(batch)
        if (pending_count := pending_count + len(batch.rows)) >= row_count:
            remainder = concatenate_batches(table, pending)
            while (pending_count := len(remainder.rows)) >= row_count:
                block, remainder = remainder.split_rows(row_count)
                yield block
            pending = [remainder] if pending_count else []
    if pending_count:
        yield concatenate_batches(table, pending)


def _create_index_entries(table: Table, rows: Rows, block_index: int) -> Integers:
    columns = hash_client_ids(rows["client_id"]), rows[table.client_key], np.full(len(rows), block_index)
    return np.stack(columns, axis=1)


class _BlockWriter:
    def __init__(self, file: BinaryIO, pause: Callable[[], None]) -> None:
        self.entries: list[tuple[int, ...]] = []
        self._file, self._pause = file, pause
        self._offset = 0

    def add_block(self, section: Section, batch: Batch, key: str) -> None:
        data, keys = encode_block(batch), batch.rows[key]
        has_predecessor = self.entries and self.entries[-1][0] == section
        if (keys[1:] < keys[:-1]).any() or (has_predecessor and keys[0] < self.entries[-1][-1]):
            raise ValueError(f"the rows are not sorted by {key}")
        checksum = xxhash.xxh3_64_intdigest(data)
        self.entries.append((section, self._offset, len(data), checksum, int(keys[0]), int(keys[-1])))
        self._offset += self._file.write(data)
        self._pause()

    def add_section(self, section: Section, rows: Rows, key: str, rows_per_block: int) -> None:
        for start in range(0, len(rows), rows_per_block):
            self.add_block(section, Batch(rows[start : start + rows_per_block]), key)

    def finish_file(self, info: PieceInfo) -> int:
        """Return the size of the file."""
        directory, description = (
            np.array(self.entries, DIRECTORY_DTYPE).tobytes(),
            msgspec.msgpack.encode(info),
        )
        checksum = xxhash.xxh3_64_intdigest(directory + description)
        trailer = TRAILER.pack(len(directory), len(description), checksum, MAGIC)
        return self._offset + self._file.write(directory + description + trailer)
