"""Sends single HTTP requests and records them. It has no retries and no checks that could hide a fault."""

import asyncio
import copy
import ssl
import time
from collections import OrderedDict, defaultdict
from typing import Self

import aiohttp
import msgspec
from msgspec.structs import replace

from faults.history import NO_RESPONSE, NOT_SENT, Fingerprint, HistoryWriter, Operation, OperationKind
from faults.workload import Workload, get_payload
from fedkin.protocol.differences import (
    BASE_HEADER,
    CONTENT_CODING,
    Base,
    DifferenceDeclinedError,
    decode_difference,
    encode_difference,
)
from fedkin.protocol.messages import ClientStatus, ErrorBody, ModelEnvelope, ModelInfo, Receipt, format_etag
from fedkin.protocol.schema import METADATA_KEY, Bytes, compute_digest

REQUEST_TIMEOUT_S = 15.0
INVALID_RESPONSE = "invalid_response"
KEPT_PAYLOAD_COUNT = 20_000
MAX_RECOMPUTED_PAYLOAD_BYTES = 16 * 2**10
"""The reference blend of larger payloads would delay the traffic."""


class Request(msgspec.Struct, frozen=True):
    kind: OperationKind
    client_id: str
    token: str
    sequence: int | None = None
    version: int | None = None
    body: bytes | None = None
    extra_fields: tuple[str, ...] = ()
    headers: dict[str, str] = {}
    has_old_token: bool = False
    is_proxied: bool = False
    shape: str | None = None
    base: Base | None = None
    """Both bodies may be differences from it. `body` is always the plain one."""
    difference: bytes | None = None
    """It is sent instead of `body`."""

    @property
    def path(self) -> str:
        """The path below the client's resource."""
        return {
            "upload": f"/uploads/{self.sequence}",
            "sync": f"/uploads/{self.sequence}?return=model",
            "get_upload": f"/uploads/{self.sequence}",
            "get_model": "/model" if self.version is None else f"/model?min_version={self.version}",
            "get_lineage": f"/models/{self.version}/lineage",
            "get_status": "",
            "get_initial_model": f"/initial-model?shape={self.shape}" if self.shape else "/initial-model",
            "get_shapes": "/shapes",
        }[self.kind]


class Response(msgspec.Struct):
    """The recorded operation and the raw response. `http_status` is None if there was no response."""

    operation: Operation
    http_status: int | None = None
    headers: dict[str, str] = {}
    body: bytes = b""


class Recorder:
    """An asynchronous context manager that owns the connections to the nodes."""

    def __init__(
        self,
        endpoints: list[str],
        ca_certificate: str | None,
        workload: Workload,
        writer: HistoryWriter,
        uses_differences: bool = False,
    ) -> None:
        self.endpoints = endpoints
        self.workload = workload
        self.writer = writer
        self.uses_differences = uses_differences
        self.bases: dict[str, dict[int, Base]] = defaultdict(dict)
        """With `uses_differences`, each received model by client_id and version."""
        self.is_final = False
        self.synced_uploads: set[tuple[str, int]] = set()
        self._sent_payloads: OrderedDict[str, tuple[int, Bytes]] = OrderedDict()
        self._models_by_etag: dict[str, dict[str, ModelInfo]] = defaultdict(dict)
        self._session = _create_session(ssl.create_default_context(cadata=ca_certificate))

    def copy_with_connections(self, tls: ssl.SSLContext | None) -> Self:
        """Return a recorder for the running event loop, which shares all but the connections."""
        recorder = copy.copy(self)
        recorder._session = _create_session(tls)
        return recorder

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._session.close()

    async def send_request(
        self, node_index: int, request: Request, timeout_s: float = REQUEST_TIMEOUT_S
    ) -> Response:
        """Send `request` once. A cancelled call is recorded with the error `NO_RESPONSE`."""
        operation = Operation(
            kind=request.kind,
            client_id=request.client_id,
            node_index=node_index,
            sequence=request.sequence,
            version=request.version,
            sent=self.workload.compute_fingerprint(request.body) if request.body else None,
            extra_fields=request.extra_fields,
            start_s=time.time(),
            end_s=0.0,
            error=NO_RESPONSE,
            is_final=self.is_final,
            has_old_token=request.has_old_token,
            is_proxied=request.is_proxied,
            has_difference_request=bool(request.difference),
        )
        if request.body and operation.sent:
            self._keep_payload(operation.sent, get_payload(request.body))
        response = Response(operation)
        federation = self.writer.header.federation
        headers = {"Authorization": f"Bearer {request.token}", **request.headers}
        if request.base:
            headers[BASE_HEADER] = request.base.format_header()
        if request.difference:
            headers["Content-Encoding"] = CONTENT_CODING
        try:
            async with self._session.request(
                "PUT" if request.body else "GET",
                f"{self.endpoints[node_index]}/v1/federations/{federation}"
                f"/clients/{request.client_id}{request.path}",
                data=request.difference or request.body,
                headers=headers,
                expect100="fedkin-digest" in request.headers,
                timeout=aiohttp.ClientTimeout(total=timeout_s),
            ) as http_response:
                response.body = await http_response.read()
            response.http_status = http_response.status
            response.headers = {name.lower(): value for name, value in http_response.headers.items()}
            self._parse_response(request, response)
        except aiohttp.ClientConnectorError as error:
            operation.error, operation.message = NOT_SENT, repr(error.os_error)
        except (aiohttp.ClientError, TimeoutError) as error:
            operation.message = repr(error)[:200]
            operation.is_abandoned = isinstance(error, TimeoutError) and timeout_s < REQUEST_TIMEOUT_S
        except asyncio.CancelledError:
            operation.is_abandoned = True
            raise
        except (msgspec.DecodeError, DifferenceDeclinedError, ValueError, KeyError) as error:
            operation.error = INVALID_RESPONSE
            operation.message = f"status {response.http_status}, body {response.body[:100]!r}: {error!r}"
        finally:
            operation.end_s = time.time()
            self.writer.write_event(operation)
        return response

    def add_base(self, request: Request, base: Base) -> Request:
        """Return `request` with its body, if any, as a difference from `base`, if the schemas match."""
        if not request.body:
            return replace(request, base=base)
        if not request.body.startswith(header := base.schema.header):
            return request
        difference = encode_difference(base, header, get_payload(request.body))
        return replace(request, base=base, difference=difference)

    async def probe_readiness(self, node_index: int) -> int:
        """Return the status of a node's `/servingz`, or 502 if it does not answer. Nothing is recorded."""
        timeout = aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S)
        try:
            url = f"{self.endpoints[node_index]}/servingz"
            async with self._session.get(url, timeout=timeout) as response:
                await response.read()
                return response.status
        except (aiohttp.ClientError, TimeoutError):
            return 502

    def _keep_payload(self, sent: Fingerprint, payload: Bytes) -> None:
        """The rounding of an encoded model hides small errors from its projection, so it is recomputed."""
        if self.workload.schema.encoding != "float32" and len(payload) <= MAX_RECOMPUTED_PAYLOAD_BYTES:
            self._sent_payloads[sent.digest] = sent.shape_index, payload
            if len(self._sent_payloads) > KEPT_PAYLOAD_COUNT:
                self._sent_payloads.popitem(last=False)

    def _compute_reference_digest(self, model: ModelInfo) -> str | None:
        if not model.lineage or any(entry.digest not in self._sent_payloads for entry in model.lineage):
            return None
        inputs = (self._sent_payloads[entry.digest] for entry in model.lineage)
        return compute_digest(
            self.workload.shapes.blend_inputs(inputs, [each.weight for each in model.lineage])
        )

    def _parse_response(self, request: Request, response: Response) -> None:
        operation, body = response.operation, response.body
        if response.http_status == 304:
            # The node claims that this model is current, which the checker treats as if it had been sent.
            operation.model = self._models_by_etag[operation.client_id][request.headers["if-none-match"]]
            operation.error, operation.is_stale = None, response.headers.get("fedkin-stale") == "true"
            return
        if response.http_status not in (200, 201):
            error = msgspec.json.decode(body, type=ErrorBody)
            operation.error, operation.message = error.code, error.message
            operation.receipt = error.receipt
            return
        operation.error = None
        if request.base and response.headers.get("content-encoding") == CONTENT_CODING:
            body, operation.has_difference_response = bytes(decode_difference(request.base, body)), True
        if operation.kind == "upload":
            operation.receipt = msgspec.json.decode(body, type=Receipt)
        elif operation.kind == "get_status":
            operation.status = msgspec.json.decode(body, type=ClientStatus)
        elif operation.kind == "get_lineage":
            operation.model = msgspec.json.decode(body, type=ModelInfo)
        elif operation.kind != "get_shapes":
            operation.received = self.workload.compute_fingerprint(body)
        if operation.kind in ("sync", "get_model"):
            header = msgspec.json.decode(body[8 : 8 + int.from_bytes(body[:8], "little")])
            envelope = msgspec.json.decode(header["__metadata__"][METADATA_KEY], type=ModelEnvelope)
            operation.model, operation.is_stale = envelope.model, envelope.is_stale
            operation.receipt = envelope.receipt
            models = self._models_by_etag[operation.client_id]
            models[format_etag(envelope.model.version, envelope.model.digest)] = envelope.model
            operation.reference_digest = self._compute_reference_digest(envelope.model)
            if self.uses_differences:
                model, schema = envelope.model, self.workload.find_schema(body)[1]
                base = Base(schema, model.version, model.digest, get_payload(body))
                self.bases[operation.client_id][model.version] = base
            if envelope.receipt:
                self.synced_uploads.add((envelope.receipt.client_id, envelope.receipt.sequence))


def _create_session(tls: ssl.SSLContext | None) -> aiohttp.ClientSession:
    connector = aiohttp.TCPConnector(limit=0, keepalive_timeout=2, ssl=tls or True)
    return aiohttp.ClientSession(connector=connector, middlewares=(_forbid_retry,))


async def _forbid_retry(
    request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """Stop aiohttp from resending a PUT after a disconnect, which would record two attempts as one."""
    try:
        return await handler(request)
    except aiohttp.ClientConnectorError:
        raise
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        raise aiohttp.ClientError(repr(error)) from error
