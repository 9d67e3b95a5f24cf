"""Compares a federation's latest continuous backup with a suspended copy, and with the chain."""

import asyncio
from collections.abc import Mapping, Sequence
from contextlib import suppress

import numpy as np
from msgspec.structs import replace

from fedkin.ledger import lookups
from fedkin.ledger.rules.imports import CLIENT_DECODER
from fedkin.ledger.sequences import contains_sequence
from fedkin.ledger.state import Federation
from fedkin.object_store import ObjectStore
from fedkin.protocol.admin import CredentialState
from fedkin.protocol.messages import Receipt
from fedkin.protocol.transfer import HistoryId
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.backup.client_rows import read_client_rows
from fedkin.server.backup.directory import (
    BackupDirectory,
    MissingObjectError,
    UnreadableObjectError,
    list_backups,
)
from fedkin.server.backup.formats import Manifest, Segment
from fedkin.server.backup.predecessors import find_source_backup
from fedkin.server.backup.segment_reader import SegmentReader
from fedkin.server.state.context import NodeContext
from fedkin.server.transfer.reordered_uploads import list_reordered_uploads


async def find_later_upload(
    context: NodeContext, store: ObjectStore, federation: Federation, origin_id: str
) -> Receipt | None:
    """Return the last upload of the latest backup, if another cluster wrote that and `federation` lacks it.

    So it does if that backup has grown since its restore. A copy with that receipt descends from the backup.
    """
    if not (backup := await _find_latest_backup(store, federation.name, origin_id)):
        return None
    (directory, manifest), imported = backup, federation.lifecycle.imported
    if not manifest.last_upload:
        return None
    _, receipt = manifest.last_upload
    if imported and federation.lifecycle.generation == 1:
        if find_source_backup(federation) == directory.backup_id:
            counts = [each.upload_count if each else 0 for each in (imported.summary, manifest.summary)]
            return receipt if counts[0] < counts[1] else None
        if directory.backup_id.claim_index == federation.lifecycle.skipped_claim_index:
            return None
    if is_own_backup(context, manifest):
        return None
    client = federation.clients.get(receipt.client_id)
    if not (client and contains_sequence(client.used_sequences, receipt.sequence)):
        return receipt
    upload = await lookups.find_upload(context.replica, federation.name, client, receipt.sequence)
    return receipt if upload and upload.get_receipt() != receipt else None


async def find_unarchived_sequences(
    context: NodeContext, store: ObjectStore, federation: Federation, origin_id: str
) -> dict[str, int]:
    """Return by client_id the sequence of each last upload that the latest backup lacks too."""
    receipts = await list_unarchived_receipts(context, federation)
    if receipts and (backup := await _find_latest_backup(store, federation.name, origin_id)):
        receipts = await list_missing_receipts(*backup, receipts)
    return {each.client_id: each.sequence for each in receipts}


async def list_unarchived_receipts(
    context: NodeContext, federation: Federation, archived_upload_id: int = 0
) -> list[Receipt]:
    """Return each client's last upload that follows this copy's last backups, also if it was rolled back.

    Those are its continuous backup, which reaches at least `archived_upload_id`, and its last file.
    """
    lifecycle, rows = federation.lifecycle, federation.table.columns
    is_unresumed = lifecycle.imported and lifecycle.phase != "active" and lifecycle.generation <= 1
    if is_unresumed or lifecycle.is_rehearsal:
        return []
    _, last_upload_id, _ = lifecycle.last_backup or (0, 0, 0)
    upload_ids = np.where(rows["upload"]["federation_id"] != 0, rows["upload"]["upload_id"], 0)
    is_later = np.maximum(upload_ids, rows["replaced_upload_id"]) > max(last_upload_id, archived_upload_id)
    clients = [federation.clients_by_index[index] for index in np.flatnonzero(is_later)]
    receipts = [
        each.get_receipt()
        for each in await list_reordered_uploads(context.replica, federation, archived_upload_id)
        if each.received_at_s > lifecycle.backup_time_s
    ]
    for client, upload in zip(
        clients, await lookups.find_last_uploads(context.replica, clients), strict=True
    ):
        if not upload or upload.upload_id < client.replaced_upload_id:  # The history is unreadable.
            receipts.append(Receipt(client.client_id, client.highest_sequence, round_id=0, digest=""))
        elif upload.received_at_s > lifecycle.backup_time_s:
            receipts.append(upload.get_receipt())
    return receipts


async def list_missing_receipts(
    directory: BackupDirectory, manifest: Manifest, receipts: Sequence[Receipt]
) -> list[Receipt]:
    """Return those that no readable segment has. An equal sequence proves nothing after a restore."""
    missing = set(receipts)

    async def search_segments(segments: list[Segment], round_ids: list[int]) -> None:
        """A binary search, since the rounds rise with the upload ids."""
        if not (segments and round_ids):
            return
        middle = len(segments) // 2
        uploads = (await SegmentReader(directory, segments[middle]).read_rows()).uploads
        missing.difference_update(each.receipt for each in uploads)
        first, last = uploads[0].receipt.round_id, uploads[-1].receipt.round_id
        await search_segments(segments[:middle], [each for each in round_ids if each <= first])
        await search_segments(segments[middle + 1 :], [each for each in round_ids if each >= last])

    for segments in manifest.segments, manifest.backfill_segments, manifest.required_segments:
        with suppress(ArchiveContentError, UnreadableObjectError):
            round_ids = list({each.round_id for each in missing})
            await search_segments([each for each in segments if each.last_upload_id], round_ids)
    return [each for each in receipts if each in missing]


def is_own_backup(context: NodeContext, manifest: Manifest) -> bool:
    """A successor that has started from copies of this cluster's disks has its id too."""
    cluster_id, restore_count, *_ = HistoryId.parse_text(manifest.history_id)
    return cluster_id == context.config.cluster_id and restore_count <= context.state.cluster.restore_count


async def find_later_renewals(
    store: ObjectStore, name: str, origin_id: str, states: Mapping[str, CredentialState]
) -> dict[str, CredentialState]:
    """Return those of the chain's `states` that a renewal has changed. The chain can lack an hour of them."""
    if not (backup := await _find_latest_backup(store, name, origin_id)):
        return {}
    try:
        rows = (await read_client_rows(*backup)).rows
    except UnreadableObjectError:  # A lost page must not prevent the restore of a file.
        return {}

    def select_renewals() -> dict[str, CredentialState]:
        return {
            row.client_id: replace(state, time_ms=row.credential_time_ms, token_hash=row.token_hash)
            for row in map(CLIENT_DECODER.decode, rows.values())
            if (state := states.get(row.client_id))
            and state.token_hash
            and row.credential_generation == state.generation
            and row.credential_time_ms > state.time_ms
        }

    return await asyncio.to_thread(select_renewals)


async def _find_latest_backup(
    store: ObjectStore, name: str, origin_id: str
) -> tuple[BackupDirectory, Manifest] | None:
    for backup_id in (each for each in reversed(await list_backups(store)) if each[:2] == (name, origin_id)):
        directory = BackupDirectory(store, backup_id)
        try:
            if manifest := await directory.find_latest_manifest():
                return directory, manifest
        except MissingObjectError:
            raise
        except (ArchiveContentError, UnreadableObjectError):  # No restore can read this backup either.
            continue
    return None
