"""The connections to `ledger.sqlite` and their transactions, which also commit the history's files."""

import itertools
import sqlite3
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import structlog

from fedkin.ledger.database import checkpoints, clients, integrity, scrub, snapshots
from fedkin.ledger.database.checkpoints import Checkpoint
from fedkin.ledger.database.damage import (
    DamagedDatabaseError,
    InvalidPageError,
    InvalidRowError,
    RewritePendingError,
    SuspectedDamageError,
    get_history_directory,
    get_marker_path,
    get_suspicion_path,
    is_damage,
    is_disk_full,
)
from fedkin.ledger.database.history import read_gap, read_manifest, write_gap, write_manifest_edit
from fedkin.ledger.database.tables import (
    FIRST_LEVEL_VERSION,
    FORMAT_VERSION,
    PAGE_BYTES,
    SCHEMA,
    STATE_TABLES,
    check_format_version,
    read_cluster_state,
    write_format_version,
)
from fedkin.ledger.history import transfer
from fedkin.ledger.history.maintenance import HistoryMaintenance
from fedkin.ledger.history.queries import History
from fedkin.ledger.history.store import HistoryStore, ManifestEdit
from fedkin.ledger.history.transfer import HistoryGap, HistoryListing
from fedkin.ledger.history.update import describe_state
from fedkin.ledger.state import (
    LedgerState,
)
from fedkin.migrations.database.history_conversion import LegacyHistory
from fedkin.migrations.database.history_split import LEGACY_FILE_NAME, has_legacy_history, split_database
from fedkin.migrations.database.tables import RELEASED_SCHEMA, upgrade_tables
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import NO_SPACE_ERRORS, SHORTAGE_ERRORS, can_allocate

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
        self._write_lock = threading.Lock()
        self._import_lock = threading.Lock()
        """Keeps the clients that an import has staged from being deleted. It precedes `_write_lock`."""
        self._federation_ids: set[int] | None = None
        """Those of the stored state, or None if they must be read from it."""
        self._has_obsolete_rows = True
        """False if the table `clients` is known to have only current rows."""
        self._store = HistoryStore(get_history_directory(path), self._write_lock, self._commit_manifest)
        self.history = History(self._store)
        self.history_maintenance = HistoryMaintenance(self._store)
        self.damage: DamagedDatabaseError | None = None
        """Set once damage is found, if the node has peers to recover from."""
        self.has_damaged_rows = False
        """Whether the next checkpoint must rewrite the whole file from memory."""
        self.is_unreadable = False
        """Whether the last scrub has met a read error, at which a rewrite would fail too."""
        self._gap: HistoryGap | None = None
        self._copy_path = path.with_name(f"{path.name}-copy")
        self._copy_lock = threading.Lock()
        self._copy_path.unlink(missing_ok=True)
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
                self._load_history_files()
            except BaseException:
                self._writer.close()
                raise

    def _prepare_file(self, is_copy: bool) -> None:
        (version,) = self._writer.execute("PRAGMA user_version").fetchone()
        if 0 < version <= FORMAT_VERSION:
            if is_copy or self._path.stat().st_size <= MAX_ROUTINE_CHECK_BYTES:
                integrity.verify_pages(self._writer)
            if has_legacy_history(self._writer):
                split_database(self._writer, self._path, self._store.directory)
                self._writer = self._open_connection()
            integrity.verify_schema(
                self._writer, RELEASED_SCHEMA if version < FIRST_LEVEL_VERSION else SCHEMA
            )
        self._writer.execute("PRAGMA cache_size = -65536")
        self._writer.execute("PRAGMA secure_delete = ON")
        self._checkpoint_wal("TRUNCATE")  # A transaction that has filled the disk leaves a log of its size.
        if version == 0:
            self._writer.executescript(
                f"BEGIN; {SCHEMA} PRAGMA user_version = {FIRST_LEVEL_VERSION}; COMMIT;"
            )
        elif 0 < version < FIRST_LEVEL_VERSION:
            upgrade_tables(self._writer, version)
        else:
            check_format_version(self._path, version)

    def _load_history_files(self) -> None:
        manifest, pieces = read_manifest(self._writer)
        legacy = (
            LegacyHistory(self._store.directory / LEGACY_FILE_NAME) if manifest.unconverted_rows else None
        )
        try:
            self._store.load_files(manifest, pieces, legacy)
        except (ValueError, FileNotFoundError) as error:
            raise InvalidRowError(str(error)) from error
        except OSError as error:
            raise InvalidPageError(f"its journal of the history cannot be read: {error}") from error

    def close(self) -> None:
        self._store.close()
        with self._write_lock:
            self._writer.close()

    def load_state(self) -> LedgerState:
        with self._detect_damage(), closing(self._open_connection()) as reader:
            reader.execute("BEGIN")
            state = checkpoints.read_state(reader, self._path, self._node_count, self._slice_by_node)
            self._gap = read_gap(reader)
            try:
                self._store.load_policies(describe_state(state), has_gap=self._gap is not None)
            except ValueError as error:
                raise InvalidRowError(str(error)) from error
            with self._write_lock:
                self._federation_ids = set(state.federations_by_id)
            return state

    def write_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Raises `RewritePendingError` if the file is damaged, after which a complete checkpoint is due."""
        try:
            with self._repair_damage(), self._write_lock:
                with self._store.append_update(checkpoint.history) as edit:
                    if checkpoint.is_complete:
                        self._rewrite_file(checkpoint, edit)
                    else:
                        with self._write_transaction() as writer:
                            checkpoints.write_checkpoint(writer, checkpoint)
                            write_manifest_edit(writer, edit)
                federation_ids = set(checkpoint.history.federation_ids.values())
                self._has_obsolete_rows |= not federation_ids.issuperset(self._federation_ids or ())
                self._federation_ids = federation_ids
        except OSError as error:
            if error.errno not in NO_SPACE_ERRORS + SHORTAGE_ERRORS:
                raise
            full_error = sqlite3.OperationalError(str(error))
            full_error.sqlite_errorcode = sqlite3.SQLITE_FULL
            raise full_error from error
        try:
            self._delete_obsolete_rows()
        except sqlite3.OperationalError as error:  # The checkpoint is synced, and the next one tries again.
            if not is_disk_full(error):
                raise

    def load_history_gap(self) -> HistoryGap | None:
        with self._detect_damage(), closing(self._open_connection()) as reader:
            return read_gap(reader)

    def export_snapshot(self, path: Path) -> None:
        """Write the whole state and the retained uploads to `path`."""
        with self._open_export(path) as connection:
            snapshots.export_state(connection)
            # The lock makes the history at least as new as the state. What it has expired since is final.
            with self._write_lock:
                last_upload_id = read_cluster_state(connection, "snapshot").last_upload_id
            snapshots.export_uploads(
                connection, transfer.export_retained_uploads(self.history, last_upload_id)
            )

    def iterate_state_checks(self) -> Iterator[int]:
        """Verify the stored state in steps, and yield the bytes of each. It may set `has_damaged_rows`.

        Raises `sqlite3.DatabaseError` for a read error, which may be passing and must stop no node.
        """
        try:
            with closing(self._open_connection()) as reader:
                yield from scrub.iterate_checks(reader)
                if (size_bytes := self._path.stat().st_size) <= MAX_ROUTINE_CHECK_BYTES:  # As a start does.
                    integrity.verify_pages(reader)
                    yield size_bytes
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            self.is_unreadable |= is_damage(error)
            self._request_rewrite(error)
        self.is_unreadable = False

    def report_unreadable_file(self, cause: str) -> None:
        """Raise `SuspectedDamageError`, after which the next start replaces the ledger if the peers serve."""
        with self._detect_damage():
            raise InvalidPageError(cause)

    def import_snapshot(self, path: Path, after_position: int) -> None:
        """Replace the state, which is at `after_position`, and widen the history gap. Then call `load_state`.

        Raises `sqlite3.DatabaseError` if the snapshot is damaged or not ahead of `after_position`.
        """
        with self._write_lock, self._attach_snapshot(path) as connection:
            snapshots.verify_snapshot(connection, STATE_TABLES)
            cluster = read_cluster_state(connection, "snapshot")
            with self._detect_damage():
                mark = snapshots.find_common_mark(read_cluster_state(connection, "main"), cluster)
        if cluster.position <= after_position:
            raise sqlite3.DatabaseError(f"snapshot at {cluster.position} is not ahead of {after_position}")

        def commit_state(edit: ManifestEdit) -> None:
            self._federation_ids = None
            with self._attach_snapshot(path), self._detect_damage(), self._write_transaction() as writer:
                snapshots.import_state(writer, cluster, mark, generation)
                write_manifest_edit(writer, edit)

        while self._delete_obsolete_rows():  # Those of a failed import would take space again.
            pass
        with self._import_lock, closing(sqlite3.connect(path)) as snapshot:
            generation = self._stage_clients(path)
            kept_ranges = HistoryGap(-1, mark.upload_id, -1, mark.position)
            blocks = snapshots.iterate_upload_blocks(snapshot)
            transfer.import_retained_uploads(self._store, cluster.position, kept_ranges, blocks, commit_state)

    def import_history(
        self, gap: HistoryGap, listing: HistoryListing, directory: Path, *, is_partial: bool
    ) -> None:
        """Add a peer's rows of `gap` from the files in `directory`, and close it unless `is_partial`."""
        transfer.import_history(
            self._store, gap, listing, directory, None if is_partial else self._commit_end_of_gap
        )

    def close_history_gap(self) -> None:
        transfer.keep_provisional_pieces(self._store, self._commit_end_of_gap)

    def purge_deleted_bytes(self) -> bool:
        """Remove all copies of deleted sketches and parameters. Return False if a reader prevents it."""
        while self._delete_obsolete_rows():
            pass
        with self._detect_damage(), self._write_lock:
            is_busy, *_ = self._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()
            return not (is_busy or self._has_obsolete_rows)

    def _delete_obsolete_rows(self) -> bool:
        """Delete some rows of deleted federations and replaced states. Return whether to call it again."""
        with suppress(RewritePendingError), self._repair_damage(), self._import_lock, self._write_lock:
            if not self._has_obsolete_rows:
                return False
            if self._federation_ids is None:
                self._federation_ids = set(snapshots.read_federation_ids(self._writer))
            with self._write_transaction() as writer:
                has_more_rows = clients.delete_obsolete_rows(writer, self._federation_ids)
            self._has_obsolete_rows = has_more_rows
            return has_more_rows
        return False

    def _rewrite_file(self, checkpoint: Checkpoint, edit: ManifestEdit) -> None:
        """SQLite's backup replaces all pages in one transaction, and parses none. Needs `_write_lock`."""
        with self._open_copy() as copy:
            copy.executescript(f"BEGIN; {SCHEMA}")
            checkpoints.write_checkpoint(copy, checkpoint)
            pieces = [each.info for each in self._store.view.list_pieces()]
            write_manifest_edit(copy, edit._replace(added=pieces))
            write_gap(copy, self._gap)
            copy.commit()
            copy.backup(self._writer)
        self.has_damaged_rows = False

    @contextmanager
    def _open_copy(self) -> Iterator[sqlite3.Connection]:
        """Yield an empty temporary database. It can be too large for memory."""
        with self._copy_lock:
            try:
                with closing(sqlite3.connect(self._copy_path, isolation_level=None)) as copy:
                    copy.executescript(
                        f"PRAGMA page_size = {PAGE_BYTES}; PRAGMA journal_mode = OFF;"
                        "PRAGMA synchronous = OFF; PRAGMA secure_delete = ON;"
                    )
                    yield copy
            finally:
                self._copy_path.unlink(missing_ok=True)

    def _stage_clients(self, path: Path) -> int:
        """Copy the clients of a snapshot in small transactions, and return their generation."""
        with self._detect_damage(), self._write_lock:
            generation, self._has_obsolete_rows = clients.find_unused_generation(self._writer), True
        for start in itertools.count(0, clients.ROWS_PER_TRANSACTION):
            with (
                self._write_lock,
                self._attach_snapshot(path),
                self._detect_damage(),
                self._write_transaction() as writer,
            ):
                if not snapshots.stage_clients(writer, generation, start):
                    break
        return generation

    def _commit_manifest(self, edit: ManifestEdit) -> None:
        with self._repair_damage(), self._write_transaction() as writer:
            write_manifest_edit(writer, edit)

    def _commit_end_of_gap(self, edit: ManifestEdit) -> None:
        with self._detect_damage(), self._write_transaction() as writer:
            write_manifest_edit(writer, edit)
            write_gap(writer, None)
        self._gap = None

    def _checkpoint_wal(self, mode: str) -> None:
        """Let the next transaction reuse the write-ahead log. That can fail for lack of space."""
        with suppress(sqlite3.OperationalError):
            self._writer.execute(f"PRAGMA wal_checkpoint({mode})").fetchall()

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
        with self._repair_damage(), closing(self._open_connection()) as connection:
            connection.execute("ATTACH ? AS snapshot", (str(path),))
            connection.executescript("PRAGMA snapshot.journal_mode = OFF; PRAGMA snapshot.synchronous = OFF;")
            with connection:
                connection.execute("BEGIN")
                write_format_version(connection, "snapshot", read_cluster_state(connection, "main").level)
                yield connection

    @contextmanager
    def _attach_snapshot(self, path: Path) -> Iterator[sqlite3.Connection]:
        """Yield the writer with `path` attached as `snapshot`. The caller holds `_write_lock`."""
        self._writer.execute("ATTACH ? AS snapshot", (str(path),))
        try:
            yield self._writer
        finally:
            self._writer.execute("DETACH snapshot")

    @contextmanager
    def _repair_damage(self) -> Iterator[None]:
        """The state in memory may be the last intact copy, so only a read error stops the node."""
        with self._detect_damage():
            try:
                yield
            except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
                self._request_rewrite(error)
                raise RewritePendingError(
                    f"{self._path} is damaged ({error}), and is being repaired"
                ) from error

    def _request_rewrite(self, error: sqlite3.DatabaseError | UnicodeDecodeError) -> None:
        """Raises `sqlite3.DatabaseError` if `error` is no damage, or if a page cannot be read."""
        if not is_damage(error):
            raise error
        with closing(self._open_connection()) as reader, self._open_copy() as copy:
            reader.backup(copy)
        if not self.has_damaged_rows:
            _logger.error("ledger_rows_damaged", cause=str(error), hint="the next checkpoint rewrites them")
            self.has_damaged_rows = True

    @contextmanager
    def _detect_damage(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            if not is_damage(error):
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
                f"PRAGMA page_size = {PAGE_BYTES};"
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA journal_size_limit = 67108864;"
                "PRAGMA temp_store = MEMORY;"  # Otherwise statement journals go to the system's TMPDIR.
            )
        except BaseException:
            connection.close()  # SQLite forbids renaming an open file, and a damaged one is renamed next.
            raise
        return connection
