"""Deletes the backups that a later one has replaced, and those of deleted federations."""

import asyncio

import structlog

from fedkin.ledger.state import Federation
from fedkin.object_store import ObjectStore
from fedkin.protocol.archive import BackupProgress
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.transfer import get_cluster_id
from fedkin.server.archive.objects import ArchiveObjects
from fedkin.server.backup.directory import BackupDirectory, list_backups
from fedkin.server.backup.formats import BackupId
from fedkin.server.backup.kept_backups import erase_clients
from fedkin.server.backup.row_comparison import RowComparison
from fedkin.server.node import Node

MAX_KEPT_TIME_S = 7 * 86_400
"""For a replaced backup with rows that its federation lacks, as after the restore of an older file."""

_logger = structlog.get_logger()


class ObsoleteBackups:
    def __init__(self, node: Node, store: ObjectStore, slots: asyncio.Semaphore) -> None:
        self._node = node
        self._context = node.context
        self._store = store
        self._slots = slots
        self._comparisons: dict[BackupId, RowComparison] = {}
        self._kept_backups: dict[BackupId, tuple[object, int | None]] = {}
        """The state for which each was judged, and the claim index of its predecessor."""

    async def delete_backups(self) -> None:
        """Raise one of the errors only after all backups have had their turn."""
        errors, predecessor_ids = list[Exception](), set[BackupId]()
        for backup_id in reversed(await list_backups(self._store)):
            directory = BackupDirectory(self._store, backup_id)
            try:
                if successor := self._find_successor(backup_id):
                    await self._judge_backup(directory, *successor, is_needed=backup_id in predecessor_ids)
                elif await self._is_ended(backup_id):
                    await self._delete_backup(directory, await directory.list_names())
            except Exception as error:
                errors.append(error)
                predecessor_ids.update(
                    backup_id._replace(claim_index=each) for each in await directory.list_claim_indexes()
                )
            if (claim_index := self._kept_backups.get(backup_id, (None, None))[1]) is not None:
                predecessor_ids.add(backup_id._replace(claim_index=claim_index))
        if errors:
            raise errors[0]

    def _find_successor(self, backup_id: BackupId) -> tuple[Federation, int, BackupProgress] | None:
        """Return this cluster's complete backup of a later claim, with its index."""
        federation = self._context.state.federations.get(backup_id.federation)
        chain = federation.lifecycle.chain if federation else None
        if not (
            federation and chain and chain.backup and chain.backup.is_complete and chain.backup.is_verified
        ):
            return None
        is_later = backup_id.origin_id == chain.origin_id and backup_id.claim_index < chain.first_index
        return (federation, chain.first_index, chain.backup) if is_later else None

    async def _judge_backup(
        self,
        directory: BackupDirectory,
        federation: Federation,
        claim_index: int,
        progress: BackupProgress,
        *,
        is_needed: bool,
    ) -> None:
        """Delete it, or keep it without the erased rows. `is_needed` is for the predecessor of a kept one."""
        cluster, backup_id, settings = self._context.state.cluster, directory.backup_id, federation.settings
        kept_time_s = min(max(settings.upload_retention_s, settings.history_retention_s), MAX_KEPT_TIME_S)
        if cluster.clock_s - progress.started_at_s > kept_time_s:
            await self._delete_backup(directory, await directory.list_names())
            return
        key = federation.federation_id, claim_index, cluster.erasure_count, is_needed
        if self._kept_backups.get(backup_id, (None,))[0] == key:
            return
        if not (manifest := await directory.select_manifest(names := await directory.list_names())):
            if names != await directory.list_names():
                raise UnavailableError(f"two listings of the backup {backup_id.format_name()} differ")
            await self._delete_backup(directory, names)
            return
        if not ((comparison := self._comparisons.get(backup_id)) and comparison.federation is federation):
            comparison = self._comparisons[backup_id] = RowComparison(self._context, federation, directory)
        is_latest = not manifest.list_later_manifests(names)
        own_directory = directory.open_sibling(claim_index)
        if is_latest and not is_needed and await comparison.has_all_rows(manifest, own_directory, progress):
            # Its writer may have found damage meanwhile.
            if (successor := self._find_successor(backup_id)) and successor[0] is federation:
                await self._delete_backup(directory, names)
            return
        del self._comparisons[backup_id]
        if backup_id not in self._kept_backups:
            _logger.warning("backup_kept", federation=backup_id.federation, claim_index=backup_id.claim_index)
        predecessor_index = manifest.predecessor.claim_index if manifest.predecessor else None
        self._kept_backups[backup_id] = None, predecessor_index
        if any(each.erased_time_ms for each in federation.clients_by_index):
            await erase_clients(self._node, federation, directory, manifest, self._slots)
        self._kept_backups[backup_id] = key, predecessor_index

    async def _delete_backup(self, directory: BackupDirectory, names: set[str]) -> None:
        await directory.delete_backup(names)
        self._kept_backups.pop(backup_id := directory.backup_id, None)
        self._comparisons.pop(backup_id, None)
        _logger.info("backup_deleted", federation=backup_id.federation, claim_index=backup_id.claim_index)

    async def _is_ended(self, backup_id: BackupId) -> bool:
        """Whether this cluster was the last owner in this archive, and has deleted its copy."""
        state, (name, origin_id, claim_index) = self._context.state, backup_id
        if federation := state.federations.get(name):  # An unrelated one can have the name by now.
            chain = federation.lifecycle.chain
            if (chain.origin_id if chain else federation.lifecycle.origin_id) in ("", origin_id):
                return False
        elif name not in state.cluster.deleted_federations:
            return False
        head = (await ArchiveObjects(self._store).read_chain(name, origin_id, is_head_only=True)).head
        if not head or head.phase not in ("deleted", "moved") or claim_index > head.index:
            return False
        # A start from copies of the disks changes the writer.
        is_own_deletion = (
            head.phase == "deleted" and get_cluster_id(head.history_id) == self._context.config.cluster_id
        )
        return is_own_deletion or head.writer_id == state.cluster.archive.writer_id
