"""The routes that export, import and move a federation. Bulk bodies are MessagePack."""

from typing import Annotated, TypeVar

import msgspec
import structlog

from fedkin.protocol.admin import RestoreReport
from fedkin.protocol.archive import TakeOverRequest
from fedkin.protocol.errors import InvalidRequestError
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES
from fedkin.protocol.transfer import (
    MAX_BATCH_PAYLOAD_BYTES,
    MAX_BATCH_PAYLOAD_COUNT,
    MSGPACK_TYPE,
    BackfillCursor,
    BackfillRows,
    BackupNotice,
    Counter,
    ExportCursor,
    ExportDefinition,
    PageRows,
    PhaseChange,
    PhaseStatus,
    UploadBatch,
)
from fedkin.server.http.admin_routes import FEDERATION_PATH, get_credential_time, get_precondition
from fedkin.server.http.exchange import Request, Response, create_json_response, decode_json
from fedkin.server.http.routing import route
from fedkin.server.node import Node
from fedkin.server.operations.preconditions import Precondition
from fedkin.server.transfer.backfill_importer import BackfillImporter
from fedkin.server.transfer.exporter import Exporter
from fedkin.server.transfer.importer import Importer
from fedkin.server.transfer.lifecycle import LifecycleService
from fedkin.server.transfer.take_over import TakeOverService

MAX_IMPORT_BODY_BYTES = 4 * MAX_PAYLOAD_BYTES
MAX_MESSAGE_BYTES = 128 * 2**10

T = TypeVar("T")

_logger = structlog.get_logger()


class _PayloadRequest(msgspec.Struct):
    upload_ids: Annotated[list[Counter], msgspec.Meta(max_length=MAX_BATCH_PAYLOAD_COUNT)]


class TransferRoutes:
    def __init__(self, node: Node, take_over: TakeOverService) -> None:
        self._take_over = take_over
        self._lifecycle = LifecycleService(node)
        self._exporter = Exporter(node)
        self._importer = Importer(node)
        self._backfill = BackfillImporter(node)

    @route("GET", FEDERATION_PATH + "/phase", "viewer", PhaseStatus)
    async def get_phase(self, request: Request) -> Response:
        """Get a federation's phase, and the generation that a change must name."""
        return create_json_response(await self._lifecycle.get_phase(request.get_name("federation")))

    @route("PUT", FEDERATION_PATH + "/phase", "owner", PhaseStatus, PhaseChange)
    async def change_phase(self, request: Request) -> Response:
        """Pause, suspend, resume or hand over a federation, or end its import."""
        name = request.get_name("federation")
        change = decode_json("body", await request.receive_body(None, MAX_MESSAGE_BYTES), PhaseChange)
        precondition = Precondition(request.is_abandoned, change.history_id)
        is_activation = (change.phase, change.location) == ("active", None)
        if is_activation and (await self._lifecycle.get_phase(name)).phase == "suspended":
            body = TakeOverRequest(change.expected_generation, min_counter_floor=change.min_counter_floor)
            status = (await self._take_over.resume_federation(name, body, precondition)).status
        else:
            status = await self._lifecycle.change_phase(name, change, precondition)
        _logger.info("phase_changed", federation=name, phase=status.phase)
        return create_json_response(status)

    @route("POST", FEDERATION_PATH + "/backups", "owner", None, BackupNotice)
    async def record_backup(self, request: Request) -> Response:
        """Record the time of a complete backup, for the metrics."""
        name = request.get_name("federation")
        notice = decode_json("body", await request.receive_body(None, MAX_MESSAGE_BYTES), BackupNotice)
        await self._lifecycle.record_backup(name, notice.time_s)
        return Response(b"", status=204)

    @route("GET", FEDERATION_PATH + "/restore-report", "viewer", RestoreReport)
    async def get_restore_report(self, request: Request) -> Response:
        """Get the time of the backup that was restored last, and what it lacks of each client, or null."""
        return create_json_response(await self._lifecycle.get_restore_report(request.get_name("federation")))

    @route("GET", FEDERATION_PATH + "/export", "owner", MSGPACK_TYPE)
    async def get_export_definition(self, request: Request) -> Response:
        """Get the tensors, initial parameters and settings with which an import starts."""
        definition = await self._exporter.get_definition(request.get_name("federation"))
        return request.admit_response(_create_response(definition))

    @route("POST", FEDERATION_PATH + "/export/pages", "owner", MSGPACK_TYPE, MSGPACK_TYPE)
    async def read_export_page(self, request: Request) -> Response:
        """Get the receipts, lineages and clients that changed after a cursor."""
        name = request.get_name("federation")
        cursor = await _receive_message(request, MAX_MESSAGE_BYTES, ExportCursor)
        return request.admit_response(_create_response(await self._exporter.read_page(name, cursor)))

    @route("POST", FEDERATION_PATH + "/export/payloads", "owner", MSGPACK_TYPE, MSGPACK_TYPE)
    async def read_export_payloads(self, request: Request) -> Response:
        """Get the bytes of uploads of a page."""
        name = request.get_name("federation")
        message = await _receive_message(request, MAX_MESSAGE_BYTES, _PayloadRequest)
        payloads = await self._exporter.read_payloads(name, message.upload_ids)
        return request.admit_response(_create_response(payloads))

    @route(
        "PUT",
        FEDERATION_PATH + "/import",
        "admin",
        MSGPACK_TYPE,
        MSGPACK_TYPE,
        query=("replaces", "credential_time_ms"),
    )
    async def start_import(self, request: Request) -> Response:
        """Create a federation for an import, or get the progress of the same import."""
        name = request.get_name("federation")
        definition = await _receive_message(request, MAX_IMPORT_BODY_BYTES, ExportDefinition)
        if definition.name != name or not definition.source_id:
            raise InvalidRequestError(f"the export must have a source_id and the name {name!r}")
        replaced_id = request.parameters.get("replaces", "")
        time_ms = await self._take_over.check_replacement(name, replaced_id, get_credential_time(request))
        return _create_response(
            await self._importer.start_import(definition, replaced_id, get_precondition(request), time_ms)
        )

    @route("DELETE", FEDERATION_PATH + "/import", "admin", bool, query=("source_id",))
    async def abandon_import(self, request: Request) -> Response:
        """Delete an import unless it has ended. The response is whether it was deleted before it served."""
        name, source_id = request.get_name("federation"), request.parameters.get("source_id", "")
        return create_json_response(
            await self._lifecycle.abandon_import(name, source_id, get_precondition(request))
        )

    @route("POST", FEDERATION_PATH + "/import/uploads", "admin", None, MSGPACK_TYPE, query=("history_id",))
    async def import_uploads(self, request: Request) -> Response:
        """Import a batch of a page's uploads, with their bytes."""
        name = request.get_name("federation")
        batch = await _receive_message(request, MAX_PAYLOAD_BYTES + MAX_BATCH_PAYLOAD_BYTES, UploadBatch)
        await self._importer.import_uploads(name, batch, get_precondition(request))
        return Response(b"", status=204)

    @route("POST", FEDERATION_PATH + "/import/rows", "admin", None, MSGPACK_TYPE, query=("history_id",))
    async def import_rows(self, request: Request) -> Response:
        """Import a page's lineages and clients, after its uploads."""
        name = request.get_name("federation")
        await self._importer.import_rows(
            name, await _receive_message(request, MAX_IMPORT_BODY_BYTES, PageRows), get_precondition(request)
        )
        return Response(b"", status=204)

    @route("POST", FEDERATION_PATH + "/export/backfill", "owner", MSGPACK_TYPE, MSGPACK_TYPE)
    async def read_backfill_page(self, request: Request) -> Response:
        """Get the next receipts or lineages up to an export's base."""
        name = request.get_name("federation")
        cursor = await _receive_message(request, MAX_MESSAGE_BYTES, BackfillCursor)
        return request.admit_response(_create_response(await self._exporter.read_backfill_page(name, cursor)))

    @route("POST", FEDERATION_PATH + "/backfill/uploads", "admin", None, MSGPACK_TYPE, query=("source_id",))
    async def import_backfill_uploads(self, request: Request) -> Response:
        """Import a batch of uploads up to the base, with their bytes."""
        name, source_id = request.get_name("federation"), request.parameters.get("source_id", "")
        batch = await _receive_message(request, MAX_PAYLOAD_BYTES + MAX_BATCH_PAYLOAD_BYTES, UploadBatch)
        await self._backfill.import_uploads(name, source_id, batch)
        return Response(b"", status=204)

    @route("POST", FEDERATION_PATH + "/backfill/rows", "admin", None, MSGPACK_TYPE, query=("source_id",))
    async def import_backfill_rows(self, request: Request) -> Response:
        """Import lineages up to the base, or end the backfill."""
        name, source_id = request.get_name("federation"), request.parameters.get("source_id", "")
        rows = await _receive_message(request, MAX_IMPORT_BODY_BYTES, BackfillRows)
        await self._backfill.import_rows(name, source_id, rows)
        return Response(b"", status=204)


async def _receive_message(request: Request, max_bytes: int, message_type: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(await request.receive_body(None, max_bytes), type=message_type)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InvalidRequestError(f"body is invalid: {str(error)[:300]}") from error


def _create_response(message: object) -> Response:
    return Response(msgspec.msgpack.encode(message), MSGPACK_TYPE)
