"""Finds out whether another cluster's backup has uploads that a suspended copy lacks."""

from fedkin.ledger import lookups
from fedkin.ledger.sequences import contains_sequence
from fedkin.ledger.state import Federation
from fedkin.object_store import ObjectStore
from fedkin.protocol.messages import Receipt
from fedkin.protocol.transfer import get_cluster_id
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.backup.directory import BackupDirectory, MissingObjectError, list_backups
from fedkin.server.state.context import NodeContext


async def find_later_upload(
    context: NodeContext, store: ObjectStore, federation: Federation, origin_id: str
) -> Receipt | None:
    """Return the last upload of the latest backup, if another cluster wrote that and `federation` lacks it.

    A copy with that receipt descends from the backup, and so has all its uploads.
    """
    for backup_id in reversed(await list_backups(store)):
        if backup_id[:2] != (federation.name, origin_id):
            continue
        try:
            manifest = await BackupDirectory(store, backup_id).find_latest_manifest()
        except MissingObjectError:
            raise
        except ArchiveContentError:  # No restore can read this backup either.
            continue
        if not manifest:
            continue
        if not manifest.last_upload or get_cluster_id(manifest.history_id) == context.config.cluster_id:
            return None
        _, receipt = manifest.last_upload
        client = federation.clients.get(receipt.client_id)
        if not (client and contains_sequence(client.used_sequences, receipt.sequence)):
            return receipt
        upload = await lookups.find_upload(context.replica, federation.name, client, receipt.sequence)
        return receipt if upload and upload.get_receipt() != receipt else None
    return None
