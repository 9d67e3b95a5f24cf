"""Blocks keep every bit, and no bytes make the readers of blocks and pieces fail in an unexpected way."""

import contextlib
import random

import numpy as np
import pytest

from fedkin.ledger.history import piece as piece_module
from fedkin.ledger.history.blocks import decode_block, encode_block
from fedkin.ledger.history.piece import DamagedPieceError, Piece
from fedkin.ledger.history.piece_writer import create_piece_name, write_piece
from fedkin.ledger.history.rows import MODELS, Batch


def create_batch(seed):
    generator = np.random.default_rng(seed)
    row_count = generator.integers(1, 20)
    rows = np.frombuffer(generator.bytes(row_count * MODELS.dtype.itemsize), MODELS.dtype).copy()
    rows["neighbor_count"], rows["round_id"] = (
        generator.integers(0, 1 + seed % 9, row_count),
        range(row_count),
    )

    def create_integers(count):
        values = np.frombuffer(generator.bytes(8 * count), np.int64)
        return values >> generator.integers(64) * (seed % 2) << generator.integers(16)

    count = rows["neighbor_count"].sum()
    return Batch(rows, create_integers(count), create_integers(count + row_count).view(np.float64))


def mutate_bytes(generator, data):
    index = generator.choice([generator.randrange(len(data)), len(data) - generator.randrange(1, 100)])
    return data[:index] + generator.randbytes(generator.choice([0, 1, 1, 1, 9])) + data[index + 1 :]


def test_block_keeps_every_bit():
    for seed in range(500):
        decoded = decode_block(MODELS.dtype, encode_block(batch := create_batch(seed)))
        assert [each.tobytes() for each in decoded] == [each.tobytes() for each in batch], seed


@pytest.mark.parametrize("seed", range(1, 4))
def test_mutated_piece_with_valid_checksums_is_read_or_rejected(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(piece_module.xxhash, "xxh3_64_intdigest", lambda data: 0)
    write_piece(path := tmp_path / "piece", create_piece_name(MODELS), MODELS, [create_batch(seed)])
    content, generator, read_count = path.read_bytes(), random.Random(seed), 0
    for _ in range(1000):
        path.write_bytes(mutate_bytes(generator, content))
        with contextlib.suppress(DamagedPieceError):
            (piece := Piece(path)).verify_file()
            for batch in piece.iterate_batches():
                assert len(batch.weights) == len(batch.neighbor_ids) + len(batch.rows)
            piece.list_client_keys(b"a")
            piece.list_input_ids(0, 2**62)
            read_count += 1
    assert 100 < read_count < 900
