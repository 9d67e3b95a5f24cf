"""The SQLite file that holds checkpoints of the state, and the history of receipts and lineages."""

import itertools
import sqlite3
import threading
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from fedkin.ledger.damage import (
    DamagedDatabaseError,
    InvalidRowError,
    decode_row,
    encode_row,
    get_marker_path,
    is_damage,
    verify_row,
    verify_table,
)
from fedkin.ledger.history import HistoryGap, select_page
from fedkin.ledger.state import (
    Client,
    ClusterState,
    Federation,
    FederationDefinition,
    LedgerState,
    Lifecycle,
    Model,
    Retention,
    Upload,
    create_state,
)
from fedkin.ledger.state_machine import Changes
from fedkin.protocol.admin import Shard
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.messages import FederationSettings

FORMAT_VERSION = 2
"""Version 2 adds trailing fields to rows, so a file of version 1 only needs its number raised."""
_SCHEMA = f"""
CREATE TABLE history_gap (data BLOB NOT NULL);
INSERT INTO history_gap VALUES (x'{encode_row(None).hex()}');
CREATE TABLE cluster (id INTEGER PRIMARY KEY CHECK (id = 0), data BLOB NOT NULL);
CREATE TABLE definitions (name TEXT PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE federations (name TEXT PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE clients (
    federation TEXT, client_index INTEGER, data BLOB NOT NULL, PRIMARY KEY (federation, client_index)
);
CREATE TABLE uploads (
    upload_id INTEGER PRIMARY KEY, federation TEXT NOT NULL, client_id TEXT NOT NULL,
    sequence INTEGER NOT NULL, data BLOB NOT NULL, expired_position INTEGER,
    UNIQUE (federation, client_id, sequence)
);
CREATE INDEX uploads_by_expiry ON uploads (federation, expired_position);
CREATE INDEX retained_uploads ON uploads (upload_id) WHERE expired_position IS NULL;
CREATE TABLE models (
    federation TEXT NOT NULL, client_id TEXT NOT NULL, version INTEGER NOT NULL,
    round_id INTEGER NOT NULL, data BLOB NOT NULL,
    UNIQUE (federation, client_id, version)
);
CREATE INDEX models_by_round ON models (federation, round_id);
"""
_STATE_TABLES = ("cluster", "definitions", "federations", "clients")
# The column that holds the federation's name, by table.
_STATE_COLUMNS = {"definitions": "name", "federations": "name", "clients": "federation"}
_HISTORY_COLUMNS = {"uploads": "federation", "models": "federation"}
# An upsert without a conflict target needs SQLite 3.35, and RHEL 9 has 3.34.
_UPDATED_TABLE_KEYS = {"cluster": "id", "federations": "name", "clients": "federation, client_index"}
# SQLite releases the GIL at each statement. Many rows in one statement avoid a handover for each row.
_ROWS_PER_STATEMENT = 128
# Encoding the ids holds the GIL, and so blocks the event loop.
_PINNED_IDS_PER_STATEMENT = 8192
# A deleted federation can have 100 million rows, which one transaction would take minutes to delete.
_DELETED_ROWS_PER_CHECKPOINT = 8192


class _ClusterRow(NamedTuple):
    cluster: ClusterState
    client_counts: dict[str, int]
    """By federation. It reveals a missing row."""


class _FederationRow(NamedTuple):
    settings: FederationSettings
    settings_generation: int
    retention: Retention
    lifecycle: Lifecycle | None = None


class _Erasure(NamedTuple):
    federation: str
    client_id: str
    last_sequence: int
    base_version: int


class Checkpoint(NamedTuple):
    """Encoded rows by table, taken from the state at one position."""

    position: int
    rows: dict[str, list[tuple[Any, ...]]]
    retentions: dict[str, Retention]
    definitions: list[FederationDefinition]
    """Not encoded, because they are large and nearly always stored already."""
    deleted_federations: list[str]
    erasures: list[_Erasure]
    imported_names: list[str]


def create_checkpoint(state: LedgerState, changes: Changes) -> Checkpoint:
    federations = [state.federations[name] for name in changes.federation_names & state.federations.keys()]
    rows: dict[str, list[tuple[Any, ...]]] = {
        "cluster": [(0, encode_row(_ClusterRow(state.cluster, _count_clients(state))))],
        "federations": [(each.name, _encode_federation(each)) for each in federations],
        "clients": [(*key, encode_row(client)) for key, client in changes.clients.items()],
        "uploads": [_encode_upload(each, state.cluster.position) for each in changes.uploads.values()],
        "models": [
            (each.federation, each.client_id, each.version, each.round_id, encode_row(each))
            for each in changes.models
        ],
    }
    retentions = {each.name: each.retention for each in federations}
    definitions = [each.definition for each in federations]
    erasures = [_describe_erasure(name, client) for (name, _), client in changes.erased_clients.items()]
    deleted_names = state.cluster.deleted_federations.copy()
    return Checkpoint(
        state.cluster.position,
        rows,
        retentions,
        definitions,
        deleted_names,
        erasures,
        list(changes.imported_names),
    )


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
            self._writer = self._connect()
            self._writer.execute("PRAGMA cache_size = -65536")
            self._writer.execute("PRAGMA secure_delete = ON")
            (version,) = self._writer.execute("PRAGMA user_version").fetchone()
        if version == 0:
            self._writer.executescript(f"BEGIN; {_SCHEMA} PRAGMA user_version = {FORMAT_VERSION}; COMMIT;")
        elif version == 1:
            self._writer.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
        elif version != FORMAT_VERSION:
            raise ConfigurationError(f"{path} has format version {version}, expected {FORMAT_VERSION}")

    def close(self) -> None:
        with self._write_lock:
            self._writer.close()

    def load_state(self) -> LedgerState:
        with self._detect_damage(), closing(self._connect()) as reader:
            reader.execute("BEGIN")
            state = create_state(self._node_count)
            client_counts: dict[str, int] = {}
            for (data,) in reader.execute("SELECT data FROM cluster"):
                state.cluster, client_counts = decode_row("cluster", data, _ClusterRow)
            if len(state.cluster.nodes) != self._node_count:
                raise ConfigurationError(
                    f"{self._path} belongs to a cluster of {len(state.cluster.nodes)} nodes, "
                    f"but members has {self._node_count} entries"
                )
            query = "SELECT name, d.data, f.data FROM definitions AS d JOIN federations AS f USING (name)"
            for name, definition, data in reader.execute(query):
                row = decode_row("federations", data, _FederationRow)
                state.federations[name] = Federation(
                    decode_row("definitions", definition, FederationDefinition),
                    row.settings,
                    row.settings_generation,
                    row.retention,
                    row.lifecycle or Lifecycle(),
                )
            for name, data in reader.execute("SELECT federation, data FROM clients ORDER BY 1, client_index"):
                client, federation = decode_row("clients", data, Client), state.federations.get(name)
                if federation and client.index == len(federation.clients):
                    federation.add_client(client)
            if _count_clients(state) != client_counts:
                raise InvalidRowError("a row of table cluster, federations or clients is missing")
            return state

    def write_checkpoint(self, checkpoint: Checkpoint) -> None:
        with self._detect_damage(), self._write_lock:
            self._purged_federations |= self._commit_checkpoint(checkpoint)

    def load_history_gap(self) -> HistoryGap | None:
        with self._detect_damage(), closing(self._connect()) as reader:
            return _read_gap(reader, "main")

    def export_snapshot(self, path: Path, after_upload_id: int) -> None:
        """Write the whole state, and the retained uploads after `after_upload_id`, to `path`."""
        with self._open_export(path) as connection:
            _export_rows(connection, dict.fromkeys(_STATE_TABLES, "TRUE"))
            connection.execute(
                "CREATE TABLE snapshot.uploads AS SELECT * FROM main.uploads INDEXED BY retained_uploads "
                f"WHERE expired_position IS NULL AND upload_id > {after_upload_id:d}"
            )

    def import_snapshot(self, path: Path, after_position: int, after_upload_id: int) -> None:
        """Replace the state, which is at `after_position` and `after_upload_id`, and widen the history gap.

        Raises `sqlite3.DatabaseError` if the snapshot is damaged or not ahead of `after_position`.
        """
        tables, state_position = (*_STATE_TABLES, "uploads"), after_position
        with self._open_import(path, tables) as writer:
            row = writer.execute("SELECT data FROM snapshot.cluster").fetchone()
            cluster = decode_row("cluster", row[0], _ClusterRow).cluster if row else ClusterState([])
            if cluster.position <= after_position:
                raise sqlite3.DatabaseError(
                    f"snapshot at {cluster.position} is not ahead of {after_position}"
                )
            with self._detect_damage():
                if gap := _read_gap(writer, "main"):
                    after_upload_id, after_position = gap.after_upload_id, gap.after_position
                _write_gap(
                    writer,
                    HistoryGap(after_upload_id, cluster.last_upload_id, after_position, cluster.position),
                )
                for name, data in writer.execute("SELECT * FROM snapshot.federations").fetchall():
                    lifecycle = decode_row("federations", data, _FederationRow).lifecycle
                    if lifecycle and lifecycle.import_position > state_position:
                        self._delete_federation_rows(name, _STATE_COLUMNS | _HISTORY_COLUMNS)
                for table in tables:
                    writer.execute(f"REPLACE INTO main.{table} SELECT * FROM snapshot.{table}")
                self._purge_federations(cluster.deleted_federations)
                if cluster.erasure_count:
                    for name, data in writer.execute("SELECT federation, data FROM main.clients").fetchall():
                        if (client := decode_row("clients", data, Client)).erased_sequence:
                            self._erase_history(_describe_erasure(name, client), cluster.position)
                for name, data in writer.execute("SELECT * FROM main.federations").fetchall():
                    retention = decode_row("federations", data, _FederationRow).retention
                    self._expire_history(name, retention, cluster.position)

    def export_history(self, path: Path, gap: HistoryGap) -> None:
        """Write the first page of `gap` to `path`. Raises `sqlite3.DatabaseError` if it may be incomplete."""
        with self._open_export(path) as connection:
            row = connection.execute("SELECT data FROM cluster").fetchone()
            position = decode_row("cluster", row[0], _ClusterRow).cluster.position if row else 0
            if position < gap.last_position or _read_gap(connection, "main"):
                raise sqlite3.DatabaseError(f"this node lacks history up to position {gap.last_position}")
            conditions, remaining_gap = select_page(connection, gap)
            _export_rows(connection, conditions)
            connection.execute(
                "CREATE TABLE snapshot.history_gap AS SELECT ? AS data", (encode_row(remaining_gap),)
            )

    def import_history(self, path: Path) -> HistoryGap | None:
        """Add the first page of the current gap, and return the gap that remains."""
        with self._open_import(path, ("uploads", "models", "history_gap")) as writer:
            remaining_gap = _read_gap(writer, "snapshot")
            with self._detect_damage():
                for table in ("uploads", "models"):
                    writer.execute(f"INSERT OR IGNORE INTO main.{table} SELECT * FROM snapshot.{table}")
                _write_gap(writer, remaining_gap)
        return remaining_gap

    def find_upload(self, federation: str, client_id: str, sequence: int) -> Upload | None:
        condition = "federation = ? AND client_id = ? AND sequence = ?"
        return next(iter(self._select_uploads(condition, (federation, client_id, sequence))), None)

    def find_uploads(self, upload_ids: Sequence[int]) -> list[Upload]:
        return self._select_uploads("upload_id IN (SELECT value FROM json_each(?))", (_to_json(upload_ids),))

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

    def list_model_rows(
        self, federation: str, after_position: int, last_position: int, limit: int
    ) -> tuple[list[bytes], int]:
        """Return the encoded models of whole rounds, about `limit` of them, and the last position read."""
        query = "FROM models WHERE federation = ? AND round_id > ? AND round_id <= ? ORDER BY round_id"
        with self._detect_damage():
            reader, arguments = self._get_reader(), (federation, after_position, last_position)
            rows = reader.execute(f"SELECT round_id {query} LIMIT 1 OFFSET {limit:d}", arguments).fetchall()
            position = rows[0][0] if rows else last_position
            rows = reader.execute(f"SELECT data {query}", (federation, after_position, position)).fetchall()
            return [bytes(verify_row("models", data)) for (data,) in rows], position

    def purge_deleted_bytes(self) -> bool:
        """Remove all copies of deleted sketches and parameters. Return False if a reader prevents it.

        `secure_delete` misses the copies that SQLite leaves when it moves a row to another page, so the
        tables that hold such bytes are rewritten.
        """
        with self._detect_damage(), self._write_lock:
            with self._writer:
                self._writer.execute("BEGIN IMMEDIATE")
                for table in ("cluster", "definitions", "clients"):
                    self._writer.execute(f"CREATE TABLE rewritten AS SELECT * FROM {table}")
                    self._writer.execute(f"DELETE FROM {table}")
                    self._writer.execute(f"INSERT INTO {table} SELECT * FROM rewritten")
                    self._writer.execute("DROP TABLE rewritten")
            is_busy, *_ = self._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchone()
            return not is_busy

    def _commit_checkpoint(self, checkpoint: Checkpoint) -> set[str]:
        """Return the deleted federations whose last rows it removed."""
        with self._writer:
            self._writer.execute("BEGIN IMMEDIATE")
            for name in checkpoint.imported_names:
                self._delete_federation_rows(name, _STATE_COLUMNS | _HISTORY_COLUMNS)
                self._purged_federations.discard(name)
            stored_names = {name for (name,) in self._writer.execute("SELECT name FROM definitions")}
            self._writer.executemany(
                "INSERT INTO definitions VALUES (?, ?)",
                (
                    (each.name, encode_row(each))
                    for each in checkpoint.definitions
                    if each.name not in stored_names
                ),
            )
            for table, rows in checkpoint.rows.items():
                key = _UPDATED_TABLE_KEYS.get(table)
                conflict_clause = f"({key}) DO UPDATE SET data = excluded.data" if key else "DO NOTHING"
                for start in range(0, len(rows), _ROWS_PER_STATEMENT):
                    group = rows[start : start + _ROWS_PER_STATEMENT]
                    values = ",".join([f"({','.join('?' * len(group[0]))})"] * len(group))
                    self._writer.execute(
                        f"INSERT INTO {table} VALUES {values} ON CONFLICT {conflict_clause}",
                        list(itertools.chain.from_iterable(group)),
                    )
            for name, retention in checkpoint.retentions.items():
                self._expire_history(name, retention, checkpoint.position)
            for erasure in checkpoint.erasures:
                self._erase_history(erasure, checkpoint.position)
            return self._purge_federations(checkpoint.deleted_federations)

    def _select_uploads(self, condition: str, parameters: Sequence[Any]) -> list[Upload]:
        with self._detect_damage():
            rows = self._get_reader().execute(f"SELECT data FROM uploads WHERE {condition}", parameters)
            return [decode_row("uploads", data, Upload) for (data,) in rows.fetchall()]

    @contextmanager
    def _open_export(self, path: Path) -> Iterator[sqlite3.Connection]:
        """Yield a connection in a transaction, with the new file `path` attached as `snapshot`."""
        with self._detect_damage(), closing(self._connect()) as connection:
            connection.execute("ATTACH ? AS snapshot", (str(path),))
            connection.executescript("PRAGMA snapshot.journal_mode = OFF; PRAGMA snapshot.synchronous = OFF;")
            connection.execute(f"PRAGMA snapshot.user_version = {FORMAT_VERSION}")
            with connection:
                connection.execute("BEGIN")
                yield connection

    @contextmanager
    def _open_import(self, path: Path, tables: Sequence[str]) -> Iterator[sqlite3.Connection]:
        """Yield the writer in a transaction, with `path` attached as `snapshot`.

        Every row of `tables` is checked first, so that damage cannot spread.
        """
        with self._write_lock:
            self._purged_federations.clear()  # The donor may still have rows of them.
            self._writer.execute("ATTACH ? AS snapshot", (str(path),))
            try:
                (version,) = self._writer.execute("PRAGMA snapshot.user_version").fetchone()
                if version != FORMAT_VERSION:
                    raise ConfigurationError(
                        f"snapshot has format version {version}, expected {FORMAT_VERSION}"
                    )
                for table in tables:
                    has_large_rows = table in ("definitions", "federations")
                    verify_table(
                        self._writer, "snapshot", table, 1 if has_large_rows else _ROWS_PER_STATEMENT
                    )
                with self._writer:
                    self._writer.execute("BEGIN IMMEDIATE")
                    yield self._writer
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

    def _expire_history(self, federation: str, retention: Retention, position: int) -> None:
        """Mark expired uploads, and delete old history.

        A receipt is deleted by the position at which its upload expired. No later model can list that
        upload, so every remaining lineage finds the receipts of its inputs.
        """
        pinned_ids = memoryview(retention.pinned_upload_ids).cast("q")
        after_id = 0
        for start in range(0, len(pinned_ids) + 1, _PINNED_IDS_PER_STATEMENT):
            group = pinned_ids[start : start + _PINNED_IDS_PER_STATEMENT].tolist()
            last_id = group[-1] if len(group) == _PINNED_IDS_PER_STATEMENT else retention.upload_horizon
            self._writer.execute(
                "UPDATE main.uploads SET expired_position = ? WHERE expired_position IS NULL "
                "AND upload_id > ? AND upload_id <= ? AND federation = ? "
                "AND upload_id NOT IN (SELECT value FROM json_each(?))",
                (position, after_id, last_id, federation, _to_json(group)),
            )
            after_id = last_id
        for table, column in (("uploads", "expired_position"), ("models", "round_id")):
            self._writer.execute(
                f"DELETE FROM main.{table} WHERE {column} <= ? AND federation = ?",
                (retention.history_horizon, federation),
            )

    def _erase_history(self, erasure: _Erasure, position: int) -> None:
        """Delete the client's lineages. Its receipts expire as usual: other clients' lineages list them."""
        client_key = (erasure.federation, erasure.client_id)
        self._writer.execute(
            "UPDATE main.uploads SET expired_position = ? WHERE federation = ? AND client_id = ? "
            "AND sequence <= ? AND +expired_position IS NULL",
            (position, *client_key, erasure.last_sequence),
        )
        self._writer.execute(
            "DELETE FROM main.models WHERE federation = ? AND client_id = ? AND version < ?",
            (*client_key, erasure.base_version),
        )

    def _purge_federations(self, deleted_names: list[str]) -> set[str]:
        """Delete their state and a part of their history. Return the names that have no rows left."""
        purged_names = set()
        remaining_count = _DELETED_ROWS_PER_CHECKPOINT
        for name in set(deleted_names) - self._purged_federations:
            self._delete_federation_rows(name, _STATE_COLUMNS)
            # NULL sorts first, so the retained uploads, whose rows keep their fragments, are deleted first.
            for table, column in (("uploads", "expired_position"), ("models", "round_id")):
                remaining_count -= self._writer.execute(
                    f"DELETE FROM main.{table} WHERE rowid IN "
                    f"(SELECT rowid FROM main.{table} WHERE federation = ? ORDER BY {column} LIMIT ?)",
                    (name, remaining_count),
                ).rowcount
            if remaining_count:
                purged_names.add(name)
        return purged_names

    def _delete_federation_rows(self, name: str, columns: dict[str, str]) -> None:
        for table, column in columns.items():
            self._writer.execute(f"DELETE FROM main.{table} WHERE {column} = ?", (name,))

    def _connect(self) -> sqlite3.Connection:
        connection = sqlite3.connect(self._path, timeout=30, isolation_level=None, check_same_thread=False)
        try:
            connection.executescript(
                "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA journal_size_limit = 67108864;"
            )
        except sqlite3.Error:
            connection.close()  # SQLite forbids renaming an open file, and a damaged one is renamed next.
            raise
        return connection

    def _get_reader(self) -> sqlite3.Connection:
        if not hasattr(self._thread_state, "reader"):
            self._thread_state.reader = self._connect()
        reader: sqlite3.Connection = self._thread_state.reader
        return reader


def _encode_federation(federation: Federation) -> bytes:
    return encode_row(
        _FederationRow(
            federation.settings, federation.settings_generation, federation.retention, federation.lifecycle
        )
    )


def _encode_upload(upload: Upload, position: int) -> tuple[Any, ...]:
    key = (upload.upload_id, upload.federation, upload.client_id, upload.sequence)
    return *key, encode_row(upload), None if upload.attempt_id else position


def _describe_erasure(federation: str, client: Client) -> _Erasure:
    return _Erasure(federation, client.client_id, client.erased_sequence, client.base_version)


def _export_rows(connection: sqlite3.Connection, conditions: dict[str, str]) -> None:
    for table, condition in conditions.items():
        connection.execute(f"CREATE TABLE snapshot.{table} AS SELECT * FROM main.{table} WHERE {condition}")


def _read_gap(connection: sqlite3.Connection, schema: str) -> HistoryGap | None:
    """The table always has one row, so that damage cannot hide a gap."""
    (data,) = connection.execute(f"SELECT data FROM {schema}.history_gap").fetchone() or (None,)
    return msgspec.msgpack.decode(verify_row("history_gap", data), type=HistoryGap | None)


def _write_gap(connection: sqlite3.Connection, gap: HistoryGap | None) -> None:
    connection.execute("UPDATE main.history_gap SET data = ?", (encode_row(gap),))


def _count_clients(state: LedgerState) -> dict[str, int]:
    return {name: len(federation.clients) for name, federation in state.federations.items()}


def _to_json(values: Sequence[int]) -> str:
    return msgspec.json.encode(values).decode()
