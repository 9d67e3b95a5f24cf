"""The routes of one client: uploads, models and lineages."""

import contextlib
import functools
import time
from collections.abc import Hashable, Iterator

import msgspec

from fedkin.ledger.sequences import contains_sequence
from fedkin.protocol.differences import BASE_HEADER, CONTENT_CODING, Base
from fedkin.protocol.errors import (
    FedkinError,
    InvalidRequestError,
    ModelPendingError,
    ModelReplacedError,
    NotFoundError,
    OutcomeUnknownError,
    UnavailableError,
    UploadTooLargeError,
)
from fedkin.protocol.messages import ClientStatus, ModelEnvelope, ModelInfo, Receipt, Shape, format_etag
from fedkin.protocol.resumption import OFFSET_HEADER, PartialUpload
from fedkin.protocol.schema import Buffer, view_bytes
from fedkin.protocol.transfer import MAX_COUNTER
from fedkin.server.http import differences
from fedkin.server.http.admission import Admission
from fedkin.server.http.exchange import SAFETENSORS_TYPE, Request, Response, create_json_response
from fedkin.server.http.partial_bodies import MEMORY_FRACTION, PartialBodies
from fedkin.server.http.ranges import select_range
from fedkin.server.http.rate_limits import UploadQuota
from fedkin.server.http.routing import route
from fedkin.server.monitoring import metrics
from fedkin.server.node import Node
from fedkin.server.operations.models import ModelReply, create_initial_model
from fedkin.server.state.authentication import Caller, get_client
from fedkin.server.state.base_versions import check_base_version, check_refusals
from fedkin.server.timeouts import MAX_RETRY_QUEUE_DELAY_S, UPLOAD_TIMEOUT_S

CLIENT_PATH = "/v1/federations/{federation}/clients/{client_id}"


class ClientRoutes:
    def __init__(self, node: Node, admission: Admission, quota: UploadQuota) -> None:
        self._node = node
        self._admission = admission
        self._quota = quota
        self._bases = differences.BaseLoader(node)
        self._partial_bodies = PartialBodies(int(MEMORY_FRACTION * node.config.max_admitted_bytes))
        self._purge_count = 0
        self._endpoint_headers: list[tuple[str, str]] = []

    def handle_tick(self) -> None:
        """Call it for each heartbeat."""
        self._endpoint_headers, cluster = [], self._node.context.state.cluster
        if (purge_count := len(cluster.deleted_federations) + cluster.erasure_count) != self._purge_count:
            self._purge_count = purge_count
            self._partial_bodies.remove_unauthorized_bodies()

    @route("PUT", CLIENT_PATH + "/uploads/{sequence}", "client", Receipt | bytes, bytes, query=("return",))
    async def put_upload(self, request: Request) -> Response:
        """Upload parameters, and with `return=model` get the new cloud model in the same exchange.

        The response is sent after the bytes and the record are on disk. A retry with the same sequence and
        parameters gets the same receipt from any node and changes nothing. If it has the header
        `Fedkin-Digest`, a node that has the upload answers without reading the body. A new upload is a
        conflict if its header `Fedkin-Min-Version` is above the client's version. With `Fedkin-Base`, both
        bodies may be differences from that model. `Upload-Offset` continues an interrupted body.
        `Fedkin-Base-Version` is the version that the parameters were trained from. If a rollback has replaced
        it, or without it `Fedkin-Min-Version`, the error is `model_replaced`.
        """
        sequence = request.get_integer("sequence", minimum=1)
        min_version = request.get_integer("fedkin-min-version")
        return_value = request.parameters.get("return", "receipt")
        if return_value not in ("receipt", "model"):
            raise InvalidRequestError(
                f"return {return_value[:80]!r} is invalid: expected 'receipt' or 'model'"
            )
        caller, service = request.caller, self._node.service
        if receipt := self._find_named_receipt(request, sequence):
            start_time = time.monotonic()
            deadline = start_time + UPLOAD_TIMEOUT_S - caller.waited_s
            is_queue_long = self._admission.get_queue_delay_s("read") > MAX_RETRY_QUEUE_DELAY_S
            returns_payload = return_value == "model" and not is_queue_long
            # Only a linearizable read shows a revocation that this node has missed.
            await service.get_client_status(_admit_read(request, returns_payload=returns_payload))
            if return_value == "receipt":
                return _add_server_timing(self._create_receipt_response(receipt), start_time)
            if is_queue_long:
                raise ModelPendingError(
                    f"the upload is saved in round {receipt.round_id}; read its model", receipt
                )
            base = await self._load_base(request)
            model = await service.read_synced_model(caller, receipt, deadline)
            return _add_server_timing(await self._create_model_response(caller, model, base), start_time)
        has_base = "fedkin-base-version" in request.headers
        base_version = request.get_integer("fedkin-base-version", maximum=MAX_COUNTER) if has_base else None
        floor = min_version if "fedkin-min-version" in request.headers else MAX_COUNTER
        context, returns_model = self._node.context, return_value == "model"
        try:
            caller = await check_base_version(context, caller, sequence, base_version, floor)
        except ModelReplacedError:
            if not has_base and context.state.cluster.level >= 2:
                body = await self._receive_body(request, sequence, await self._load_base(request))
                await check_refusals(context, caller, sequence, body, returns_model, is_replaced=True)
            raise
        with self._charge_quota(caller, sequence):
            base = await self._load_base(request)
            body = await self._receive_body(request, sequence, base)
            if not has_base:
                await check_refusals(context, caller, sequence, body, returns_model, is_replaced=False)
            start_time = time.monotonic()
            if return_value == "receipt":
                response = self._create_receipt_response(
                    await service.upload(caller, sequence, body, min_version)
                )
            else:
                response = await self._create_model_response(
                    caller, await service.sync(caller, sequence, body, min_version), base
                )
        duration_s = time.monotonic() - start_time
        (metrics.SYNC_DURATION if return_value == "model" else metrics.UPLOAD_DURATION).observe(duration_s)
        self._node.usage.record_upload(caller.federation, duration_s)
        return _add_server_timing(response, start_time)

    @route("GET", CLIENT_PATH + "/uploads/{sequence}/partial", "client", PartialUpload)
    async def get_partial_upload(self, request: Request) -> Response:
        """Get the size and the digest of what this node has of an interrupted body, and end its reception."""
        sequence = request.get_integer("sequence", minimum=1)
        caller = _admit_read(request, returns_payload=False)
        partial = await self._partial_bodies.describe_body(_get_client_key(caller), sequence)
        return Response(msgspec.json.encode(partial), headers=[(OFFSET_HEADER, str(partial.offset))])

    @route("GET", CLIENT_PATH + "/model", "client_or_owner", bytes, query=("min_version",))
    async def get_model(self, request: Request) -> Response:
        """Get the current cloud model.

        The safetensors metadata key `fedkin` holds a ModelEnvelope as JSON. Without `min_version` the read
        is linearizable or refused. With it, a node without a quorum may answer with an older model, labeled
        stale. If `If-None-Match` has the model's `ETag`, the status is 304 and there is no body.
        """
        min_version = request.get_integer("min_version") if "min_version" in request.parameters else None
        caller, etag = request.caller, request.headers.get("if-none-match")
        client_key = _get_client_key(caller)
        if etag and self._node.is_serving:
            request.admit(client_key, 0)
            if headers := await self._validate_etag(caller, etag, min_version):
                return Response(b"", SAFETENSORS_TYPE, 304, headers)
        request.admit(client_key, caller.schema.declared.size_bytes)
        base = await self._load_base(request)
        reply = await self._node.service.get_model(caller, min_version)
        if reply.envelope.is_stale and request.has_preference("failover"):
            raise UnavailableError("this node has no quorum, so its model may be stale")
        response = await self._create_model_response(caller, reply, base)
        if etag and _matches_etag(etag, dict(response.headers)["etag"]):
            response.status = 304
        return select_range(request, response)

    @route("GET", CLIENT_PATH + "/initial-model", "client_or_owner", bytes, query=("shape",))
    async def get_initial_model(self, request: Request) -> Response:
        """Get version 0, whatever the current version is. The encoding `int8` is relative to it.

        With `shape`, the body has the initial parameters of that shape instead.
        """
        caller = _admit_read(request, returns_payload=True)
        await self._node.context.ledger.wait_until_current()
        runtime, client = get_client(self._node.context, caller)
        shape_index = runtime.shapes.find_index(digest := request.parameters.get("shape"))
        if digest is not None and shape_index is None:
            raise NotFoundError(f"federation {caller.federation!r} has no shape {digest[:80]!r}")
        info, payload, schema = create_initial_model(runtime, client, 0, shape_index)
        header = schema.create_header(msgspec.json.encode(ModelEnvelope(info)), is_initial=True)
        return select_range(request, _create_tensor_response(header, payload))

    @route("GET", CLIENT_PATH + "/shapes", "client_or_owner", list[Shape])
    async def list_shapes(self, request: Request) -> Response:
        """List the federation's shapes, oldest first. An upload may have any of them."""
        caller = _admit_read(request, returns_payload=True)
        await self._node.context.ledger.wait_until_current()
        shapes = get_client(self._node.context, caller)[0].shapes.descriptions
        return create_json_response([Shape(each.tensors, each.initial_digest) for each in shapes])

    @route("GET", CLIENT_PATH + "/models/{version}", "client_or_owner", bytes)
    async def get_version(self, request: Request) -> Response:
        """Get one version of the cloud model, as long as all of its inputs are retained."""
        version = request.get_integer("version")
        caller = _admit_read(request, returns_payload=True)
        reply = await self._node.service.get_version(caller, version)
        return select_range(request, await self._create_model_response(caller, reply, None))

    @route("GET", CLIENT_PATH + "/models/{version}/lineage", "client_or_viewer", ModelInfo)
    async def get_lineage(self, request: Request) -> Response:
        """Get the digest and the weighted inputs of one version of the cloud model."""
        version = request.get_integer("version")
        caller = _admit_read(request, returns_payload=False)
        return create_json_response(await self._node.service.get_lineage(caller, version))

    @route("GET", CLIENT_PATH + "/uploads/{sequence}", "client_or_owner", bytes)
    async def get_upload(self, request: Request) -> Response:
        """Get the parameters of a retained upload."""
        sequence = request.get_integer("sequence", minimum=1)
        caller = _admit_read(request, returns_payload=True)
        schema, payload = await self._node.service.get_upload(caller, sequence)
        return select_range(request, _create_tensor_response(schema.header, payload))

    @route("GET", CLIENT_PATH, "client_or_viewer", ClientStatus)
    async def get_client_status(self, request: Request) -> Response:
        """Get the client's highest sequence and version, linearizably."""
        caller = _admit_read(request, returns_payload=False)
        return create_json_response(await self._node.service.get_client_status(caller))

    async def _load_base(self, request: Request) -> Base | None:
        if BASE_HEADER not in request.headers:
            return None
        return await self._bases.load_base(request, _get_client_key(request.caller))

    async def _receive_body(self, request: Request, sequence: int, base: Base | None) -> Buffer:
        """Return the plain body, whatever form it was sent in."""
        schema, client_key = request.caller.schema, _get_client_key(request.caller)
        coding = CONTENT_CODING if base else "identity"
        extra_bytes = differences.EXTRA_PAYLOAD_COUNT * schema.size_bytes if base else 0
        is_authorized = functools.partial(self._is_authorized, request.caller)
        try:
            body = await self._partial_bodies.receive_body(
                request, client_key, sequence, coding, extra_bytes, is_authorized
            )
        except UploadTooLargeError as error:
            await self._node.service.check_shapes_current(request.caller, time.monotonic())
            raise UploadTooLargeError(f"{error}{schema.upload_hint}") from None
        return (
            await differences.decode_body(base, body) if base and differences.is_difference(request) else body
        )

    def _is_authorized(self, caller: Caller) -> bool:
        try:
            get_client(self._node.context, caller)
        except FedkinError:
            return False
        return True

    def _find_named_receipt(self, request: Request, sequence: int) -> Receipt | None:
        """Return the receipt if `Fedkin-Digest` names the client's latest upload."""
        if not (digest := request.headers.get("fedkin-digest")):
            return None
        upload = get_client(self._node.context, request.caller)[1].upload
        return (
            upload.get_receipt()
            if upload and (upload.sequence, upload.digest) == (sequence, digest)
            else None
        )

    @contextlib.contextmanager
    def _charge_quota(self, caller: Caller, sequence: int) -> Iterator[None]:
        """Enclose an upload. A refused one and a retry of a saved one store nothing, and are free."""
        runtime, client = get_client(self._node.context, caller)
        if contains_sequence(client.used_sequences, sequence):
            yield
            return
        client_key = _get_client_key(caller)
        self._quota.check(client_key, sequence)
        self._node.storage.reserve_upload(runtime)
        try:
            yield
        except OutcomeUnknownError:
            self._quota.charge(client_key, sequence, caller.schema.size_bytes)
            raise
        finally:
            self._node.storage.release_upload(runtime)
        self._quota.charge(client_key, sequence, caller.schema.size_bytes)

    async def _validate_etag(
        self, caller: Caller, etag: str, min_version: int | None
    ) -> list[tuple[str, str]] | None:
        """Return the headers of a 304 response if `etag` names the current model, linearizably."""
        try:
            await self._node.service.get_client_status(caller)
        except UnavailableError:
            if min_version is None:
                raise
            return None
        runtime, client = get_client(self._node.context, caller)
        digest = (
            client.model.blend.digest
            if client.model
            else create_initial_model(runtime, client, 0).info.digest
        )
        is_current = not client.needs_model and _matches_etag(etag, format_etag(client.version, digest))
        # The full read records that the client has the model of a rollback.
        if not is_current or client.version < (min_version or 0) or client.has_unread_rollback:
            return None
        return self._create_model_headers(client.version, digest, is_stale=False)

    def _create_receipt_response(self, receipt: Receipt) -> Response:
        response = create_json_response(receipt)
        response.headers += [("fedkin-round-id", str(receipt.round_id)), *self._create_endpoint_headers()]
        return response

    async def _create_model_response(self, caller: Caller, reply: ModelReply, base: Base | None) -> Response:
        envelope = reply.envelope
        response = _create_tensor_response(
            reply.schema.create_header(msgspec.json.encode(envelope), is_initial=not envelope.model.lineage),
            reply.payload,
        )
        response.headers += self._create_model_headers(
            envelope.model.version, envelope.model.digest, is_stale=envelope.is_stale
        )
        if envelope.receipt is not None:
            response.headers.append(("fedkin-round-id", str(envelope.receipt.round_id)))
        if base and envelope.model.lineage and base.schema.header == reply.schema.header:
            await differences.encode_response(base, response)
        return response

    def _create_model_headers(self, version: int, digest: str, *, is_stale: bool) -> list[tuple[str, str]]:
        return [
            ("etag", format_etag(version, digest)),
            ("fedkin-version", str(version)),
            ("fedkin-stale", "true" if is_stale else "false"),
            *self._create_endpoint_headers(),
        ]

    def _create_endpoint_headers(self) -> list[tuple[str, str]]:
        if not self._endpoint_headers:
            self._endpoint_headers = [("fedkin-endpoints", ",".join(self._node.get_healthy_endpoints()))]
            configuration = self._node.context.state.cluster.configuration
            if configuration.generation and not self._node.config.public_endpoint:
                self._endpoint_headers.append(("fedkin-node-count", str(configuration.node_count)))
        return self._endpoint_headers


def _matches_etag(condition: str, etag: str) -> bool:
    """Evaluate `If-None-Match` by the weak comparison (RFC 9110, 13.1.2). No tag of a model has a comma."""
    return any(
        each.strip().removeprefix("W/") in ("*", etag.removeprefix("W/")) for each in condition.split(",")
    )


def _admit_read(request: Request, *, returns_payload: bool) -> Caller:
    caller = request.caller
    request.admit(_get_client_key(caller), caller.schema.declared.size_bytes if returns_payload else 0)
    return caller


def _get_client_key(caller: Caller) -> Hashable | None:
    """Return None for the administrator: an audit must not use up the rate of the client that it reads."""
    return None if caller.credential_generation is None else (caller.federation, caller.client_id)


def _create_tensor_response(header: bytes, payload: Buffer) -> Response:
    return Response(header, SAFETENSORS_TYPE, payload=view_bytes(payload))


def _add_server_timing(response: Response, start_time: float) -> Response:
    response.headers.append(("server-timing", f"total;dur={(time.monotonic() - start_time) * 1000:.1f}"))
    return response
