"""Deletes the backups that are replaced by a later one, or that no erasure would reach any more."""

import asyncio

import structlog

from fedkin.ledger.history.piece import DamagedPieceError
from fedkin.ledger.state import Federation
from fedkin.object_store import ObjectStore
from fedkin.server.archive.objects import ArchiveContentError, ArchiveObjects
from fedkin.server.backup.directory import BackupDirectory, MissingObjectError, list_backups
from fedkin.server.backup.formats import BackupId, Manifest
from fedkin.server.state.context import NodeContext

MAX_KEPT_TIME_S = 7 * 86_400
"""For a replaced backup with uploads that its federation lacks, as after the restore of an older file."""

_logger = structlog.get_logger()


class ObsoleteBackups:
    def __init__(self, context: NodeContext, store: ObjectStore) -> None:
        self._context = context
        self._store = store
        self._kept_backups: dict[BackupId, tuple[int, int]] = {}
        """The federation id and the cluster's `erasure_count` for which each was judged."""

    async def delete_backups(self) -> None:
        """Raise one of the errors only after all backups have had their turn."""
        errors = []
        for backup_id in await list_backups(self._store):
            try:
                is_obsolete = await self._is_replaced(backup_id) or await self._is_ended(backup_id)
            except (ArchiveContentError, DamagedPieceError) as error:
                errors.append(error)
                continue
            if is_obsolete:
                await BackupDirectory(self._store, backup_id).delete_backup()
                self._kept_backups.pop(backup_id, None)
                _logger.info(
                    "backup_deleted", federation=backup_id.federation, claim_index=backup_id.claim_index
                )
        if errors:
            raise errors[0]

    async def _is_replaced(self, backup_id: BackupId) -> bool:
        """Whether it is of an earlier claim, this cluster's own backup is complete, and nothing keeps it."""
        cluster, federation = (
            self._context.state.cluster,
            self._context.state.federations.get(backup_id.federation),
        )
        chain = federation.lifecycle.chain if federation else None
        if not (federation and chain and chain.backup and chain.backup.is_complete):
            return False
        if backup_id.origin_id != chain.origin_id or backup_id.claim_index >= chain.first_index:
            return False
        retention_s = max(federation.settings.upload_retention_s, federation.settings.history_retention_s)
        if cluster.clock_s - chain.backup.started_at_s > min(retention_s, MAX_KEPT_TIME_S):
            return True
        if self._kept_backups.get(backup_id) == (key := (federation.federation_id, cluster.erasure_count)):
            return False
        try:
            manifest = await BackupDirectory(self._store, backup_id).find_latest_manifest()
        except MissingObjectError:
            raise
        except ArchiveContentError:  # No restore can read it.
            return True
        if (
            not manifest
            or _lacks_erasure(federation, manifest)
            or await self._has_all_uploads(federation, manifest)
        ):
            return True
        if backup_id not in self._kept_backups:
            _logger.warning("backup_kept", federation=backup_id.federation, claim_index=backup_id.claim_index)
        self._kept_backups[backup_id] = key
        return False

    async def _has_all_uploads(self, federation: Federation, manifest: Manifest) -> bool:
        if (
            backfill := federation.lifecycle.backfill
        ) and backfill.last_source_position < backfill.base.position:
            return False  # It was abandoned.
        if not manifest.last_upload:
            return True
        replica, (_, receipt) = self._context.replica, manifest.last_upload
        await replica.sync_history()
        upload = await asyncio.to_thread(
            replica.database.history.find_upload, federation.name, receipt.client_id, receipt.sequence
        )
        return upload is not None and upload.get_receipt() == receipt

    async def _is_ended(self, backup_id: BackupId) -> bool:
        """Whether this cluster was the last owner in this archive, and has deleted its copy."""
        state, (name, origin_id, claim_index) = self._context.state, backup_id
        if name in state.federations or name not in state.cluster.deleted_federations:
            return False
        head = (await ArchiveObjects(self._store).read_chain(name, origin_id, is_head_only=True)).head
        is_own = head and head.writer_id == state.cluster.archive.writer_id
        return bool(head and is_own and head.phase in ("deleted", "moved") and claim_index <= head.index)


def _lacks_erasure(federation: Federation, manifest: Manifest) -> bool:
    counts = {manifest.client_erasure_count, *(each.erasure_count for each in manifest.list_segments())}
    time_ms = manifest.summary.credential_time_ms if manifest.summary else 0
    return counts != {manifest.erasure_count} or any(
        client.erased_time_ms > time_ms for client in federation.clients_by_index
    )
