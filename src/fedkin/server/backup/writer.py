"""Extends one federation's backup. The ledger confirms each manifest, so any node can take the work over."""

import asyncio
import dataclasses
import time
from collections import Counter
from contextlib import suppress

import numpy as np
import structlog
from msgspec.structs import replace

from fedkin.ledger.archive_state import Chain
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import ManifestRecord
from fedkin.ledger.rules import ages
from fedkin.ledger.rules.retention import get_expiry_interval_s
from fedkin.ledger.state import Federation
from fedkin.object_store import ObjectStore, ObjectStoreError
from fedkin.protocol.archive import VERIFIED_NONCE_PREFIX, BackupProgress
from fedkin.protocol.errors import UnavailableError
from fedkin.server.archive.backup_lag import get_backup_chain, get_backup_interval_s, get_change_key
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.backup.client_rows import read_client_rows
from fedkin.server.backup.compaction import CompactionPolicy
from fedkin.server.backup.directory import BackupDirectory, MissingObjectError, UnreadableObjectError
from fedkin.server.backup.draft import Draft, list_rewrites
from fedkin.server.backup.formats import BackupId, ClientPage, Manifest, get_object_number
from fedkin.server.backup.scrub import is_scrub_due, scrub_objects
from fedkin.server.node import Node
from fedkin.server.state.phases import get_history_id
from fedkin.server.timeouts import COMPLETION_TIMEOUT_S

_MAX_ROWS_PER_CLIENT = 4
_MIN_CLIENT_OBJECT_COUNT = 32
_CLIENTS_PER_OBJECT = 16
"""With the two numbers above, it bounds the superseded client rows and their objects."""
_MAX_READ_FAILURE_COUNT = 3
"""An object counts as damaged after this many steps that read the archive's identity, but not the object."""

_logger = structlog.get_logger()


class _OvertakenError(Exception):
    """Another node has extended the backup."""


class BackupWriter:
    """Each step starts from the manifest that the ledger has confirmed. A failed step leaves no draft."""

    def __init__(self, node: Node, store: ObjectStore, backup_id: BackupId, slots: asyncio.Semaphore) -> None:
        self._node = node
        self._context = node.context
        self._id = backup_id
        self._store = store
        self._directory = BackupDirectory(store, backup_id)
        self._slots = slots
        self._interval_s = get_backup_interval_s(node.config)
        self._cached_manifest: Manifest | None = None
        """Set only after a step that has ended without an error."""
        self._abandoned_names: set[str] = set()
        """What failed steps have written for manifests that were never sent to the ledger."""
        self._read_failure_counts = Counter[str]()
        """By object key, since the last maintenance without such a failure."""
        self._needs_listing = True
        self._idle_key: tuple[object, ...] = ()

    def is_idle(self) -> bool:
        """Return True if `extend_backup` would find nothing to do. It costs far less."""
        return bool(self._idle_key) and self._idle_key == self._get_work_key()

    async def extend_backup(self) -> bool:
        """Write a manifest if there is anything to do. Return whether work remains. Raises `FedkinError`."""
        self._idle_key, work_key, progress = (), self._get_work_key(), self._get_federation()[1].backup
        manifest, self._cached_manifest = self._cached_manifest, None
        name = progress.manifest_name if progress and not progress.is_damaged else ""
        is_continued = manifest is not None and manifest.client_names[-1] == name
        number = get_object_number(progress.manifest_name if progress else "") + 1
        # The rewrite of a damaged backup must not wait for an unreadable manifest of its predecessor.
        directory = BackupDirectory(self._store, self._id, omits_unreadable=bool(progress and not name))
        draft = Draft(self._node, self._id.federation, directory, number, self._slots)
        try:
            if not is_continued:
                await self._check_identity()
                await self._delete_abandoned_objects()
                self._needs_listing = True
                manifest = await self._directory.read_manifest(name) if name else None
            if progress and manifest and not await self._has_work(manifest, progress):
                if self._needs_listing:
                    await self._delete_unlisted_objects(manifest, await self._verify_objects(manifest))
                self._cached_manifest, self._idle_key = manifest, () if self._needs_listing else work_key
                return False
            if is_continued:
                await self._check_identity()
            if progress and manifest:
                draft.manifest = manifest
                if await self._copy_backlog(draft, frees_space_first=not is_continued):
                    await self._commit_manifest(draft, [], progress, progress)
                    return True
            else:
                await draft.start_backup()
            # First, since the clients of an earlier page can require a payload that has expired by now.
            await self._run_maintenance(draft, needs_all_clients=not (progress and progress.is_verified))
            await self._commit_changes(draft, progress)
            return await self._has_maintenance(draft.manifest)
        except Exception as error:
            self._abandoned_names |= draft.written_names
            with suppress(ObjectStoreError):
                await self._delete_abandoned_objects()
            if isinstance(error, _OvertakenError):
                await self._delete_rejected_objects()
                return False
            if isinstance(error, UnreadableObjectError) and self._count_read_failure(error):
                return await self._report_damage(progress, error)
            if not isinstance(error, ArchiveContentError):
                raise
            return await self._report_damage(progress, error)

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

    async def _has_work(self, manifest: Manifest, progress: BackupProgress) -> bool:
        state, federation = self._context.state, self._get_federation()[0]
        return (
            progress.change_key != get_change_key(state, federation)
            or not progress.is_verified
            or self._node.archive.model_positions.get(federation.name, 0) > manifest.cursor.model_position
            # A restart forgets `model_positions`.
            or federation.table.columns["changed_round_id"].max(initial=-1) >= manifest.cursor.min_round_id
            or is_scrub_due(manifest, state.cluster.clock_s)
            or await self._has_maintenance(manifest)
        )

    def _count_read_failure(self, error: UnreadableObjectError) -> bool:
        """Return whether the object now counts as damaged."""
        self._read_failure_counts[error.key] += 1
        return self._read_failure_counts[error.key] >= _MAX_READ_FAILURE_COUNT

    async def _report_damage(self, progress: BackupProgress | None, error: Exception) -> bool:
        """Make the status show the damage, and the next step start a backup that replaces all objects."""
        await self._context.ledger.wait_until_current()
        if progress != self._get_federation()[1].backup:  # Another node has replaced the object.
            return False
        if not progress or progress.is_damaged:
            raise error
        with suppress(_OvertakenError):
            await self._confirm_progress(progress, replace(progress, change_key=(), is_complete=False))
            _logger.error("backup_damaged", federation=self._id.federation, cause=str(error))
        return True

    async def _check_identity(self) -> None:
        await self._directory.check_identity(self._context.state.cluster.archive.archive_id)

    async def _verify_objects(self, manifest: Manifest) -> set[str]:
        """Raise unless the cluster's archive has every object of `manifest`. Return the listing."""
        await self._check_identity()
        names = await self._directory.list_names()
        await self._directory.check_objects(sorted(manifest.list_object_names() - names))
        return names

    async def _delete_abandoned_objects(self) -> None:
        await self._directory.delete_objects(self._abandoned_names)
        self._abandoned_names = set()

    async def _delete_rejected_objects(self) -> None:
        """The other node may have listed the directory before they arrived, and they escape its erasures."""
        if (progress := self._get_federation()[1].backup) and not progress.is_damaged:
            with suppress(MissingObjectError):
                confirmed = await self._directory.read_manifest(progress.manifest_name)
                await self._delete_unlisted_objects(confirmed, await self._directory.list_names())

    async def _delete_unlisted_objects(self, confirmed: Manifest, names: set[str]) -> None:
        await self._directory.delete_unlisted_objects(confirmed, names)
        if self._needs_listing:
            await self._directory.remove_partial_objects()
        number = confirmed.get_number()
        self._needs_listing = any(get_object_number(each) > number for each in names)

    async def _copy_backlog(self, draft: Draft, *, frees_space_first: bool) -> bool:
        """Return True if the draft is to be committed as it is, without the clients of the new uploads."""
        manifest, deadline = draft.manifest, time.monotonic() + self._interval_s
        if frees_space_first and await self._free_expired_payloads(draft):  # The archive may be full.
            return True
        while await draft.copy_backlog_part():
            if time.monotonic() > deadline and manifest.backlog_segments:
                await self._free_expired_payloads(draft)
                return True
        draft.end_backlog()
        return False

    async def _free_expired_payloads(self, draft: Draft) -> bool:
        """Keep those that the draft's present client rows require. Return whether an object was replaced."""
        manifest, policy = draft.manifest, self._create_policy(draft.manifest)
        if not await list_rewrites(manifest, policy := dataclasses.replace(policy, merges_segments=False)):
            return False
        clients, names = await read_client_rows(self._directory, manifest), manifest.list_object_names()
        if clients.damage:
            return False
        pinned_ids = np.union1d(
            np.frombuffer(policy.retention.pinned_upload_ids, np.int64), clients.pinned_ids
        )
        retention = replace(policy.retention, pinned_upload_ids=pinned_ids.tobytes())
        deadline = time.monotonic() + self._interval_s / 2
        await draft.compact_segments(dataclasses.replace(policy, retention=retention), deadline)
        return manifest.list_object_names() != names

    async def _has_maintenance(self, manifest: Manifest) -> bool:
        return bool(
            manifest.client_erasure_count != manifest.erasure_count
            or (manifest.backfill_cursor and not self._get_federation()[0].lifecycle.pending_backfill)
            or await list_rewrites(manifest, self._create_policy(manifest))
        )

    async def _advance_scrub(self, manifest: Manifest) -> bool:
        """Return False if a read has failed. The step continues, and the next one repeats that read."""
        if is_scrub_due(manifest, clock_s := self._context.state.cluster.clock_s):
            try:
                async with self._slots:
                    await scrub_objects(
                        self._directory, manifest, clock_s, time.monotonic() + self._interval_s / 4
                    )
            except UnreadableObjectError as error:
                if self._count_read_failure(error):
                    raise
                _logger.warning("backup_scrub_delayed", federation=self._id.federation, cause=str(error))
                return False
        return True

    async def _run_maintenance(self, draft: Draft, *, needs_all_clients: bool) -> None:
        manifest, federation = draft.manifest, self._get_federation()[0]
        has_scrub_succeeded = await self._advance_scrub(manifest)
        deadline = time.monotonic() + self._interval_s / 2
        await draft.compact_segments(self._create_policy(manifest), deadline)
        if has_scrub_succeeded:
            self._read_failure_counts.clear()
        while manifest.backfill_cursor and not federation.lifecycle.pending_backfill:
            await draft.copy_backfill_page(manifest.backfill_cursor)
            if time.monotonic() > deadline:
                break
        client_count, object_count = (
            len(federation.clients),
            len(manifest.client_names) - _MIN_CLIENT_OBJECT_COUNT,
        )
        if (
            needs_all_clients
            or manifest.client_erasure_count != manifest.erasure_count
            or (
                object_count > 0
                and (
                    manifest.client_row_count > _MAX_ROWS_PER_CLIENT * client_count
                    or object_count * _CLIENTS_PER_OBJECT > client_count
                )
            )
        ):
            draft.restart_clients()

    async def _commit_changes(self, draft: Draft, previous: BackupProgress | None) -> None:
        context, manifest, client_rows = self._context, draft.manifest, None
        while client_rows is None:
            change_key, time_s = get_change_key(context.state, self._get_federation()[0]), time.time()
            upload_horizon = self._get_federation()[0].retention.upload_horizon
            client_rows = await draft.copy_page()
            if self._get_federation()[1].backup != previous:
                raise _OvertakenError
        cluster, federation = context.state.cluster, self._get_federation()[0]
        manifest.history_id = get_history_id(context.config.cluster_id, context.state, federation)
        manifest.upload_ages = ages.list_upload_ages(cluster, federation)
        manifest.model_ages = ages.list_model_ages(cluster, federation)
        manifest.upload_horizon, manifest.history_horizon = (
            upload_horizon,
            federation.retention.history_horizon,
        )
        progress = BackupProgress(
            "",
            time_s,
            change_key,
            manifest.backfill_cursor is None,
            manifest.cursor.upload_id,
            manifest.cursor.model_position,
            manifest.started_at_s,
            manifest.checked_at_s if cluster.level >= 2 else 0.0,
        )
        await self._commit_manifest(draft, client_rows, previous, progress)

    async def _commit_manifest(
        self,
        draft: Draft,
        client_rows: list[bytes],
        previous: BackupProgress | None,
        progress: BackupProgress,
    ) -> None:
        name, manifest = self._id.federation, draft.manifest
        # A former owner cannot archive an erasure or a shorter retention, so it deletes nothing by them.
        if await self._node.archive.wait_until_archived(name, COMPLETION_TIMEOUT_S) != "archived":
            raise UnavailableError(f"a change of federation {name!r} is not archived yet")
        nonce_prefix = VERIFIED_NONCE_PREFIX if progress is not previous or progress.is_verified else ""
        manifest_name = await draft.write_value("manifest", ClientPage(client_rows, manifest), nonce_prefix)
        manifest.client_names.append(manifest_name)
        try:
            names = await self._verify_objects(manifest)
        except MissingObjectError:  # An object of this draft needs only another attempt.
            await self._directory.check_objects(
                sorted(
                    manifest.list_object_names() - draft.written_names - await self._directory.list_names()
                )
            )
            raise ObjectStoreError(f"the archive has lost a new object of federation {name!r}") from None
        draft.written_names.clear()  # The outcome can be unknown, so only a later listing may delete them.
        await self._confirm_progress(previous, replace(progress, manifest_name=manifest_name))
        await self._delete_unlisted_objects(manifest, names)
        self._cached_manifest = manifest

    async def _confirm_progress(self, previous: BackupProgress | None, progress: BackupProgress) -> None:
        record = ManifestRecord(*self._id, previous.manifest_name if previous else "", progress)
        if (await self._context.ledger.commit(record)).verdict not in (Verdict.APPLIED, Verdict.DUPLICATE):
            raise _OvertakenError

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
