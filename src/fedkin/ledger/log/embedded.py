"""The log of a one-node cluster: a SQLite table, synced on every append."""

import asyncio
import sqlite3
import zlib
from collections.abc import AsyncGenerator, Callable
from pathlib import Path
from typing import TypeVar

from fedkin.ledger.log.interface import LogTimeoutError, LogTrimmedError, LogUnavailableError
from fedkin.protocol.concurrency import ThreadPool
from fedkin.protocol.errors import ConfigurationError

_FORMAT_VERSION = 2
"""Entries that version 1 has written have no checksum."""
_READ_BATCH_SIZE = 64
_DAMAGE_ADVICE = "etcd/log.sqlite is damaged, and one node has no peer: restore a backup"

T = TypeVar("T")


class EmbeddedLog:
    """Implements `Log`. Positions have no gaps. One worker thread does all I/O after construction."""

    def __init__(self, path: Path) -> None:
        self._database = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
        (format_version,) = self._database.execute("PRAGMA user_version").fetchone()
        if format_version not in range(_FORMAT_VERSION + 1):
            self._database.close()
            raise ConfigurationError(
                f"{path} has format version {format_version}, expected {_FORMAT_VERSION}"
            )
        self._database.executescript("""
            PRAGMA locking_mode = EXCLUSIVE;
            PRAGMA journal_mode = WAL;
            PRAGMA synchronous = FULL;
            PRAGMA temp_store = MEMORY;
        """)
        if format_version < _FORMAT_VERSION:
            self._database.executescript(f"""
                BEGIN;
                CREATE TABLE IF NOT EXISTS entries (position INTEGER PRIMARY KEY, entry BLOB NOT NULL);
                ALTER TABLE entries ADD COLUMN checksum INTEGER;
                PRAGMA user_version = {_FORMAT_VERSION};
                COMMIT;
            """)
        (last_position,) = self._database.execute("SELECT max(position) FROM entries").fetchone()
        self._last_position: int = last_position or 0
        self._last_entry: bytes | None = None
        self._appended = asyncio.Event()
        self._append_lock = asyncio.Lock()
        self._executor = ThreadPool(1, "embedded-log")

    async def append(self, entry: bytes, timeout_s: float) -> None:
        # The lock keeps the worker's queue at one append when the disk stalls and callers retry.
        deadline = asyncio.get_running_loop().time() + timeout_s
        try:
            async with asyncio.timeout_at(deadline):
                await self._append_lock.acquire()
        except TimeoutError:
            raise LogUnavailableError(f"an earlier append did not finish within {timeout_s} s") from None
        commit = self._run_on_thread(lambda: self._insert_entry(entry))
        commit.add_done_callback(lambda _: self._finish_append(commit, entry))
        try:
            async with asyncio.timeout_at(deadline):
                await asyncio.shield(commit)
        except TimeoutError:
            raise LogTimeoutError(f"the append was not synced within {timeout_s} s") from None
        except sqlite3.Error as error:
            # After a failed sync the transaction may still be recovered from the write-ahead log.
            raise LogTimeoutError(f"the append failed: {error}") from error

    async def subscribe(self, after_position: int) -> AsyncGenerator[tuple[int, bytes], None]:
        if after_position > self._last_position:
            raise ConfigurationError(
                f"the log ends at position {self._last_position}, before the ledger's position "
                f"{after_position}. {_DAMAGE_ADVICE}"
            )
        while True:
            while self._last_position <= after_position:
                await self._appended.wait()
            for position, entry in await self._read_entries(after_position):
                if position != after_position + 1:
                    raise LogTrimmedError(f"position {after_position + 1} was trimmed")
                after_position = position
                yield position, entry

    async def get_committed_position(self, timeout_s: float) -> int:
        return self._last_position

    async def trim(self, position: int) -> None:
        # The last row always stays, because SQLite derives the next position from it.
        bound = min(position, self._last_position - 1)
        try:
            await self._run_on_thread(
                lambda: self._database.execute("DELETE FROM entries WHERE position <= ?", (bound,)).close()
            )
        except sqlite3.Error as error:
            raise LogUnavailableError(f"cannot trim to position {position}: {error}") from error

    async def purge(self, position: int) -> bool:
        """Remove the bytes of trimmed entries from the files. Return False if `position` is not trimmed."""

        def rewrite_files() -> bool:
            if self._database.execute("SELECT min(position) FROM entries").fetchall()[0][0] <= position:
                return False
            self._database.executescript("VACUUM; PRAGMA wal_checkpoint(TRUNCATE);")
            return True

        return await self._run_on_thread(rewrite_files)

    async def close(self) -> None:
        await self._run_on_thread(self._database.close)
        self._executor.shutdown()

    def _run_on_thread(self, function: Callable[[], T]) -> asyncio.Future[T]:
        return asyncio.get_running_loop().run_in_executor(self._executor, function)

    def _insert_entry(self, entry: bytes) -> int:
        statement = "INSERT INTO entries (entry, checksum) VALUES (?, ?)"
        position = self._database.execute(statement, (entry, zlib.crc32(entry))).lastrowid
        assert position is not None
        return position

    def _finish_append(self, commit: asyncio.Future[int], entry: bytes) -> None:
        self._append_lock.release()
        if commit.exception() is None:
            self._last_position, self._last_entry = commit.result(), entry
            self._appended.set()
            self._appended = asyncio.Event()

    async def _read_entries(self, after_position: int) -> list[tuple[int, bytes]]:
        if self._last_entry is not None and self._last_position == after_position + 1:
            return [(self._last_position, self._last_entry)]
        query = (
            "SELECT position, CAST(entry AS BLOB), checksum FROM entries "
            "WHERE position > ? AND position <= ? ORDER BY 1 LIMIT ?"
        )
        parameters = (after_position, self._last_position, _READ_BATCH_SIZE)
        rows = await self._run_on_thread(lambda: self._database.execute(query, parameters).fetchall())
        for position, entry, checksum in rows:
            if checksum not in (None, zlib.crc32(entry)):
                raise ConfigurationError(
                    f"the log's entry at position {position} differs from its checksum. {_DAMAGE_ADVICE}"
                )
        return [(position, entry) for position, entry, _ in rows]
