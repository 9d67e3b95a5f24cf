"""The connections to `ledger.sqlite`, their transactions, and the queries of the history."""

import sqlite3
import threading
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from operator import attrgetter
from pathlib import Path
from typing import Any

import msgspec

from fedkin.ledger.database import checkpoints, deletion, snapshots
from fedkin.ledger.database.checkpoints import Checkpoint
from fedkin.ledger.database.damage import (
    DamagedDatabaseError,
    InvalidRowError,
    decode_row,
    get_marker_path,
    is_damage,
    select_rows,
    verify_row,
)
from fedkin.ledger.database.history import HistoryGap, read_gap, write_gap
from fedkin.ledger.database.migrations import prepare_tables
from fedkin.ledger.database.tables import FORMAT_VERSION, encode_ids, read_cluster_state
from fedkin.ledger.state import (
    LedgerState,
    Model,
    Upload,
)
from fedkin.protocol.admin import Shard


class Database:
    """Writes block until they are synced, so run them in a thread. Any thread may read."""

    def __init__(self, path: Path, node_count: int) -> None:
        self._path = path
        self._node_count = node_count
        self._thread_state = threading.local()
        self._write_lock = threading.Lock()
        self._purged_federations: set[str] = set()
        self.damage: DamagedDatabaseError | None = None
        """Set once damage is found, if the node has peers to recover from."""
        with self._detect_damage():
            if get_marker_path(path).exists():
                raise InvalidRowError("the node found this before its last stop")
            self._writer = self._open_connection()
            self._writer.execute("PRAGMA cache_size = -65536")
            self._writer.execute("PRAGMA secure_delete = ON")
            (version,) = self._writer.execute("PRAGMA user_version").fetchone()
            prepare_tables(self._writer, path, version)

    def close(self) -> None:
        with self._write_lock:
            self._writer.close()

    def load_state(self) -> LedgerState:
        with self._detect_damage(), closing(self._open_connection()) as reader:
            reader.execute("BEGIN")
            return checkpoints.read_state(reader, self._path, self._node_count)

    def write_checkpoint(self, checkpoint: Checkpoint) -> None:
        with self._detect_damage(), self._write_lock:
            with self._write_transaction() as writer:
                self._purged_federations.difference_update(checkpoint.imported_names)
                checkpoints.write_checkpoint(writer, checkpoint)
                deleted_names = set(checkpoint.deleted_federations) - self._purged_federations
                purged_names = deletion.purge_federations(writer, deleted_names)
            self._purged_federations |= purged_names

    def load_history_gap(self) -> HistoryGap | None:
        with self._detect_damage(), closing(self._open_connection()) as reader:
            return read_gap(reader, "main")

    def export_snapshot(self, path: Path, after_upload_id: int) -> None:
        """Write the whole state, and the retained uploads after `after_upload_id`, to `path`."""
        with self._open_export(path) as connection:
            snapshots.export_state(connection, after_upload_id)

    def import_snapshot(self, path: Path, after_position: int, after_upload_id: int) -> None:
        """Replace the state, which is at `after_position` and `after_upload_id`, and widen the history gap.

        Raises `sqlite3.DatabaseError` if the snapshot is damaged or not ahead of `after_position`.
        """
        with self._open_import(path, snapshots.SNAPSHOT_TABLES) as writer:
            cluster = read_cluster_state(writer, "snapshot")
            if cluster.position <= after_position:
                raise sqlite3.DatabaseError(
                    f"snapshot at {cluster.position} is not ahead of {after_position}"
                )
            with self._detect_damage():
                snapshots.import_state(writer, cluster, after_position, after_upload_id)

    def export_history(self, path: Path, gap: HistoryGap, *, is_partial: bool = False) -> None:
        """Write the first page of `gap` to `path`.

        Raises `sqlite3.DatabaseError` if this node is behind `gap`, or has a gap itself without `is_partial`.
        """
        with self._open_export(path) as connection:
            snapshots.export_history_page(connection, gap, is_partial)

    def import_history(self, path: Path, *, is_partial: bool = False) -> HistoryGap | None:
        """Add a page, and return the gap that follows it, which is stored unless `is_partial`."""
        with self._open_import(path, snapshots.HISTORY_PAGE_TABLES) as writer:
            remaining_gap = read_gap(writer, "snapshot")
            with self._detect_damage():
                snapshots.import_history_page(writer)
                if not is_partial:
                    write_gap(writer, remaining_gap)
        return remaining_gap

    def close_history_gap(self) -> None:
        with self._detect_damage(), self._write_lock, self._write_transaction() as writer:
            write_gap(writer, None)

    def find_upload(self, federation: str, client_id: str, sequence: int) -> Upload | None:
        condition = "federation = ? AND client_id = ? AND sequence = ?"
        return next(iter(self._select_uploads(condition, (federation, client_id, sequence))), None)

    def find_uploads(self, upload_ids: Sequence[int]) -> list[Upload]:
        return self._select_uploads(
            "upload_id IN (SELECT value FROM json_each(?))", (encode_ids(upload_ids),)
        )

    def list_retained_uploads(self, after_upload_id: int, limit: int, shard: Shard) -> list[Upload]:
        condition = (
            "expired_position IS NULL AND upload_id > ? AND upload_id % ? = ? ORDER BY upload_id LIMIT ?"
        )
        return self._select_uploads(condition, (after_upload_id, shard.count, shard.index, limit))

    def list_models(self, federation: str, client_id: str, max_version: int, limit: int) -> list[Model]:
        """Return a client's newest models up to `max_version`, newest first."""
        with self._detect_damage():
            rows = self._get_reader().execute(
                "SELECT data FROM models WHERE federation = ? AND client_id = ? AND version <= ? "
                "ORDER BY version DESC LIMIT ?",
                (federation, client_id, max_version, limit),
            )
            return [decode_row("models", data, Model) for (data,) in rows.fetchall()]

    def list_retained_ids(self, federation: str, client_id: str) -> list[int]:
        with self._detect_damage():
            rows = self._get_reader().execute(
                "SELECT upload_id FROM uploads WHERE federation = ? AND client_id = ? "
                "AND +expired_position IS NULL ORDER BY sequence",
                (federation, client_id),
            )
            return [upload_id for (upload_id,) in rows.fetchall()]

    def list_uploads(self, federation: str, after_id: int, last_id: int, limit: int) -> list[Upload]:
        """Return the first uploads in a range of ids. The cost is proportional to the range."""
        condition = "upload_id > ? AND upload_id <= ? AND +federation = ? ORDER BY upload_id LIMIT ?"
        return self._select_uploads(condition, (after_id, last_id, federation, limit))

    def find_scan_end(self, after_id: int, last_id: int, row_count: int) -> int:
        """Return the id up to which the uploads of all federations are at most `row_count` rows."""
        with self._detect_damage():
            query = "SELECT upload_id FROM uploads WHERE upload_id > ? ORDER BY 1 LIMIT 1 OFFSET ?"
            rows = self._get_reader().execute(query, (after_id, row_count - 1)).fetchall()
            return min([last_id, *(upload_id for (upload_id,) in rows)])

    def filter_upload_ids(self, federation: str, upload_ids: Sequence[int], *, is_retained: bool) -> set[int]:
        """Return those that have a receipt in `federation`, and with `is_retained` also their bytes."""
        with self._detect_damage():
            ((found,),) = self._get_reader().execute(
                "SELECT json_group_array(upload_id) FROM uploads "
                "WHERE upload_id IN (SELECT value FROM json_each(?)) AND +federation = ? "
                "AND (NOT ? OR +expired_position IS NULL)",
                (encode_ids(upload_ids), federation, is_retained),
            )
            return msgspec.json.decode(found, type=set[int])

    def list_model_rows(
        self, federation: str, after: tuple[int, str, int], last_position: int, limit: int
    ) -> list[tuple[tuple[int, str, int], bytes]]:
        """Return the next `limit` encoded models, each with its key: its position, client_id and version."""
        key = "round_id, client_id, version"
        query = (
            f"SELECT {key}, data FROM models WHERE rowid IN ("
            "SELECT rowid FROM models INDEXED BY models_by_round WHERE federation = ? "
            f"AND round_id BETWEEN ? AND ? AND ({key}) > (?, ?, ?) ORDER BY {key} LIMIT ?)"
        )
        with self._detect_damage():
            rows = self._get_reader().execute(query, (federation, after[0], last_position, *after, limit))
            return sorted((row[:3], bytes(verify_row("models", row[3]))) for row in rows.fetchall())

    def purge_deleted_bytes(self) -> bool:
        """Remove all copies of deleted sketches and parameters. Return False if a reader prevents it."""
        with self._detect_damage(), self._write_lock:
            with self._write_transaction() as writer:
                deletion.rewrite_state_tables(writer)
            is_busy, *_ = self._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()
            return not is_busy

    def _select_uploads(self, condition: str, parameters: Sequence[Any]) -> list[Upload]:
        """Return the uploads in the order of their ids."""
        with self._detect_damage():
            rows = select_rows(self._get_reader(), f"SELECT data FROM uploads WHERE {condition}", parameters)
            return sorted((decode_row("uploads", row, Upload) for row in rows), key=attrgetter("upload_id"))

    @contextmanager
    def _write_transaction(self) -> Iterator[sqlite3.Connection]:
        """The caller holds `_write_lock`."""
        with self._writer:
            self._writer.execute("BEGIN IMMEDIATE")
            yield self._writer

    @contextmanager
    def _open_export(self, path: Path) -> Iterator[sqlite3.Connection]:
        """Yield a connection in a transaction, with the new file `path` attached as `snapshot`."""
        with self._detect_damage(), closing(self._open_connection()) as connection:
            connection.execute("ATTACH ? AS snapshot", (str(path),))
            connection.executescript("PRAGMA snapshot.journal_mode = OFF; PRAGMA snapshot.synchronous = OFF;")
            connection.execute(f"PRAGMA snapshot.user_version = {FORMAT_VERSION}")
            with connection:
                connection.execute("BEGIN")
                yield connection

    @contextmanager
    def _open_import(self, path: Path, tables: Sequence[str]) -> Iterator[sqlite3.Connection]:
        """Yield the writer in a transaction, with `path` attached as `snapshot` and its `tables` verified."""
        with self._write_lock:
            self._purged_federations.clear()  # The sender may still have rows of them.
            self._writer.execute("ATTACH ? AS snapshot", (str(path),))
            try:
                snapshots.verify_snapshot(self._writer, tables)
                with self._write_transaction() as writer:
                    yield writer
            finally:
                self._writer.execute("DETACH snapshot")

    @contextmanager
    def _detect_damage(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.DatabaseError as error:
            if not is_damage(error):
                raise
            description = f"{self._path} is damaged ({error})"
            if self._node_count == 1:
                raise DamagedDatabaseError(
                    f"{description}, and one node has no peer: restore a backup"
                ) from error
            self.damage = DamagedDatabaseError(f"{description}; the next start copies it from a peer")
            with suppress(OSError):
                get_marker_path(self._path).touch()
            raise self.damage from error

    def _open_connection(self) -> sqlite3.Connection:
        connection = sqlite3.connect(self._path, timeout=30, isolation_level=None, check_same_thread=False)
        try:
            connection.executescript(
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA journal_size_limit = 67108864;"
                "PRAGMA temp_store = MEMORY;"  # Otherwise statement journals go to the system's TMPDIR.
            )
        except sqlite3.Error:
            connection.close()  # SQLite forbids renaming an open file, and a damaged one is renamed next.
            raise
        return connection

    def _get_reader(self) -> sqlite3.Connection:
        if not hasattr(self._thread_state, "reader"):
            self._thread_state.reader = self._open_connection()
        reader: sqlite3.Connection = self._thread_state.reader
        return reader
