"""Imports the rows up to an export's base. Every step can be repeated."""

import asyncio

import numpy as np
from msgspec.structs import replace

from fedkin.ledger.records import BackfillModelsRecord, BackfillUploadsRecord
from fedkin.ledger.rules.backfill import convert_position, list_position_marks, needs_payload
from fedkin.ledger.rules.export_checks import decode_models
from fedkin.ledger.rules.imports import remove_erased_models
from fedkin.ledger.state import Backfill, Federation, Model
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.transfer import BackfillRows, ExportBase, UploadBatch
from fedkin.server.node import Node
from fedkin.server.transfer.import_steps import (
    commit_import_record,
    encode_rows,
    reject_invalid,
    store_uploads,
    wait_for_upload,
)


class BackfillImporter:
    """Its requests name the import by `source_id`, which outlasts suspensions, unlike the history id."""

    def __init__(self, node: Node, import_position: int | None = None) -> None:
        """With `import_position`, it refuses a later import from the same source."""
        self._import_position = import_position
        self._node = node
        self._context = node.context

    async def import_uploads(self, name: str, source_id: str, batch: UploadBatch) -> None:
        """Concurrent batches store their payloads in parallel, and then commit in order."""
        federation, backfill = await self._read_backfill(name, source_id)
        if backfill.is_finished:
            return
        uploads = [each for each in batch.uploads if not backfill.has_upload(each.upload_id)]
        payloads = {
            each.upload_id: batch.payloads[each.upload_id]
            for each in uploads
            if each.upload_id in batch.payloads
            and needs_payload(
                federation, each.upload_id + backfill.id_offset, each.receipt.client_id, each.receipt.sequence
            )
        }
        history, source_range = federation.lifecycle.history_key, None
        imported = await store_uploads(self._node, name, replace(batch, payloads=payloads), uploads)
        if batch.kind == "backfill":
            source_range = batch.after_upload_id, batch.uploads[-1].upload_id
            await wait_for_upload(
                self._context,
                batch.after_upload_id,
                lambda: self._get_backfill(name, source_id)[1].last_source_upload_id,
            )
        await commit_import_record(
            self._context, BackfillUploadsRecord(name, imported, source_range, history)
        )

    async def import_rows(self, name: str, source_id: str, rows: BackfillRows) -> None:
        federation, backfill = await self._read_backfill(name, source_id)
        lifecycle = federation.lifecycle
        history = lifecycle.history_key
        with reject_invalid():
            models = await asyncio.to_thread(
                convert_models,
                name,
                backfill.base,
                backfill.id_offset,
                lifecycle.import_position,
                rows.models,
            )
        groups = await asyncio.to_thread(list, encode_rows(remove_erased_models(federation, models)))
        records = [BackfillModelsRecord(name, group, 0, False, history) for group in groups or [[]]]
        records[-1] = replace(records[-1], last_source_position=rows.last_position, is_last=rows.is_last)
        for record in records:
            await commit_import_record(self._context, record)

    async def _read_backfill(self, name: str, source_id: str) -> tuple[Federation, Backfill]:
        await self._node.admin.wait_until_current()
        return self._get_backfill(name, source_id)

    def _get_backfill(self, name: str, source_id: str) -> tuple[Federation, Backfill]:
        federation = self._context.registry.get_runtime(name).federation
        progress, backfill = federation.lifecycle.imported, federation.lifecycle.backfill
        is_same_import = self._import_position in (None, federation.lifecycle.import_position)
        if not (progress and backfill and progress.source_id == source_id and is_same_import):
            raise ConflictError(f"federation {name!r} has no backfill from source_id {source_id!r:.200}")
        return federation, backfill


def convert_models(
    name: str, base: ExportBase, id_offset: int, import_position: int, rows: list[bytes]
) -> list[Model]:
    """An input outside the base gets the id 0, as one whose receipt has expired."""
    models, marks = decode_models(name, rows), list_position_marks(base)
    neighbor_ids = np.frombuffer(b"".join(model.blend.neighbor_upload_ids for model in models), np.int64)
    upload_ids = np.append(np.array([model.own_upload_id for model in models], np.int64), neighbor_ids)
    is_in_base = (upload_ids > base.after_upload_id) & (upload_ids <= base.upload_id)
    upload_ids = np.where(is_in_base, upload_ids + id_offset, 0)
    data, end, converted = upload_ids[len(models) :].tobytes(), 0, []
    for model, own_id in zip(models, upload_ids[: len(models)].tolist(), strict=True):
        start, end = end, end + len(model.blend.neighbor_upload_ids)
        blend = replace(model.blend, neighbor_upload_ids=data[start:end], node_index=None)
        position = convert_position(marks, import_position, model.round_id)
        converted.append(replace(model, round_id=position, own_upload_id=own_id, blend=blend))
    return converted
