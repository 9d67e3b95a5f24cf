"""Answers an export's requests. The node keeps no state for them, so each can go to another node."""

import asyncio
import time

import msgspec
import numpy as np
from prometheus_client import Counter

from fedkin.ledger.history.queries import History
from fedkin.ledger.rules import ages
from fedkin.ledger.rules.backfill import can_reserve_ids
from fedkin.ledger.rules.export_checks import list_required_ids
from fedkin.ledger.rules.imports import CLIENT_DECODER
from fedkin.ledger.rules.retention import get_receipt_round_id
from fedkin.ledger.state import Federation, Upload
from fedkin.protocol.errors import (
    ConflictError,
    FedkinError,
    InvalidRequestError,
    OverloadedError,
    UnavailableError,
)
from fedkin.protocol.transfer import (
    FIRST_MODEL_KEY,
    MAX_BATCH_PAYLOAD_BYTES,
    MAX_COUNTER,
    MIN_BACKFILL_UPLOAD_COUNT,
    BackfillCursor,
    BackfillPage,
    BackfillRows,
    ExportBase,
    ExportCursor,
    ExportDefinition,
    ExportedUpload,
    ExportPage,
    ExportSummary,
    PageRows,
    add_sketch_seed,
)
from fedkin.server.holder.reader import UploadLostError
from fedkin.server.node import Node
from fedkin.server.state.phases import check_not_moved, get_history_id

ROWS_PER_PAGE = 4096
"""The limit for each of uploads, models and clients."""
_CLIENTS_PER_YIELD = 64
_CHECKPOINT_TIMEOUT_S = 2.0
_CHECKPOINT_POLL_INTERVAL_S = 0.1

_MOVED_PAGES = Counter(
    "fedkin_moved_backfill_pages", "Pages of old rows that moves have read after their hand-over."
)


class Exporter:
    def __init__(self, node: Node, *, forces_checkpoints: bool = True) -> None:
        """Without `forces_checkpoints`, a page waits for the periodic one, which many exports can share."""
        self._forces_checkpoints = forces_checkpoints
        self._node = node
        self._context = node.context

    async def get_definition(self, name: str, *, needs_all_rows: bool = True) -> ExportDefinition:
        federation = await self._read_federation(name)
        if needs_all_rows:
            _check_no_backfill(federation)
        base = await self._create_base(federation)
        if base and needs_all_rows and not can_reserve_ids(base):
            base = None
        source_id = get_history_id(self._context.config.cluster_id, self._context.state, federation)
        definition, origin_id = federation.definition, federation.lifecycle.origin_id
        return ExportDefinition(
            1,
            source_id,
            name,
            definition.tensors,
            definition.initial_payload,
            federation.settings,
            origin_id,
            add_sketch_seed(federation.lifecycle.branches, definition.sketch_seed),
            base,
            definition.earlier_shapes,
        )

    async def read_page(self, name: str, cursor: ExportCursor) -> ExportPage:
        """Models and clients refer to uploads, so a page has them only if it has all remaining uploads."""
        federation = await self._read_federation(name)
        encoded_clients = await _encode_clients(federation, cursor)
        if federation is not self._context.state.federations.get(name):
            raise UnavailableError(f"federation {name!r} was replaced while this node read the page")
        replica, cluster = self._context.replica, self._context.state.cluster
        payload_size_bytes = self._context.registry.get_runtime(name).schema.size_bytes
        if federation.lifecycle.pending_rollback:  # No copy may have a part of it.
            raise OverloadedError(f"federation {name!r} is being rolled back")
        # No await separates these reads of the state, so they show one position.
        position, last_upload_id = cluster.position, cluster.last_upload_id
        retention, erasure_count, lifecycle = (
            federation.retention,
            cluster.erasure_count,
            federation.lifecycle,
        )
        storage_bytes = self._node.storage.get_storage_bytes(self._context.registry.get_runtime(name))
        # A suspended federation has what its backup had, so a later restore lacks all changes since then.
        restore_point = lifecycle.restore_point if lifecycle.phase == "suspended" else None
        summary = ExportSummary(
            federation.get_round_id(position),
            restore_point[1] if restore_point else time.time(),
            federation.settings,
            federation.table.upload_count,
            len(federation.clients),
            lifecycle.restore_point,
            [],
            lifecycle.backup_time_s,
            lifecycle.counter_floor,
            credential_time_ms=lifecycle.credential_time_ms,
            extension_count=len(federation.definition.earlier_shapes),
            rollback_log=lifecycle.rollback_log,
            retained_count=storage_bytes // payload_size_bytes
            if storage_bytes and cluster.level >= 2
            else None,
        )
        clients, client_cursor = _select_clients(federation, cursor, summary.round_id, encoded_clients)

        await self._sync_history()
        uploads = await asyncio.to_thread(
            replica.database.history.list_uploads, name, cursor.upload_id, last_upload_id, ROWS_PER_PAGE
        )
        last_id = uploads[-1].upload_id if len(uploads) == ROWS_PER_PAGE else last_upload_id
        if last_id < last_upload_id:
            rows = PageRows([], [], summary, msgspec.structs.replace(cursor, upload_id=last_id), False)
        else:
            models, model_position, model_key = await asyncio.to_thread(
                _read_models, replica.database.history, name, cursor, position
            )
            has_all_clients = cursor.client_index == client_cursor.client_index == 0
            next_cursor = msgspec.structs.replace(
                client_cursor,
                upload_id=last_id,
                model_position=model_position,
                model_key=model_key,
                base_upload_id=cursor.base_upload_id,
            )
            rows = PageRows(
                models,
                clients,
                summary,
                next_cursor,
                has_all_clients and model_position == position,
                upload_ages=ages.list_upload_ages(cluster, federation) if model_position == position else [],
                model_ages=ages.list_model_ages(cluster, federation) if models else [],
            )
        required = await self._find_required_uploads(name, rows.clients, cursor.base_upload_id)
        uploads = required + uploads
        expiry_ages_s = await self._read_expiry_ages(federation, uploads)
        self._context.registry.get_runtime(name)  # A deletion may have removed rows meanwhile.
        if replica.state.cluster is not cluster:
            raise UnavailableError("this node installed a snapshot while it read the page")
        # What has expired or was erased since `position` may be an input of one of the page's models.
        current = federation.retention
        has_expired = current is not retention and any(
            retention.is_retained(each.upload_id) != current.is_retained(each.upload_id) for each in uploads
        )
        if has_expired or current.history_horizon > position or cluster.erasure_count != erasure_count:
            rows = msgspec.structs.replace(rows, is_complete=False)
        # This is read last, so that it covers the receipts that were deleted during the page.
        summary = msgspec.structs.replace(summary, receipt_round_id=get_receipt_round_id(federation))
        descriptions = [self._describe_upload(each, expiry_ages_s.get(each.upload_id, 0)) for each in uploads]
        rows = msgspec.structs.replace(rows, summary=summary)
        return ExportPage(
            descriptions[len(required) :], rows, payload_size_bytes, descriptions[: len(required)]
        )

    async def list_uploads(self, name: str, after_upload_id: int, limit: int) -> list[ExportedUpload]:
        """Return the uploads of a page, without its other rows."""
        federation, replica = await self._read_federation(name), self._context.replica
        last_id = (cluster := self._context.state.cluster).last_upload_id
        await self._sync_history()
        uploads = await asyncio.to_thread(
            replica.database.history.list_uploads, name, after_upload_id, last_id, limit
        )
        expiry_ages_s = await self._read_expiry_ages(federation, uploads)
        runtime = self._context.registry.get_runtime(name)
        if replica.state.cluster is not cluster or runtime.federation is not federation:
            raise UnavailableError("this node's state was replaced while it read the page")
        return [self._describe_upload(each, expiry_ages_s.get(each.upload_id, 0)) for each in uploads]

    async def read_backfill_page(self, name: str, cursor: BackfillCursor) -> BackfillPage:
        federation, replica = await self._read_federation(name), self._context.replica
        _check_no_backfill(federation)
        if replica.synced_position < cursor.base_position:
            await self._sync_history()
        replica.check_history_complete()
        cluster, uploads, models = self._context.state.cluster, list[Upload](), list[bytes]()
        if cursor.upload_id < cursor.base_upload_id:
            uploads = await asyncio.to_thread(
                replica.database.history.list_uploads,
                name,
                cursor.upload_id,
                cursor.base_upload_id,
                ROWS_PER_PAGE,
            )
            last_id = uploads[-1].upload_id if len(uploads) == ROWS_PER_PAGE else cursor.base_upload_id
            cursor = msgspec.structs.replace(cursor, upload_id=last_id)
        else:
            models, position, key = await asyncio.to_thread(
                _read_models, replica.database.history, name, cursor, cursor.base_position
            )
            cursor = msgspec.structs.replace(cursor, model_position=position, model_key=key)
        expiry_ages_s = await self._read_expiry_ages(federation, uploads)
        runtime = self._context.registry.get_runtime(name)
        if replica.state.cluster is not cluster or runtime.federation is not federation:
            raise UnavailableError("this node's state was replaced while it read the page")
        descriptions = [self._describe_upload(each, expiry_ages_s.get(each.upload_id, 0)) for each in uploads]
        rows = BackfillRows(models, cursor.model_position, cursor.model_position >= cursor.base_position)
        _MOVED_PAGES.inc(federation.lifecycle.phase == "moved")
        return BackfillPage(descriptions, rows, runtime.schema.size_bytes, cursor)

    async def read_payloads(self, name: str, upload_ids: list[int]) -> dict[int, memoryview | None]:
        """Return the bytes of those uploads that are still retained, and None for one that is lost."""
        await self._read_federation(name)
        size_bytes = self._context.registry.get_runtime(name).shapes.get_schema(0).size_bytes
        if len(upload_ids) > max(1, MAX_BATCH_PAYLOAD_BYTES // size_bytes):
            raise InvalidRequestError(f"{len(upload_ids)} payloads exceed {MAX_BATCH_PAYLOAD_BYTES} bytes")
        return await self.read_synced_payloads(name, upload_ids)

    async def read_synced_payloads(self, name: str, upload_ids: list[int]) -> dict[int, memoryview | None]:
        """As `read_payloads`, for uploads of a page that this node has read, so without a read barrier."""
        found = await asyncio.to_thread(self._context.replica.find_uploads, upload_ids, name)
        uploads = [each for each in found if each.federation == name and self._context.is_retained(each)]
        results = zip(uploads, await self._node.reader.read_payloads(uploads), strict=True)
        payloads: dict[int, memoryview | None] = {
            upload.upload_id: result.data for upload, result in results if not isinstance(result, FedkinError)
        }

        async def add_payload(upload: Upload) -> None:
            try:
                if (payload := await self._read_retained_payload(upload)) is not None:
                    payloads[upload.upload_id] = payload
            except UploadLostError:
                payloads[upload.upload_id] = None
            except UnavailableError as error:
                raise UnavailableError(
                    f"upload {upload.sequence} of client {upload.client_id!r} cannot be read now: {error}"
                ) from error

        await asyncio.gather(*(add_payload(each) for each in uploads if each.upload_id not in payloads))
        return payloads

    async def filter_upload_ids(self, name: str, upload_ids: list[int]) -> set[int]:
        """Return those of the synced `upload_ids` that still have a receipt."""
        replica, cluster = self._context.replica, self._context.state.cluster
        replica.check_history_complete()
        found_ids = await asyncio.to_thread(
            replica.database.history.filter_upload_ids, name, upload_ids, is_retained=False
        )
        if replica.state.cluster is not cluster:
            raise UnavailableError("this node installed a snapshot while it read the receipts")
        return found_ids

    async def _sync_history(self) -> None:
        replica, position = self._context.replica, self._context.state.cluster.position
        deadline = time.monotonic() + (0.0 if self._forces_checkpoints else _CHECKPOINT_TIMEOUT_S)
        while time.monotonic() < deadline:
            if replica.synced_position >= position:
                replica.check_history_complete()
                return
            await asyncio.sleep(_CHECKPOINT_POLL_INTERVAL_S)
        await replica.sync_history()

    async def _create_base(self, federation: Federation) -> ExportBase | None:
        replica, cluster = self._context.replica, self._context.state.cluster
        upload_count, backfill = (
            federation.table.upload_count,
            federation.lifecycle.pending_backfill,
        )
        if upload_count < MIN_BACKFILL_UPLOAD_COUNT and not backfill:
            return None
        last_id, position, marks = (
            cluster.last_upload_id,
            cluster.position,
            ages.list_model_ages(cluster, federation),
        )
        if backfill:
            after_id = backfill.base.after_upload_id + backfill.id_offset
        else:
            await self._sync_history()
            first = await asyncio.to_thread(
                replica.database.history.list_uploads, federation.name, 0, last_id, 1
            )
            after_id = first[0].upload_id - 1 if first else last_id
        return ExportBase(after_id, last_id, position, upload_count, marks)

    async def _find_required_uploads(
        self, name: str, client_rows: list[bytes], base_upload_id: int
    ) -> list[Upload]:
        def find_uploads() -> list[Upload]:
            upload_ids = list_required_ids(list(map(CLIENT_DECODER.decode, client_rows)))
            return self._context.replica.find_uploads(upload_ids[upload_ids <= base_upload_id].tolist(), name)

        return await asyncio.to_thread(find_uploads) if base_upload_id else []

    async def _read_retained_payload(self, upload: Upload) -> memoryview | None:
        if not self._context.is_retained(upload):
            return None
        try:
            return (await self._node.reader.read_payload(upload)).data
        except (UnavailableError, UploadLostError):  # Other nodes may have expired it before this one.
            await self._context.ledger.wait_until_current()
            if self._context.is_retained(upload):
                raise
            return None

    async def _read_federation(self, name: str) -> Federation:
        federation = await self._node.admin.read_federation(name)
        if federation.lifecycle.phase == "importing":
            raise ConflictError(f"federation {name!r} cannot be exported until its import is complete")
        if name not in self._context.state.cluster.pending_moves:
            check_not_moved(
                self._context.state, name
            )  # This copy is frozen, and no backup of the federation.
        return federation

    async def _read_expiry_ages(self, federation: Federation, uploads: list[Upload]) -> dict[int, int]:
        """Return by id the least number of seconds since the bytes have expired."""
        database, cluster = self._context.replica.database, self._context.state.cluster
        if not (upload_ids := [each.upload_id for each in uploads if not self._context.is_retained(each)]):
            return {}
        positions = await asyncio.to_thread(database.history.find_expiry_keys, federation.name, upload_ids)
        marks, import_age_s = ages.list_position_ages(cluster), ages.get_import_age(cluster, federation)
        return {
            upload_id: ages.find_age(marks, position) if position >= 0 else import_age_s - position
            for upload_id, position in positions.items()
        }

    def _describe_upload(self, upload: Upload, expiry_age_s: int) -> ExportedUpload:
        is_retained = self._context.is_retained(upload)
        return ExportedUpload(
            upload.upload_id,
            upload.get_receipt(),
            upload.ordinal,
            upload.received_at_s,
            is_retained,
            upload.gap_start,
            expiry_age_s,
            self._context.registry.get_runtime(upload.federation).shapes.get_upload_index(upload.attempt_id),
        )


def _check_no_backfill(federation: Federation) -> None:
    if federation.lifecycle.pending_backfill:
        raise ConflictError(
            f"federation {federation.name!r} still lacks old uploads and lineages of its move or restore: "
            "let that command finish, or repeat it"
        )


def _read_models(
    history: History, name: str, cursor: ExportCursor | BackfillCursor, position: int
) -> tuple[list[bytes], int, tuple[str, int] | None]:
    """Return the next models up to `position`, and the next cursor's `model_position` and `model_key`."""
    after = (cursor.model_position + 1, *(cursor.model_key or FIRST_MODEL_KEY))
    rows = history.list_model_rows(name, after, position, ROWS_PER_PAGE)
    model_key = cursor.model_key and FIRST_MODEL_KEY
    if len(rows) == ROWS_PER_PAGE:
        last_key = rows[-1][0]
        if cursor.model_key:
            position, model_key = last_key[0] - 1, last_key[1:]
        else:
            position = last_key[0]
            rows += history.list_model_rows(name, last_key, position, MAX_COUNTER)
    return [row for _, row in rows], position, model_key


def _list_changed_indexes(federation: Federation, cursor: ExportCursor) -> list[int]:
    round_ids = federation.table.columns["changed_round_id"][cursor.client_index :]
    indexes: list[int] = (
        np.flatnonzero(round_ids >= cursor.min_round_id)[:ROWS_PER_PAGE] + cursor.client_index
    ).tolist()
    return indexes


async def _encode_clients(federation: Federation, cursor: ExportCursor) -> dict[int, tuple[int, bytes]]:
    """Return by index the `changed_round_id` and the row of the clients that the next page is likely to have.

    At once, the rows of a page would block the event loop for 100 ms.
    """
    indexes, encoded = _list_changed_indexes(federation, cursor), {}
    for count, index in enumerate(indexes, 1):
        row = federation.clients_by_index[index].get_row()
        encoded[index] = row.changed_round_id, msgspec.msgpack.encode(row)
        if count % _CLIENTS_PER_YIELD == 0:
            await asyncio.sleep(0)
    return encoded


def _select_clients(
    federation: Federation, cursor: ExportCursor, round_id: int, encoded: dict[int, tuple[int, bytes]]
) -> tuple[list[bytes], ExportCursor]:
    """Continue the pass over the clients. The next pass selects those that changed since this one began."""
    indexes = _list_changed_indexes(federation, cursor)
    round_ids = federation.table.columns["changed_round_id"][indexes].tolist()
    rows = [
        each[1]
        if (each := encoded.get(index)) and each[0] == changed_round_id
        else msgspec.msgpack.encode(federation.clients_by_index[index].get_row())
        for index, changed_round_id in zip(indexes, round_ids, strict=True)
    ]
    pass_round_id = cursor.pass_round_id if cursor.client_index else round_id
    if len(rows) == ROWS_PER_PAGE:
        next_cursor = ExportCursor(
            min_round_id=cursor.min_round_id, client_index=indexes[-1] + 1, pass_round_id=pass_round_id
        )
    else:
        next_cursor = ExportCursor(min_round_id=pass_round_id + 1)
    return rows, next_cursor
