"""Imports the rows up to an export's base. Every step can be repeated."""

import asyncio

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedkin.ledger.records import BackfillModelsRecord, BackfillUploadsRecord
from fedkin.ledger.rules.backfill import PositionMark, convert_position, list_position_marks, needs_payload
from fedkin.ledger.rules.export_checks import decode_models
from fedkin.ledger.rules.imports import remove_erased_models
from fedkin.ledger.state import Backfill, Federation, Model
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.transfer import BackfillRows, UploadBatch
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
            base, marks = backfill.base, list_position_marks(backfill.base)
            ids = IdConversion([(base.after_upload_id + 1, backfill.id_offset)], base.upload_id)
            models = await asyncio.to_thread(
                convert_models, name, ids, marks, lifecycle.import_position, rows.models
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


class IdConversion:
    """Converts the source's upload ids up to `last_id` by `ImportProgress.id_offsets`."""

    def __init__(self, id_offsets: list[tuple[int, int]], last_id: int) -> None:
        self._first_ids, self._offsets = np.array(id_offsets, np.int64).T
        self._limits = np.append((self._first_ids + self._offsets)[1:] - 1, last_id + self._offsets[-1])

    def convert_ids(
        self, upload_ids: list[int] | NDArray[np.int64], *, is_bound: bool = False
    ) -> NDArray[np.int64]:
        """An id that the import has skipped becomes 0, or with `is_bound` that of its predecessor."""
        indexes = np.maximum(0, self._first_ids.searchsorted(upload_ids, "right") - 1)
        converted, limits = np.asarray(upload_ids, np.int64) + self._offsets[indexes], self._limits[indexes]
        if is_bound:
            return np.asarray(np.minimum(converted, limits))
        return np.where((np.asarray(upload_ids) >= self._first_ids[0]) & (converted <= limits), converted, 0)


def convert_models(
    name: str, ids: IdConversion, marks: list[PositionMark], import_position: int, rows: list[bytes]
) -> list[Model]:
    """An input outside the base gets the id 0, as one whose receipt has expired."""
    models = decode_models(name, rows)
    neighbor_ids = np.frombuffer(b"".join(model.blend.neighbor_upload_ids for model in models), np.int64)
    own_ids = np.array([model.own_upload_id for model in models], np.int64)
    upload_ids = ids.convert_ids(np.append(own_ids, neighbor_ids))
    data, end, converted = upload_ids[len(models) :].tobytes(), 0, []
    for model, own_id in zip(models, upload_ids[: len(models)].tolist(), strict=True):
        start, end = end, end + len(model.blend.neighbor_upload_ids)
        blend = replace(model.blend, neighbor_upload_ids=data[start:end], node_index=None)
        position = convert_position(marks, import_position, model.round_id)
        converted.append(replace(model, round_id=position, own_upload_id=own_id, blend=blend))
    return converted
