"""Deletes the backups that a later one has replaced, and those of deleted federations."""

import asyncio
from contextlib import suppress
from typing import NamedTuple

import structlog

from fedkin.ledger.state import Federation, LedgerState
from fedkin.object_store import ObjectStore, ObjectStoreError
from fedkin.protocol.archive import BackupProgress
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.messages import KeptBackup
from fedkin.protocol.transfer import get_cluster_id
from fedkin.server.archive.objects import ArchiveContentError, ArchiveObjects
from fedkin.server.backup.directory import (
    BackupDirectory,
    MissingObjectError,
    UnreadableObjectError,
    list_backups,
)
from fedkin.server.backup.formats import ROOT_PREFIX, BackupId, Manifest
from fedkin.server.backup.kept_backups import erase_clients
from fedkin.server.backup.row_comparison import RowComparison
from fedkin.server.node import Node

_logger = structlog.get_logger()


class _Successor(NamedTuple):
    """This cluster's complete backup of a later claim."""

    federation: Federation
    claim_index: int
    progress: BackupProgress
    remaining_s: float
    """Until the longer retention has passed for all rows of the earlier backups."""


def _find_successor(state: LedgerState, backup_id: BackupId) -> _Successor | None:
    federation = state.federations.get(backup_id.federation)
    chain = federation.lifecycle.chain if federation else None
    if not (federation and chain and chain.backup and chain.backup.is_complete and chain.backup.is_verified):
        return None
    if backup_id.origin_id != chain.origin_id or backup_id.claim_index >= chain.first_index:
        return None
    retention_s = max(federation.settings.upload_retention_s, federation.settings.history_retention_s)
    remaining_s = chain.backup.started_at_s + retention_s - state.cluster.clock_s
    return _Successor(federation, chain.first_index, chain.backup, remaining_s)


async def follow_kept_backups(node: Node, store: ObjectStore, interval_s: float) -> None:
    """Keep this node's status current, whichever node runs the deletions."""
    while True:
        with suppress(ObjectStoreError):  # The status names an outage of the archive already.
            node.archive.kept_backups = [
                KeptBackup(each.federation, f"{ROOT_PREFIX}/{each.format_name()}", successor.remaining_s)
                for each in await list_backups(store)
                if (successor := _find_successor(node.context.state, each))
            ]
        await asyncio.sleep(interval_s)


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
                if successor := _find_successor(self._context.state, backup_id):
                    await self._judge_backup(directory, successor, is_needed=backup_id in predecessor_ids)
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

    async def _judge_backup(
        self, directory: BackupDirectory, successor: _Successor, *, is_needed: bool
    ) -> None:
        """Delete it, or keep it without the erased rows. `is_needed` is for the predecessor of a kept one."""
        federation, backup_id = successor.federation, directory.backup_id
        if successor.remaining_s < 0:
            await self._delete_backup(directory, await directory.list_names())
            return
        erasure_count, names = self._context.state.cluster.erasure_count, await directory.list_names()
        # A former owner's last objects can arrive after an erasure.
        key = (
            federation.federation_id,
            successor.claim_index,
            erasure_count,
            is_needed,
            hash(frozenset(names)),
        )
        if self._kept_backups.get(backup_id, (None,))[0] == key:
            return
        has_erasures = any(each.erased_time_ms for each in federation.clients_by_index)
        try:
            manifest = await directory.select_manifest(names)
        except ArchiveContentError as error:  # If all manifests are damaged, no restore can read it.
            if isinstance(error, MissingObjectError) or not has_erasures:
                raise
            manifest = None
        if not manifest:
            if names != await directory.list_names():
                raise UnavailableError(f"two listings of the backup {backup_id.format_name()} differ")
            await self._delete_backup(directory, names)
            return
        read_error = None
        try:
            is_latest = not manifest.list_later_manifests(names)
            if is_latest and not is_needed and await self._has_all_rows(successor, directory, manifest):
                # Its writer may have found damage meanwhile.
                if (
                    later := _find_successor(self._context.state, backup_id)
                ) and later.federation is federation:
                    await self._delete_backup(directory, names)
                return
        except UnreadableObjectError as error:  # It must not delay an erasure in the other objects.
            read_error = error
        if backup_id not in self._kept_backups:
            _logger.warning("backup_kept", federation=backup_id.federation, claim_index=backup_id.claim_index)
        predecessor_index = manifest.predecessor.claim_index if manifest.predecessor else None
        self._kept_backups[backup_id] = None, predecessor_index
        if has_erasures:
            await erase_clients(self._node, federation, directory, manifest, names, self._slots)
        if read_error:
            raise read_error
        self._comparisons.pop(backup_id, None)
        self._kept_backups[backup_id] = key, predecessor_index

    async def _has_all_rows(
        self, successor: _Successor, directory: BackupDirectory, manifest: Manifest
    ) -> bool:
        federation, backup_id = successor.federation, directory.backup_id
        if not ((comparison := self._comparisons.get(backup_id)) and comparison.federation is federation):
            comparison = self._comparisons[backup_id] = RowComparison(self._context, federation, directory)
        own_directory = directory.open_sibling(successor.claim_index)
        return await comparison.has_all_rows(manifest, own_directory, successor.progress)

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
