"""Selects the rows that a restore imports, and describes those that it leaves out."""

import asyncio
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from fedkin.ledger.rules.ages import find_age
from fedkin.ledger.rules.imports import CLIENT_DECODER, MODEL_DECODER
from fedkin.ledger.state import Upload
from fedkin.protocol.transfer import ExportBase, ExportedUpload, Omission
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.backup.formats import SegmentContent
from fedkin.server.backup.predecessors import BackfillSegment
from fedkin.server.backup.restore_source import RestoreSource, describe_uploads


async def read_segment(
    source: RestoreSource,
    segment: BackfillSegment,
    base: ExportBase,
    after_position: int,
    needs_payload: Callable[[int], bool],
) -> tuple[SegmentContent, list[Omission]]:
    """Return its rows up to `base`. An upload without a payload is marked as expired.

    Raises `ArchiveContentError` if the backup's owner has replaced it.
    """
    manifest, clients, omissions = source.manifest, source.clients, []
    try:
        content = await segment.read_rows()
        uploads = [
            each for each in content.uploads if base.after_upload_id < each.upload_id <= base.upload_id
        ]
        retained_ids = (
            each.upload_id for each in uploads if each.is_retained and needs_payload(each.upload_id)
        )
        content.payloads = await segment.read_payloads(
            {each for each in retained_ids if each > manifest.upload_horizon or clients.is_pinned(each)}
        )
    except ArchiveContentError as error:
        if not await segment.is_listed():
            raise
        return SegmentContent(), [Omission(f"The rows of the damaged object {segment.ranges.name}: {error}")]
    if receipts := [each.receipt for each in segment.damaged_uploads]:
        omissions.append(Omission(f"The damaged bytes of the uploads {describe_uploads(receipts)}"))
    if receipts := [each.receipt for each in uploads if not clients.knows_upload(each.receipt)]:
        omissions.append(
            Omission(f"The uploads {describe_uploads(receipts)}, since the rows of their clients are lost")
        )
    segment.release_content()
    retention_s, after_position = (
        source.summary.settings.upload_retention_s,
        max(after_position, manifest.history_horizon),
    )

    def select_rows() -> None:
        uploads[:] = (each for each in uploads if clients.knows_upload(each.receipt))
        content.payloads = {
            each.upload_id: content.payloads[each.upload_id]
            for each in uploads
            if each.upload_id in content.payloads
        }
        content.uploads = [
            each
            if each.upload_id in content.payloads
            else replace(
                each,
                is_retained=False,
                expiry_age_s=int(max(0, find_age(manifest.upload_ages, each.upload_id) - retention_s)),
            )
            for each in uploads
        ]
        content.models = [
            row
            for row, model in zip(content.models, map(MODEL_DECODER.decode, content.models), strict=True)
            if after_position < model.round_id <= base.position and clients.knows_model(model)
        ]

    await asyncio.to_thread(select_rows)
    return content, omissions


def mark_lost_inputs(
    rows: list[bytes], missing_ids: set[int]
) -> tuple[list[bytes], list[ExportedUpload], list[Omission]]:
    """Return the client rows with the models to rebuild marked, and the latest uploads that are missing."""
    clients, lost, rebuilt_count, omissions = list(map(CLIENT_DECODER.decode, rows)), [], 0, []
    for client in clients:
        if client.model and not (
            client.has_erased_input or missing_ids.isdisjoint(client.model.get_upload_ids())
        ):
            client.has_erased_input, rebuilt_count = True, rebuilt_count + 1
        if client.upload and client.upload.upload_id in missing_ids:
            lost.append(describe_latest_upload(client.upload))
    if lost:
        text = f"The latest uploads {describe_uploads([each.receipt for each in lost])} are lost"
        omissions.append(Omission(f"{text}, so these clients get the initial parameters", is_required=True))
    if rebuilt_count:
        omissions.append(
            Omission(f"A lost input of the models of {rebuilt_count:,} clients", is_required=True)
        )
    return list(map(msgspec.msgpack.encode, clients)), lost, omissions


def describe_latest_upload(upload: Upload) -> ExportedUpload:
    return ExportedUpload(upload.upload_id, upload.get_receipt(), upload.ordinal, upload.received_at_s, True)
