"""The log of a one-node cluster delivers no damaged entry."""

import sqlite3
from contextlib import aclosing, closing

import pytest

from fedkin.ledger.log.embedded import EmbeddedLog
from fedkin.protocol.errors import ConfigurationError


async def append_entry(path, entry):
    log = EmbeddedLog(path)
    await log.append(entry, 60)
    await log.close()


async def read_entries(path):
    log = EmbeddedLog(path)
    try:
        async with aclosing(log.subscribe(0)) as entries:
            return [await anext(entries) for _ in range(await log.get_committed_position(60))]
    finally:
        await log.close()


async def test_entry_with_a_flipped_bit_is_refused(tmp_path):
    await append_entry(path := tmp_path / "log.sqlite", b"sequence 4")
    assert await read_entries(path) == [(1, b"sequence 4")]
    path.write_bytes(path.read_bytes().replace(b"sequence 4", b"sequence 5"))
    with pytest.raises(ConfigurationError, match=r"position 1 differs from its checksum.*restore a backup"):
        await read_entries(path)


async def test_entries_of_format_version_1_are_kept(tmp_path):
    with closing(sqlite3.connect(path := tmp_path / "log.sqlite")) as connection:
        connection.executescript("""
            CREATE TABLE entries (position INTEGER PRIMARY KEY, entry BLOB NOT NULL);
            INSERT INTO entries VALUES (1, CAST('old' AS BLOB));
            PRAGMA user_version = 1;
        """)
    await append_entry(path, b"new")
    assert await read_entries(path) == [(1, b"old"), (2, b"new")]
