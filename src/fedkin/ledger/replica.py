"""This node's copy of the ledger: the state in memory, its checkpoints, and history lookups."""

import asyncio
import sqlite3
from collections import deque
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import structlog

from fedkin.ledger.database import Database
from fedkin.ledger.database.checkpoints import Checkpoint, begin_checkpoint, mark_state_changed
from fedkin.ledger.database.clients import ClientCopies, copy_clients
from fedkin.ledger.database.damage import (
    DamagedDatabaseError,
    RewritePendingError,
    SuspectedDamageError,
    get_marker_path,
    get_suspicion_path,
    is_disk_full,
    quarantine_database,
    verify_readable,
)
from fedkin.ledger.history.queries import ROWS_PER_PAGE
from fedkin.ledger.history.transfer import HistoryGap, HistoryListing
from fedkin.ledger.outcomes import Changes
from fedkin.ledger.state import Client, LedgerState, Model, Upload
from fedkin.ledger.state_machine import StateMachine
from fedkin.protocol.admin import ALL_UPLOADS, Shard
from fedkin.protocol.errors import ConfigurationError, UnavailableError

MAX_UNSYNCED_UPLOADS = 200_000
_PAGE_SIZE = 1024
_CLIENTS_PER_STEP = 512
_MAX_COPY_PASS_COUNT = 4
_REPAIR_POLL_INTERVAL_S = 1.0
_OPEN_ATTEMPT_COUNT = 3
_CHECKPOINT_ATTEMPT_COUNT = 2
"""One that meets damage is repeated as a complete one."""

_logger = structlog.get_logger()


class HistoryIncompleteError(UnavailableError):
    """The answer may be in history that this node has not copied yet. Other nodes can answer."""


class Replica:
    """The log is the write-ahead log of the state, so applying a record touches no disk.

    Any thread may look up history. A checkpoint moves rows from `machine.changes` to `_unsynced` and then
    to the database, so a lookup reads them in that order.
    """

    history_gap: HistoryGap | None
    _checkpoint_position: int
    _unsynced: Changes

    def __init__(self, database: Database) -> None:
        self.database = database
        self._checkpoint_lock = asyncio.Lock()
        self._write_task: asyncio.Task[bool] | None = None
        try:
            self._reset_state(database.load_state(), database.load_history_gap())
        except BaseException:
            database.close()
            raise

    @property
    def state(self) -> LedgerState:
        return self.machine.state

    @property
    def synced_position(self) -> int:
        """The position up to which the disk has the state and all history. The log is trimmed by it."""
        return self.history_gap.after_position if self.history_gap else self._checkpoint_position

    @property
    def lacks_history(self) -> bool:
        """Whether this node still has to get history from its peers."""
        is_repairing = self.database.history.store.damaged_names and len(self.state.cluster.nodes) > 1
        return bool(self.history_gap or is_repairing)

    async def write_checkpoint(self) -> bool:
        """Sync the state to disk. Return False if the disk is full; the changes then stay in memory."""
        for _ in range(_CHECKPOINT_ATTEMPT_COUNT):
            with suppress(RewritePendingError):
                return await self._attempt_checkpoint()
        return False

    async def _attempt_checkpoint(self) -> bool:
        if self.database.damage:
            raise self.database.damage
        async with self._lock_checkpoints():
            if is_complete := self.database.has_damaged_rows:
                mark_state_changed(self.state, self.machine.changes)
            clients = await self._copy_changed_clients()
            if self.state.cluster.position == self._checkpoint_position and not is_complete:
                return True
            finish_checkpoint = begin_checkpoint(self.state, self._unsynced, clients)
            position, attempt_horizon = self.state.cluster.position, self.state.cluster.attempt_horizon
            self._write_task = asyncio.create_task(
                self._sync_checkpoint(
                    lambda: finish_checkpoint()._replace(is_complete=is_complete), position, attempt_horizon
                )
            )
            return await asyncio.shield(self._write_task)

    @asynccontextmanager
    async def _lock_checkpoints(self) -> AsyncIterator[None]:
        """The thread of a cancelled caller continues. It reads `_unsynced`, and must not commit last."""
        async with self._checkpoint_lock:
            if self._write_task and not self._write_task.done():
                await asyncio.wait([self._write_task])
            yield

    async def _sync_checkpoint(
        self, finish_checkpoint: Callable[[], Checkpoint], position: int, attempt_horizon: int
    ) -> bool:
        try:
            await asyncio.to_thread(lambda: self.database.write_checkpoint(finish_checkpoint()))
        except sqlite3.OperationalError as error:
            if not is_disk_full(error) or self._unsynced.count_uploads() > MAX_UNSYNCED_UPLOADS:
                raise
            _logger.warning("checkpoint_failed", cause=str(error))
            return False
        self._unsynced = Changes()
        self._checkpoint_position, self.synced_attempt_horizon = position, attempt_horizon
        return True

    async def _copy_changed_clients(self) -> list[ClientCopies]:
        """Move all changes to `_unsynced`, and return copies of its clients at the current position.

        Records are applied between the steps of a pass, so the next pass copies their clients again.
        """
        copies = []
        for pass_index in range(_MAX_COPY_PASS_COUNT):
            self._unsynced.merge_later(later := self.machine.changes)
            self.machine.changes = Changes()
            clients = (later if pass_index else self._unsynced).list_clients(self.state)
            is_last = len(clients) <= _CLIENTS_PER_STEP or pass_index == _MAX_COPY_PASS_COUNT - 1
            for start in range(0, len(clients), _CLIENTS_PER_STEP):
                copies.append(copy_clients(clients[start : start + _CLIENTS_PER_STEP]))
                if not is_last:
                    await asyncio.sleep(0)
            if is_last:
                break
        return copies

    async def sync_history(self) -> None:
        """Return once the database has all history up to the current position. Raises `UnavailableError`."""
        if not await self.write_checkpoint():
            raise UnavailableError("this node's disk is full, so it cannot list the history")
        self.check_history_complete()

    async def install_snapshot(self, path: Path) -> None:
        """Adopt a peer's snapshot. The state must be synced. `ConfigurationError` requires a restart."""
        async with self._lock_checkpoints():
            database, cluster = self.database, self.state.cluster
            await asyncio.to_thread(database.import_snapshot, path, cluster.position)
            try:
                self._reset_state(await asyncio.to_thread(database.load_state), database.load_history_gap())
            except (OSError, sqlite3.DatabaseError) as error:
                if database.damage:
                    raise
                # The state in memory is now older than the file, so no further checkpoint may be written.
                raise ConfigurationError(f"cannot load the installed snapshot: {error}") from error

    async def install_history(
        self, listing: HistoryListing, directory: Path, *, is_partial: bool = False
    ) -> None:
        """As `Database.import_history`. No snapshot may be installed after `listing` was requested."""
        gap = self.history_gap
        assert gap
        await asyncio.to_thread(self.database.import_history, gap, listing, directory, is_partial=is_partial)
        self.history_gap = gap if is_partial else None

    async def close_history_gap(self) -> None:
        """Treat the history that is still missing as expired. Call it only if no node has that history."""
        await asyncio.to_thread(self.database.close_history_gap)
        self.history_gap = None

    def find_upload(self, federation: str, client: Client, sequence: int) -> Upload | None:
        """Return None if the receipt of this used sequence is deleted. Raises `HistoryIncompleteError`."""
        if client.upload and client.upload.sequence == sequence:
            return client.upload
        for changes in (self.machine.changes, self._unsynced):
            for upload in changes.list_client_uploads(self.state, federation, client.client_id):
                if upload.sequence == sequence:
                    return upload
        if not (stored_upload := self.database.history.find_upload(federation, client.client_id, sequence)):
            self.check_absence()
        return stored_upload

    def find_skipping_upload(self, federation: str, client_id: str, sequence: int) -> Upload | None:
        """Return an upload of the client that was applied while the lower `sequence` was unused."""
        uploads = self.machine.changes.list_client_uploads(self.state, federation, client_id)
        uploads += self._unsynced.list_client_uploads(self.state, federation, client_id)
        uploads += filter(None, [self.database.history.find_next_upload(federation, client_id, sequence)])
        return max(
            (
                upload
                for upload in uploads
                if 0 < upload.gap_start <= sequence < upload.sequence
                and (upload.federation, upload.client_id) == (federation, client_id)
            ),
            key=lambda upload: upload.upload_id,
            default=None,
        )

    def find_uploads(self, upload_ids: Sequence[int], federation: str | None = None) -> list[Upload]:
        """Return the uploads in the order of `upload_ids`, without those whose history is deleted.

        A retained upload is never in the history gap. With their `federation` the search is faster.
        """
        uploads = {
            upload.upload_id: upload
            for changes in (self.machine.changes, self._unsynced)
            for upload in changes.find_uploads(self.state, upload_ids)
        }
        if other_ids := [upload_id for upload_id in upload_ids if upload_id not in uploads]:
            uploads |= {
                upload.upload_id: upload
                for upload in self.database.history.find_uploads(other_ids, federation)
            }
        return [uploads[upload_id] for upload_id in upload_ids if upload_id in uploads]

    async def wait_for_uploads(self, upload_ids: Sequence[int]) -> list[Upload]:
        """As `find_uploads`, but it waits for the repair of damaged history."""
        while True:
            with suppress(UnavailableError):
                return await asyncio.to_thread(self.find_uploads, upload_ids)
            await asyncio.sleep(_REPAIR_POLL_INTERVAL_S)

    async def iterate_retained_uploads(
        self, after_upload_id: int = 0, shard: Shard = ALL_UPLOADS, federation: str | None = None
    ) -> AsyncIterator[list[Upload]]:
        """Yield pages of the uploads that the synced state retains, by id. Raises `UnavailableError`."""
        history = self.database.history
        list_page = history.list_retained_rows
        while len(
            rows := await asyncio.to_thread(list_page, after_upload_id, ROWS_PER_PAGE, federation, shard)
        ):
            for start in range(0, len(rows), _PAGE_SIZE):
                if page := await asyncio.to_thread(history.convert_rows, rows[start : start + _PAGE_SIZE]):
                    yield page
            after_upload_id = int(rows["upload_id"][-1])

    async def iterate_verified_uploads(self) -> AsyncIterator[list[Upload]]:
        """Yield all retained uploads by federation. It waits for the repair of damaged history."""
        cursors = deque((name, 0) for name in self.database.history.store.view.federation_ids)
        while cursors:
            name, after_upload_id = cursors.popleft()
            try:
                async for page in self.iterate_retained_uploads(after_upload_id, federation=name):
                    yield page
                    after_upload_id = page[-1].upload_id
            except UnavailableError:
                cursors.append((name, after_upload_id))
                await asyncio.sleep(_REPAIR_POLL_INTERVAL_S)

    def list_models(self, federation: str, client: Client, max_version: int, limit: int) -> list[Model]:
        """Return a client's models up to `max_version`, newest first. Raises `HistoryIncompleteError`."""
        if limit == 1 and client.model and client.version <= max_version:
            return [client.model]
        if client.is_version_erased(max_version):
            return []
        models = {
            model.version: model
            for model in (
                *self.machine.changes.list_client_models(self.state, federation, client.client_id),
                *self._unsynced.list_client_models(self.state, federation, client.client_id),
                *self.database.history.list_models(federation, client.client_id, max_version, limit),
                client.model,
            )
            if model
            and (model.client_id, model.federation) == (client.client_id, federation)
            and not client.is_version_erased(model.version)
        }
        versions = [version for version in sorted(models, reverse=True) if version <= max_version][:limit]
        if versions != list(range(min(max_version, client.version), 0, -1)[:limit]):
            self.check_history_complete()
        return [models[version] for version in versions]

    def find_model(self, federation: str, client: Client, version: int) -> Model | None:
        """Return None if the lineage is deleted. Raises `HistoryIncompleteError`."""
        models = self.list_models(federation, client, version, limit=1)
        if models and models[0].version == version:
            return models[0]
        if not client.is_version_erased(version):
            self.check_absence()
        return None

    def check_history_complete(self) -> None:
        if self.history_gap:
            raise HistoryIncompleteError(
                "this node is still copying old receipts and lineages from its peers"
            )

    def check_absence(self) -> None:
        """Raise `HistoryIncompleteError` unless a lookup without a result proves that the row is deleted."""
        self.check_history_complete()
        if self.database.history.store.view.earlier_history:  # Its indexes have no checksums.
            raise HistoryIncompleteError("this node is still converting the history of an earlier release")

    def _reset_state(self, state: LedgerState, history_gap: HistoryGap | None) -> None:
        self.history_gap = history_gap
        self.machine = StateMachine(state)
        self._unsynced = Changes()
        self._checkpoint_position = state.cluster.position
        self.synced_attempt_horizon = state.cluster.attempt_horizon


def open_replica(
    path: Path,
    node_count: int,
    slice_by_node: tuple[int, ...] = (),
    *,
    is_copy: bool = False,
    has_quorum: Callable[[], bool] = lambda: False,
    has_peer_ledger: Callable[[], bool] = lambda: True,
) -> Replica:
    """Open the database at `path`. A node with peers replaces a damaged one by an empty one.

    Read errors can affect all nodes at once, and SQLite reports them as damage. So such a report replaces
    the file only if the other nodes do without it (`has_quorum`), or if it repeats after a full read.
    Intermittent errors repeat too, so that also needs a peer to copy from (`has_peer_ledger`).
    """
    is_suspected = get_suspicion_path(path).exists() and not get_marker_path(path).exists()
    cause = f"{path} was damaged or unreadable before the last stop"
    for _ in range(_OPEN_ATTEMPT_COUNT):
        if is_suspected:
            if has_quorum():
                break
            verify_readable(path)
        try:
            replica = Replica(Database(path, node_count, slice_by_node, is_copy=is_copy or is_suspected))
        except DamagedDatabaseError as error:
            if node_count == 1:
                raise
            cause = str(error)
            if not (is_suspected := isinstance(error, SuspectedDamageError)):
                break
        else:
            get_suspicion_path(path).unlink(missing_ok=True)
            return replica
    else:
        if not has_peer_ledger():
            raise SuspectedDamageError(
                f"{cause}. It is kept, because no other node has opened a ledger with the whole history: "
                "start this node again when its disk has no read errors, or when one has"
            )
    _logger.error("ledger_database_damaged", cause=cause, moved_to=str(quarantine_database(path)))
    return Replica(Database(path, node_count, slice_by_node))
