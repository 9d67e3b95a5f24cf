"""The connections to `ledger.sqlite`, their transactions, and the queries of the history."""

import sqlite3
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from operator import attrgetter
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import structlog
from numpy.typing import NDArray

from fedkin.ledger.database import checkpoints, deletion, integrity, snapshots
from fedkin.ledger.database.absence import AbsenceCheck
from fedkin.ledger.database.checkpoints import Checkpoint
from fedkin.ledger.database.cleanup import HistoryCleanup
from fedkin.ledger.database.damage import (
    DamagedDatabaseError,
    InvalidPageError,
    InvalidRowError,
    SuspectedDamageError,
    decode_row,
    get_marker_path,
    get_suspicion_path,
    is_damage,
    is_disk_full,
    select_rows,
    verify_row,
)
from fedkin.ledger.database.history import HistoryGap, read_gap, write_gap
from fedkin.ledger.database.migrations import prepare_tables
from fedkin.ledger.database.tables import FORMAT_VERSION, encode_ids, read_cluster_state
from fedkin.ledger.state import (
    LedgerState,
    Model,
    Retention,
    Upload,
)
from fedkin.protocol.admin import Shard
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import can_allocate

MAX_ROUTINE_CHECK_BYTES = 256 * 2**20
"""A file up to this size is checked at every start. A larger one would delay each recovery from a crash."""
_SPACE_PROBE_BYTES = 2**20
_OPEN_TIMEOUT_S = 60.0
_OPEN_RETRY_DELAY_S = 0.05

_logger = structlog.get_logger()


class Database:
    """Writes block until they are synced, so run them in a thread. Any thread may read."""

    def __init__(
        self, path: Path, node_count: int, slice_by_node: tuple[int, ...] = (), *, is_copy: bool = False
    ) -> None:
        """The pages of a copy may date from different times, so it is checked in full."""
        self._path = path
        self._node_count = node_count
        self._slice_by_node = slice_by_node
        self._is_copy = is_copy
        self._thread_state = threading.local()
        self._write_lock = threading.Lock()
        self._cleanup = HistoryCleanup(self._write_transaction)
        self._absence_check = AbsenceCheck()
        self.damage: DamagedDatabaseError | None = None
        """Set once damage is found, if the node has peers to recover from."""
        with self._detect_damage():
            if get_marker_path(path).exists():
                raise InvalidRowError("the node found this before its last stop")
            if path.exists():
                integrity.verify_header(path)
            try:
                self._writer = self._open_connection()
            except sqlite3.OperationalError as error:
                if not is_disk_full(error):
                    raise
                # SQLite has one code for every failure to extend its shared-memory file.
                has_space = can_allocate(path.parent, _SPACE_PROBE_BYTES)
                cause = f"a write failed ({error})" if has_space else "its disk is full"
                raise ConfigurationError(f"cannot open {path}, because {cause}") from error
            try:
                self._prepare_file(is_copy)
            except BaseException:
                self._writer.close()
                raise

    def _prepare_file(self, is_copy: bool) -> None:
        writer = self._writer
        writer.execute("PRAGMA cache_size = -65536")
        writer.execute("PRAGMA secure_delete = ON")
        (version,) = writer.execute("PRAGMA user_version").fetchone()
        if 0 < version <= FORMAT_VERSION:
            integrity.verify_schema(writer)
            if is_copy or self._path.stat().st_size <= MAX_ROUTINE_CHECK_BYTES:
                integrity.verify_pages(writer)
        self._checkpoint_wal("TRUNCATE")  # A transaction that has filled the disk leaves a log of its size.
        prepare_tables(writer, self._path, version)

    def close(self) -> None:
        self._absence_check.discard_results()
        with self._write_lock:
            self._writer.close()

    def load_state(self) -> LedgerState:
        with self._detect_damage(), closing(self._open_connection()) as reader:
            reader.execute("BEGIN")
            state = checkpoints.read_state(reader, self._path, self._node_count, self._slice_by_node)
            # One node takes a copy for a restore, which gives up the uploads after the copy anyway.
            if self._is_copy and self._node_count > 1:
                checkpoints.verify_newest_uploads(reader, state)
            if rows := checkpoints.list_missing_latest_uploads(reader, state):
                _logger.warning("upload_rows_restored", count=len(rows))
                with self._write_lock, self._write_transaction() as writer:
                    writer.executemany("INSERT OR IGNORE INTO uploads VALUES (?, ?, ?, ?, ?, ?)", rows)
            return state

    def list_verified_ids(self) -> NDArray[np.int64]:
        """Return the ids of all retained uploads. No single flipped bit can hide one."""
        with self._detect_damage(), closing(self._open_connection()) as reader:
            reader.execute("BEGIN")
            return integrity.list_verified_ids(reader)

    def write_checkpoint(self, checkpoint: Checkpoint) -> None:
        with self._detect_damage(), self._write_lock:
            self._cleanup.delete_history(checkpoint.imported_names)
            with self._write_transaction() as writer:
                self._cleanup.purged_names.difference_update(checkpoint.imported_names)
                checkpoints.write_checkpoint(writer, checkpoint)
                for name in set(checkpoint.deleted_federations) - self._cleanup.purged_names:
                    deletion.delete_federation_state(writer, name)
            if checkpoint.imported_names:
                self._absence_check.discard_results()
            self._clean_history(checkpoint.retentions, checkpoint.position, checkpoint.deleted_federations)

    def load_history_gap(self) -> HistoryGap | None:
        with self._detect_damage(), closing(self._open_connection()) as reader:
            return read_gap(reader, "main")

    def export_snapshot(self, path: Path) -> None:
        """Write the whole state and the retained uploads to `path`."""
        with self._open_export(path) as connection:
            snapshots.export_state(connection)

    def import_snapshot(self, path: Path, after_position: int) -> None:
        """Replace the state, which is at `after_position`, and widen the history gap.

        Raises `sqlite3.DatabaseError` if the snapshot is damaged or not ahead of `after_position`.
        """
        with self._open_import(path, snapshots.SNAPSHOT_TABLES) as writer:
            cluster = read_cluster_state(writer, "snapshot")
            if cluster.position <= after_position:
                raise sqlite3.DatabaseError(
                    f"snapshot at {cluster.position} is not ahead of {after_position}"
                )
            with self._detect_damage():
                retentions = snapshots.import_state(writer, cluster)
        with self._detect_damage(), self._write_lock:
            self._clean_history(retentions, cluster.position, cluster.deleted_federations)

    def export_history(self, path: Path, gap: HistoryGap, *, is_partial: bool = False) -> None:
        """Write the first page of `gap` to `path`.

        Raises `sqlite3.DatabaseError` if this node is behind `gap`, or has a gap itself without `is_partial`.
        """
        with self._open_export(path) as connection:
            snapshots.export_history_page(connection, gap, is_partial)

    def import_history(
        self, path: Path, erasures: Sequence[deletion.Erasure], *, is_partial: bool = False
    ) -> HistoryGap | None:
        """Add a page, and return the gap that follows it, which is stored unless `is_partial`.

        If a row is still missing because the sender's copy is damaged, the other rows stay, and
        `sqlite3.DatabaseError` is raised unless `is_partial`. Another sender then completes the page.
        """
        with self._open_import(path, ["history_gap"]) as writer:
            remaining_gap = read_gap(writer, "snapshot")
            damaged_rows = {each: integrity.find_damaged_rows(writer, each) for each in integrity.KEY_COLUMNS}
            with self._detect_damage():
                missing_rows = snapshots.import_history_page(writer, erasures, damaged_rows)
                if not (is_partial or missing_rows):
                    write_gap(writer, remaining_gap)
        if missing_rows and not is_partial:
            raise sqlite3.DatabaseError(f"the sender's row {missing_rows[0]} is damaged")
        return remaining_gap

    def close_history_gap(self) -> None:
        with self._detect_damage(), self._write_lock, self._write_transaction() as writer:
            write_gap(writer, None)

    def find_upload(self, federation: str, client_id: str, sequence: int) -> Upload | None:
        condition = "federation = ? AND client_id = ? AND sequence = ?"
        upload = next(iter(self._select_uploads(condition, key := (federation, client_id, sequence))), None)
        with self._detect_damage():
            if upload and (upload.federation, upload.client_id, upload.sequence) != key:
                raise InvalidRowError("the unique index of table uploads leads to another row")
        return upload

    def find_next_upload(self, federation: str, client_id: str, sequence: int) -> Upload | None:
        """Return the client's upload with the lowest sequence above `sequence`."""
        condition = "federation = ? AND client_id = ? AND sequence > ? ORDER BY sequence LIMIT 1"
        return next(iter(self._select_uploads(condition, (federation, client_id, sequence))), None)

    def verify_row_is_indexed(self, row: Upload | Model) -> None:
        """Call it with a peer's row that a lookup has missed here."""
        with self._detect_damage():
            integrity.verify_row_is_indexed(self._get_reader(), row)

    def verify_row_is_absent(
        self, table: str, key: tuple[str, str, int], *, may_be_late: bool = False
    ) -> None:
        """Call it after a lookup by (federation, client_id, sequence or version) has found no row.

        `may_be_late` means that the row may have been added after one of the client with a higher key.
        """
        with self._detect_damage():
            with self._get_reader() as reader:
                reader.execute("BEGIN")
                last_row_id = integrity.verify_row_is_absent(reader, table, key)
            if self._node_count == 1:
                last_row_id = integrity.MAX_ROW_ID if may_be_late else last_row_id
                self._absence_check.verify_row_is_absent(reader, table, key, last_row_id)

    def find_uploads(self, upload_ids: Sequence[int]) -> list[Upload]:
        return self._select_uploads(
            "upload_id IN (SELECT value FROM json_each(?))", (encode_ids(upload_ids),)
        )

    def list_retained_uploads(self, after_upload_id: int, limit: int, shard: Shard) -> list[Upload]:
        condition = (
            "expired_position IS NULL AND upload_id > ? AND upload_id % ? = ? ORDER BY upload_id LIMIT ?"
        )
        uploads = self._select_uploads(condition, (after_upload_id, shard.count, shard.index, limit))
        with self._detect_damage():
            if uploads and uploads[0].upload_id <= after_upload_id:  # The caller would never reach the end.
                raise InvalidRowError("the index retained_uploads differs from the table uploads")
        return uploads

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

    def find_expired_positions(self, upload_ids: Sequence[int]) -> dict[int, int]:
        """Return by id the `expired_position` of the uploads that have one. See `Retention`."""
        with self._detect_damage():
            ((found,),) = self._get_reader().execute(
                "SELECT json_group_object(CAST(upload_id AS TEXT), expired_position) FROM uploads "
                "WHERE upload_id IN (SELECT value FROM json_each(?)) AND +expired_position IS NOT NULL",
                (encode_ids(upload_ids),),
            )
            return msgspec.json.decode(found, type=dict[int, int])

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

    def _clean_history(
        self, retentions: dict[str, Retention], position: int, deleted_names: list[str]
    ) -> None:
        """The caller holds `_write_lock`, and has synced the state at `position`."""
        self._cleanup.add_retentions(retentions, position)
        try:
            self._cleanup.run(deleted_names)
        except sqlite3.OperationalError as error:
            if not is_disk_full(error):
                raise
            _logger.warning("history_cleanup_failed", cause=str(error))

    def _checkpoint_wal(self, mode: str) -> None:
        """Let the next transaction reuse the write-ahead log. That can fail for lack of space."""
        with suppress(sqlite3.OperationalError):
            self._writer.execute(f"PRAGMA wal_checkpoint({mode})").fetchall()

    def _select_uploads(self, condition: str, parameters: Sequence[Any]) -> list[Upload]:
        """Return the uploads in the order of their ids."""
        with self._detect_damage():
            rows = select_rows(self._get_reader(), f"SELECT data FROM uploads WHERE {condition}", parameters)
            return sorted((decode_row("uploads", row, Upload) for row in rows), key=attrgetter("upload_id"))

    @contextmanager
    def _write_transaction(self) -> Iterator[sqlite3.Connection]:
        """The caller holds `_write_lock`."""
        try:
            with self._writer:
                self._writer.execute("BEGIN IMMEDIATE")
                yield self._writer
        except sqlite3.OperationalError as error:
            is_write_error = getattr(error, "sqlite_errorcode", 0) == sqlite3.SQLITE_IOERR_WRITE
            if is_write_error and not can_allocate(self._path.parent, _SPACE_PROBE_BYTES):
                error.sqlite_errorcode = sqlite3.SQLITE_FULL  # SQLite reports only ENOSPC so, not EDQUOT.
            if is_disk_full(error):  # The log may never reach the size at which SQLite does this itself.
                self._checkpoint_wal("PASSIVE")
            raise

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
            self._cleanup.purged_names.clear()  # The sender may still have rows of them.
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
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            # Python decodes SQLite's message, which quotes the text of a damaged schema.
            if isinstance(error, sqlite3.DatabaseError) and not is_damage(error):
                raise
            is_certain = isinstance(error, InvalidRowError | UnicodeDecodeError) and not isinstance(
                error, InvalidPageError
            )
            description = f"{self._path} is damaged{'' if is_certain else ' or unreadable'} ({error})"
            if self._node_count == 1:
                remedy = (
                    "restore a backup"
                    if is_certain
                    else "if this repeats while the disk reports no read error, restore a backup"
                )
                raise DamagedDatabaseError(f"{description}, and one node has no peer: {remedy}") from error
            if is_certain:
                self.damage = DamagedDatabaseError(f"{description}; the next start copies it from a peer")
            else:
                self.damage = SuspectedDamageError(f"{description}; the next start checks or replaces it")
            with suppress(OSError):
                (get_marker_path if is_certain else get_suspicion_path)(self._path).touch()
            raise self.damage from error

    def _open_connection(self) -> sqlite3.Connection:
        """Wait while the process has no free descriptor. SQLite does not tell that cause from others."""
        deadline = time.monotonic() + _OPEN_TIMEOUT_S
        while True:
            try:
                return self._connect_to_file()
            except sqlite3.OperationalError as error:
                is_temporary = error.sqlite_errorcode == sqlite3.SQLITE_CANTOPEN and hasattr(self, "_writer")
                if not is_temporary or time.monotonic() > deadline:
                    raise
            time.sleep(_OPEN_RETRY_DELAY_S)

    def _connect_to_file(self) -> sqlite3.Connection:
        connection = sqlite3.connect(self._path, timeout=30, isolation_level=None, check_same_thread=False)
        try:
            connection.executescript(
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA journal_size_limit = 67108864;"
                "PRAGMA temp_store = MEMORY;"  # Otherwise statement journals go to the system's TMPDIR.
            )
        except BaseException:
            connection.close()  # SQLite forbids renaming an open file, and a damaged one is renamed next.
            raise
        return connection

    def _get_reader(self) -> sqlite3.Connection:
        if not hasattr(self._thread_state, "reader"):
            self._thread_state.reader = self._open_connection()
        reader: sqlite3.Connection = self._thread_state.reader
        return reader
