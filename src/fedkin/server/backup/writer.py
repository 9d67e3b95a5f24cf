"""Extends one federation's backup. The ledger confirms each manifest, so any node can take the work over."""

import asyncio
import time

import structlog

from fedkin.ledger.archive_state import Chain
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import ManifestRecord
from fedkin.ledger.rules import ages
from fedkin.ledger.rules.retention import get_expiry_interval_s
from fedkin.ledger.state import Federation
from fedkin.object_store import ObjectStore
from fedkin.protocol.archive import BackupProgress
from fedkin.protocol.errors import UnavailableError
from fedkin.server.archive.backup_lag import get_backup_chain, get_backup_interval_s, get_change_key
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.backup.compaction import CompactionPolicy
from fedkin.server.backup.directory import BackupDirectory, MissingObjectError
from fedkin.server.backup.draft import Draft, list_rewrites
from fedkin.server.backup.formats import BackupId, ClientPage, Manifest, get_object_number
from fedkin.server.node import Node
from fedkin.server.state.phases import get_history_id
from fedkin.server.timeouts import COMPLETION_TIMEOUT_S

_MAX_ROWS_PER_CLIENT = 4
_MIN_CLIENT_OBJECT_COUNT = 32
_CLIENTS_PER_OBJECT = 16
"""With the two numbers above, it bounds the superseded client rows and their objects."""

_logger = structlog.get_logger()


class BackupWriter:
    def __init__(self, node: Node, store: ObjectStore, backup_id: BackupId, slots: asyncio.Semaphore) -> None:
        self._node = node
        self._context = node.context
        self._id = backup_id
        self._directory = BackupDirectory(store, backup_id)
        self._slots = slots
        self._confirmed_name: str | None = None
        self._confirmed_object_names: set[str] = set()
        self._inherited_number = 0
        """The objects up to this number belong to the predecessor of the confirmed manifest."""
        self._draft: Draft | None = None
        """The successor of the manifest `_confirmed_name`."""
        self._needs_listing = True
        self._idle_key: tuple[object, ...] = ()

    def is_idle(self) -> bool:
        """Return True if `extend_backup` would find nothing to do. It costs far less."""
        return bool(self._idle_key) and self._idle_key == self._get_work_key()

    async def extend_backup(self) -> bool:
        """Write a manifest if there is anything to do. Return whether work remains. Raises `FedkinError`."""
        self._idle_key, work_key = (), self._get_work_key()
        try:
            draft = await self._load_draft()
            federation, chain = self._get_federation()
            is_current = chain.backup and chain.backup.change_key == get_change_key(
                self._context.state, federation
            )
            has_all_models = (
                self._node.archive.model_positions.get(federation.name, 0)
                <= draft.manifest.cursor.model_position
            )
            if (
                is_current
                and has_all_models
                and not draft.written_names
                and not await self._has_maintenance(draft.manifest)
            ):
                self._idle_key = () if self._needs_listing else work_key
                return False
            await draft.delete_unlisted_objects()
            # First, since the clients of an earlier page can require a payload that has expired by now.
            await self._run_maintenance(draft)
            return await self._has_maintenance(await self._commit_changes(draft))
        except ArchiveContentError as error:
            _logger.error("backup_damaged", federation=self._id.federation, cause=str(error))
            self._draft = None  # The next draft starts anew, and its manifest replaces all objects.
            return True

    def _get_work_key(self) -> tuple[object, ...]:
        """It changes with everything that can cause work."""
        state = self._context.state
        if not (federation := state.federations.get(self._id.federation)):
            return ()
        lifecycle = federation.lifecycle
        return (
            get_change_key(state, federation),
            lifecycle.chain and lifecycle.chain.backup,
            lifecycle.pending_backfill is None,
            self._node.archive.model_positions.get(federation.name),
            state.cluster.clock_s // get_expiry_interval_s(federation.settings),
        )

    async def _load_draft(self) -> Draft:
        progress = self._get_federation()[1].backup
        if (name := progress.manifest_name if progress else "") != self._confirmed_name:
            self._draft, self._confirmed_name, self._confirmed_object_names = None, None, set()
            try:
                manifest = await self._directory.read_manifest(name) if name else None
            except ArchiveContentError:
                self._confirmed_name = name
                raise
            self._confirmed_name, self._needs_listing = name, True
            if manifest:
                self._continue_manifest(name, manifest)
        if not self._draft:
            await (draft := self._create_draft()).start_backup()
            self._draft, self._confirmed_object_names = draft, set()
        elif self._needs_listing and self._confirmed_object_names:
            await self._compare_listing()
        return self._draft

    def _create_draft(self) -> Draft:
        number = get_object_number(self._confirmed_name or "") + 1
        return Draft(self._node, self._id.federation, self._directory, number, self._slots)

    def _continue_manifest(self, name: str, manifest: Manifest) -> None:
        self._confirmed_name, self._confirmed_object_names = name, manifest.list_object_names()
        inherited_number = manifest.predecessor.last_number if manifest.predecessor else 0
        self._needs_listing |= inherited_number != self._inherited_number
        self._draft, self._inherited_number = self._create_draft(), inherited_number
        self._draft.manifest = manifest

    async def _compare_listing(self) -> None:
        """Delete what killed writers have left. An object with a later number may be a running writer's."""
        names, number = await self._directory.list_names(), get_object_number(self._confirmed_name or "")
        if missing_names := self._confirmed_object_names - names:
            raise MissingObjectError(f"the object {min(missing_names)} is missing")
        unlisted_names = names - self._confirmed_object_names
        await self._directory.delete_objects(
            each for each in unlisted_names if self._inherited_number < get_object_number(each) <= number
        )
        await self._directory.remove_partial_objects()
        self._needs_listing = any(get_object_number(each) > number for each in unlisted_names)

    async def _has_maintenance(self, manifest: Manifest) -> bool:
        return bool(
            manifest.client_erasure_count != manifest.erasure_count
            or (manifest.backfill_cursor and not self._get_federation()[0].lifecycle.pending_backfill)
            or await list_rewrites(manifest, self._create_policy(manifest))
        )

    async def _run_maintenance(self, draft: Draft) -> None:
        manifest, federation = draft.manifest, self._get_federation()[0]
        deadline = time.monotonic() + get_backup_interval_s(self._context.config) / 2
        await draft.compact_segments(self._create_policy(manifest), deadline)
        while manifest.backfill_cursor and not federation.lifecycle.pending_backfill:
            await draft.copy_backfill_page(manifest.backfill_cursor)
            if time.monotonic() > deadline:
                break
        client_count, object_count = (
            len(federation.clients),
            len(manifest.client_names) - _MIN_CLIENT_OBJECT_COUNT,
        )
        if manifest.client_erasure_count != manifest.erasure_count or (
            object_count > 0
            and (
                manifest.client_row_count > _MAX_ROWS_PER_CLIENT * client_count
                or object_count * _CLIENTS_PER_OBJECT > client_count
            )
        ):
            draft.restart_clients()
            self._needs_listing = True

    async def _commit_changes(self, draft: Draft) -> Manifest:
        context, name, manifest, client_rows = self._context, self._id.federation, draft.manifest, None
        while client_rows is None:
            change_key, time_s = get_change_key(context.state, self._get_federation()[0]), time.time()
            upload_horizon = self._get_federation()[0].retention.upload_horizon
            client_rows = await draft.copy_page()
        cluster, federation = context.state.cluster, self._get_federation()[0]
        manifest.history_id = get_history_id(context.config.cluster_id, context.state, federation)
        manifest.upload_ages = ages.list_upload_ages(cluster, federation)
        manifest.model_ages = ages.list_model_ages(cluster, federation)
        manifest.upload_horizon, manifest.history_horizon = (
            upload_horizon,
            federation.retention.history_horizon,
        )
        # A former owner cannot archive an erasure or a shorter retention, so it deletes nothing by them.
        if await self._node.archive.wait_until_archived(name, COMPLETION_TIMEOUT_S) != "archived":
            raise UnavailableError(f"a change of federation {name!r} is not archived yet")
        manifest_name = await draft.write_value("manifest", ClientPage(client_rows, manifest))
        progress = BackupProgress(
            manifest_name,
            time_s,
            change_key,
            manifest.backfill_cursor is None,
            manifest.cursor.upload_id,
            manifest.cursor.model_position,
            manifest.started_at_s,
        )
        record = ManifestRecord(
            name, self._id.origin_id, self._id.claim_index, self._confirmed_name or "", progress
        )
        earlier_names = self._confirmed_object_names | draft.written_names
        self._needs_listing |= not self._confirmed_object_names
        self._draft = self._confirmed_name = None  # The outcome can be unknown.
        if (await context.ledger.commit(record)).verdict not in (Verdict.APPLIED, Verdict.DUPLICATE):
            raise UnavailableError(f"another node has extended the backup of federation {name!r}")
        manifest.client_names.append(manifest_name)
        self._continue_manifest(manifest_name, manifest)
        needs_listing, self._needs_listing = self._needs_listing, True
        if needs_listing:
            await self._compare_listing()
        else:
            await self._directory.delete_objects(earlier_names - self._confirmed_object_names)
            self._needs_listing = False
        return manifest

    def _create_policy(self, manifest: Manifest) -> CompactionPolicy:
        cluster, federation = self._context.state.cluster, self._get_federation()[0]
        return CompactionPolicy(
            federation.settings,
            federation.retention,
            ages.list_upload_ages(cluster, federation),
            cluster.clock_s,
            manifest.erasures,
            manifest.erasure_count,
        )

    def _get_federation(self) -> tuple[Federation, Chain]:
        federation = self._context.state.federations.get(self._id.federation)
        chain = get_backup_chain(self._context.state, federation) if federation else None
        if not (federation and chain and (chain.origin_id, chain.first_index) == self._id[1:]):
            raise UnavailableError(f"this cluster no longer owns federation {self._id.federation!r}")
        return federation, chain
