"""The routes of one client: uploads, models and lineages."""

import time
from collections.abc import Hashable

import msgspec

from fedkin.protocol.errors import EncodingRequiredError, InvalidRequestError, UploadTooLargeError
from fedkin.protocol.messages import ClientStatus, ModelEnvelope, ModelInfo, Receipt
from fedkin.protocol.schema import Buffer, view_bytes
from fedkin.server import metrics
from fedkin.server.authentication import Caller, is_admin_token
from fedkin.server.http.exchange import SAFETENSORS_TYPE, Request, Response, create_json_response
from fedkin.server.http.routing import route
from fedkin.server.models import ModelReply
from fedkin.server.node import Node

CLIENT_PATH = "/v1/federations/{federation}/clients/{client_id}"


class ClientRoutes:
    def __init__(self, node: Node) -> None:
        self._node = node

    @route("PUT", CLIENT_PATH + "/uploads/{sequence}", "client", Receipt | bytes, bytes, query=("return",))
    async def put_upload(self, request: Request) -> Response:
        """Upload parameters, and with `return=model` get the new cloud model in the same exchange.

        The response is sent after the bytes and the record are on disk. A retry with the same sequence and
        parameters gets the same receipt from any node and changes nothing.
        """
        sequence = request.get_integer("sequence", minimum=1)
        return_value = request.parameters.get("return", "receipt")
        if return_value not in ("receipt", "model"):
            raise InvalidRequestError(
                f"return {return_value[:80]!r} is invalid: expected 'receipt' or 'model'"
            )
        caller = await self._authenticate(request, allow_admin=False)
        try:
            body = await request.receive_body(_get_client_key(request), caller.schema.max_body_bytes)
        except UploadTooLargeError as error:
            raise UploadTooLargeError(f"{error}{caller.schema.upload_hint}") from None
        if return_value == "receipt":
            receipt = await self._node.service.upload(caller, sequence, body)
            response = create_json_response(receipt)
            response.headers += [("fedkin-round-id", str(receipt.round_id)), self._create_endpoints_header()]
        else:
            response = self._create_model_response(
                caller, await self._node.service.sync(caller, sequence, body)
            )
        duration_s = time.monotonic() - request.start_time
        (metrics.SYNC_DURATION if return_value == "model" else metrics.UPLOAD_DURATION).observe(duration_s)
        response.headers.append(("server-timing", f"total;dur={duration_s * 1000:.1f}"))
        return response

    @route("GET", CLIENT_PATH + "/model", "client_or_admin", bytes, query=("min_version",))
    async def get_model(self, request: Request) -> Response:
        """Get the current cloud model.

        The safetensors metadata key `fedkin` holds a ModelEnvelope as JSON. Without `min_version` the read
        is linearizable or refused. With it, a node without a quorum may answer with an older model, labeled
        stale.
        """
        min_version = request.get_integer("min_version") if "min_version" in request.parameters else None
        caller = await self._admit_read(request, returns_payload=True)
        reply = await self._node.service.get_model(caller, min_version)
        if reply.envelope.model.version:
            _check_encoding(request, caller)
        return self._create_model_response(caller, reply)

    @route("GET", CLIENT_PATH + "/initial-model", "client_or_admin", bytes)
    async def get_initial_model(self, request: Request) -> Response:
        """Get version 0, whatever the current version is. The encoding `int8` is relative to it."""
        caller = await self._admit_read(request, returns_payload=True)
        runtime = self._node.context.registry.get_active_runtime(caller.federation)
        info = ModelInfo(caller.client_id, 0, runtime.federation.definition.initial_digest, [])
        header = caller.schema.create_header(msgspec.json.encode(ModelEnvelope(info)), is_initial=True)
        return _create_tensor_response(header, runtime.initial_payload)

    @route("GET", CLIENT_PATH + "/models/{version}/lineage", "client_or_admin", ModelInfo)
    async def get_lineage(self, request: Request) -> Response:
        """Get the digest and the weighted inputs of one version of the cloud model."""
        version = request.get_integer("version")
        caller = await self._admit_read(request, returns_payload=False)
        return create_json_response(await self._node.service.get_lineage(caller, version))

    @route("GET", CLIENT_PATH + "/uploads/{sequence}", "client_or_admin", bytes)
    async def get_upload(self, request: Request) -> Response:
        """Get the parameters of a retained upload."""
        sequence = request.get_integer("sequence", minimum=1)
        caller = await self._admit_read(request, returns_payload=True)
        _check_encoding(request, caller)
        return _create_tensor_response(
            caller.schema.header, await self._node.service.get_upload(caller, sequence)
        )

    @route("GET", CLIENT_PATH, "client_or_admin", ClientStatus)
    async def get_client_status(self, request: Request) -> Response:
        """Get the client's highest sequence and version, linearizably."""
        caller = await self._admit_read(request, returns_payload=False)
        return create_json_response(await self._node.service.get_client_status(caller))

    async def _authenticate(self, request: Request, *, allow_admin: bool) -> Caller:
        federation, client_id = request.get_name("federation"), request.get_name("client_id")
        return await self._node.service.authenticate(
            federation, client_id, request.token, allow_admin=allow_admin
        )

    async def _admit_read(self, request: Request, *, returns_payload: bool) -> Caller:
        caller = await self._authenticate(request, allow_admin=True)
        # An audit must not use up the rate of the client that it reads.
        client_key = None if is_admin_token(self._node.config, request.token) else _get_client_key(request)
        request.admit(client_key, caller.schema.declared.size_bytes if returns_payload else 0)
        return caller

    def _create_model_response(self, caller: Caller, reply: ModelReply) -> Response:
        envelope = reply.envelope
        response = _create_tensor_response(
            caller.schema.create_header(msgspec.json.encode(envelope), is_initial=not envelope.model.version),
            reply.payload,
        )
        response.headers += [
            ("fedkin-version", str(envelope.model.version)),
            ("fedkin-stale", "true" if envelope.is_stale else "false"),
            self._create_endpoints_header(),
        ]
        if envelope.receipt is not None:
            response.headers.append(("fedkin-round-id", str(envelope.receipt.round_id)))
        return response

    def _create_endpoints_header(self) -> tuple[str, str]:
        return "fedkin-endpoints", ",".join(self._node.get_healthy_endpoints())


def _check_encoding(request: Request, caller: Caller) -> None:
    if caller.schema.encoding != "float32" and not request.knows_encodings:
        raise EncodingRequiredError(
            f'federation {caller.federation!r} has encoding = "{caller.schema.encoding}": upgrade the client '
            "to fedkin 0.2.0 or later, or send the header 'Accept: */*' and decode the response as the HTTP "
            "API's documentation specifies"
        )


def _get_client_key(request: Request) -> Hashable:
    return request.parameters["federation"], request.parameters["client_id"]


def _create_tensor_response(header: bytes, payload: Buffer) -> Response:
    return Response(b"".join((header, view_bytes(payload).data)), SAFETENSORS_TYPE)
