"""Deletes the backups that no erasure would reach any more."""

import structlog

from fedkin.ledger.state import LedgerState
from fedkin.object_store import ObjectStore
from fedkin.server.archive.objects import ArchiveObjects
from fedkin.server.backup.directory import BackupDirectory, list_backups
from fedkin.server.backup.formats import BackupId
from fedkin.server.state.context import NodeContext

_logger = structlog.get_logger()


async def delete_obsolete_backups(context: NodeContext, store: ObjectStore) -> None:
    for backup_id in await list_backups(store):
        if _is_superseded(context.state, backup_id) or await _is_ended(context.state, store, backup_id):
            await BackupDirectory(store, backup_id).delete_backup()
            _logger.info("backup_deleted", federation=backup_id.federation, claim_index=backup_id.claim_index)


def _is_superseded(state: LedgerState, backup_id: BackupId) -> bool:
    """Whether it is an earlier owner's, and this cluster's own backup is complete."""
    federation = state.federations.get(backup_id.federation)
    chain = federation.lifecycle.chain if federation else None
    if not (chain and chain.backup and chain.backup.is_complete):
        return False
    return backup_id.origin_id == chain.origin_id and backup_id.claim_index < chain.first_index


async def _is_ended(state: LedgerState, store: ObjectStore, backup_id: BackupId) -> bool:
    """Whether this cluster was the last owner in this archive, and has deleted its copy."""
    name, origin_id, claim_index = backup_id
    if name in state.federations or name not in state.cluster.deleted_federations:
        return False
    head = (await ArchiveObjects(store).read_chain(name, origin_id, is_head_only=True)).head
    is_own = head and head.writer_id == state.cluster.archive.writer_id
    return bool(head and is_own and head.phase in ("deleted", "moved") and claim_index <= head.index)
