"""The routes that export, import and move a federation. Bulk bodies are MessagePack."""

from typing import Annotated, TypeVar

import msgspec
import structlog

from fedkin.protocol.errors import InvalidRequestError
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES
from fedkin.protocol.transfer import (
    MAX_BATCH_PAYLOAD_BYTES,
    MAX_BATCH_PAYLOAD_COUNT,
    MSGPACK_TYPE,
    Counter,
    ExportCursor,
    ExportDefinition,
    PageRows,
    PhaseChange,
    PhaseStatus,
    UploadBatch,
)
from fedkin.server.http.admin_routes import FEDERATION_PATH
from fedkin.server.http.exchange import Request, Response, create_json_response, decode_json
from fedkin.server.http.routing import route
from fedkin.server.node import Node
from fedkin.server.transfer.exporter import Exporter
from fedkin.server.transfer.importer import Importer

MAX_IMPORT_BODY_BYTES = 4 * MAX_PAYLOAD_BYTES
MAX_MESSAGE_BYTES = 128 * 2**10

T = TypeVar("T")

_logger = structlog.get_logger()


class _PayloadRequest(msgspec.Struct):
    upload_ids: Annotated[list[Counter], msgspec.Meta(max_length=MAX_BATCH_PAYLOAD_COUNT)]


class TransferRoutes:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._exporter = Exporter(node)
        self._importer = Importer(node)

    @route("GET", FEDERATION_PATH + "/phase", "admin", PhaseStatus)
    async def get_phase(self, request: Request) -> Response:
        """Get a federation's phase, and the generation that a change must name."""
        return create_json_response(await self._node.admin.get_phase(request.get_name("federation")))

    @route("PUT", FEDERATION_PATH + "/phase", "admin", PhaseStatus, PhaseChange)
    async def change_phase(self, request: Request) -> Response:
        """Pause, resume or hand over a federation, or end its import."""
        name = request.get_name("federation")
        change = decode_json("body", await request.receive_body(None, MAX_MESSAGE_BYTES), PhaseChange)
        status = await self._node.admin.change_phase(name, change)
        _logger.info("phase_changed", federation=name, phase=status.phase)
        return create_json_response(status)

    @route("GET", FEDERATION_PATH + "/export", "admin", MSGPACK_TYPE)
    async def get_export_definition(self, request: Request) -> Response:
        """Get the tensors, initial parameters and settings with which an import starts."""
        return _create_response(await self._exporter.get_definition(request.get_name("federation")))

    @route("POST", FEDERATION_PATH + "/export/pages", "admin", MSGPACK_TYPE, MSGPACK_TYPE)
    async def read_export_page(self, request: Request) -> Response:
        """Get the receipts, lineages and clients that changed after a cursor."""
        name = request.get_name("federation")
        cursor = await _receive_message(request, MAX_MESSAGE_BYTES, ExportCursor)
        return _create_response(await self._exporter.read_page(name, cursor))

    @route("POST", FEDERATION_PATH + "/export/payloads", "admin", MSGPACK_TYPE, MSGPACK_TYPE)
    async def read_export_payloads(self, request: Request) -> Response:
        """Get the bytes of uploads of a page."""
        name = request.get_name("federation")
        message = await _receive_message(request, MAX_MESSAGE_BYTES, _PayloadRequest)
        return _create_response(await self._exporter.read_payloads(name, message.upload_ids))

    @route("PUT", FEDERATION_PATH + "/import", "admin", MSGPACK_TYPE, MSGPACK_TYPE)
    async def start_import(self, request: Request) -> Response:
        """Create a federation for an import, or get the progress of the same import."""
        name = request.get_name("federation")
        definition = await _receive_message(request, MAX_IMPORT_BODY_BYTES, ExportDefinition)
        if definition.name != name or not definition.source_id:
            raise InvalidRequestError(f"the export must have a source_id and the name {name!r}")
        return _create_response(await self._importer.start_import(definition))

    @route("POST", FEDERATION_PATH + "/import/uploads", "admin", None, MSGPACK_TYPE)
    async def import_uploads(self, request: Request) -> Response:
        """Import a batch of a page's uploads, with their bytes."""
        name = request.get_name("federation")
        batch = await _receive_message(request, MAX_PAYLOAD_BYTES + MAX_BATCH_PAYLOAD_BYTES, UploadBatch)
        await self._importer.import_uploads(name, batch)
        return Response(b"", status=204)

    @route("POST", FEDERATION_PATH + "/import/rows", "admin", None, MSGPACK_TYPE)
    async def import_rows(self, request: Request) -> Response:
        """Import a page's lineages and clients, after its uploads."""
        name = request.get_name("federation")
        await self._importer.import_rows(
            name, await _receive_message(request, MAX_IMPORT_BODY_BYTES, PageRows)
        )
        return Response(b"", status=204)


async def _receive_message(request: Request, max_bytes: int, message_type: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(await request.receive_body(None, max_bytes), type=message_type)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InvalidRequestError(f"body is invalid: {str(error)[:300]}") from error


def _create_response(message: object) -> Response:
    return Response(msgspec.msgpack.encode(message), MSGPACK_TYPE)
