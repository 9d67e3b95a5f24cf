"""The administrator's routes: federations, credentials and the cluster."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec
import structlog

from fedkin.ledger import lookups
from fedkin.ledger.state import Client, Federation, Upload
from fedkin.protocol.admin import (
    MAX_CLIENT_PAGE_SIZE,
    MAX_CREDENTIAL_COUNT,
    ClientSummary,
    CredentialsUpdate,
    LoggedChanges,
    Shard,
    StaleReads,
)
from fedkin.protocol.archive import PendingChanges
from fedkin.protocol.errors import InvalidRequestError, PermissionDeniedError
from fedkin.protocol.messages import ClusterStatus, FederationInfo, FederationSettings, FragmentReport
from fedkin.protocol.names import validate_name
from fedkin.protocol.schema import get_max_initial_body_bytes
from fedkin.protocol.usage import FederationUsage
from fedkin.server.http.client_routes import CLIENT_PATH
from fedkin.server.http.exchange import SAFETENSORS_TYPE, Request, Response, create_json_response, decode_json
from fedkin.server.http.routing import route
from fedkin.server.node import Node
from fedkin.server.operations.extensions import extend_federation
from fedkin.server.operations.finalization import finalize_upgrade
from fedkin.server.operations.preconditions import Precondition
from fedkin.server.state.phases import check_logged_time
from fedkin.server.state.visibility import filter_cluster_status
from fedkin.server.timeouts import COMPLETION_TIMEOUT_S
from fedkin.server.transfer.take_over import TakeOverService

FEDERATION_PATH = "/v1/federations/{federation}"
MAX_SETTINGS_BYTES = 64 * 2**10
MAX_CREDENTIALS_BYTES = 384 * MAX_CREDENTIAL_COUNT
MAX_REPORT_COUNT = 1000
MAX_SHARD_COUNT = 256

_logger = structlog.get_logger()


class AdminRoutes:
    def __init__(self, node: Node, take_over: TakeOverService) -> None:
        self._node = node
        self._take_over = take_over

    @route("GET", "/v1/federations", "viewer", list[FederationInfo], is_filtered=True)
    async def list_federations(self, request: Request) -> Response:
        """List the federations."""
        federations = await self._node.admin.list_federations()
        return create_json_response([each for each in federations if request.principal.can_see(each.name)])

    @route("POST", "/v1/cluster/finalize", "admin", ClusterStatus)
    async def finalize_upgrade(self, request: Request) -> Response:
        """End a rolling upgrade. Afterwards no node can return to the previous release."""
        await self._node.admin.wait_until_current()
        await finalize_upgrade(self._node.context, (await self._node.get_cluster_status()).nodes)
        return create_json_response(await self._node.get_cluster_status())

    @route("GET", "/v1/usage", "viewer", list[FederationUsage], is_filtered=True)
    async def list_usage(self, request: Request) -> Response:
        """List each federation's storage, and its recent uploads, refusals and latency."""
        await self._node.admin.wait_until_current()
        usages = await self._node.usage.list_cluster_usage()
        return create_json_response([each for each in usages if request.principal.can_see(each.name)])

    @route("PUT", FEDERATION_PATH, "admin", FederationInfo, bytes, query=("settings",), can_be_pending=True)
    async def create_federation(self, request: Request) -> Response:
        """Create a federation from its initial parameters. Repeating the same request changes nothing."""
        name = request.get_name("federation")
        settings = decode_json("settings", request.parameters.get("settings", "{}"), FederationSettings)
        body = await request.receive_body(None, get_max_initial_body_bytes(settings.encoding))
        federation = await self._node.admin.create_federation(name, body, settings)
        _logger.info("federation_created", federation=name)
        return await self._finish_change(request, name, federation, invalidates_tokens=False)

    @route("GET", FEDERATION_PATH, "viewer", FederationInfo)
    async def get_federation(self, request: Request) -> Response:
        """Get a federation's schema, settings and client count."""
        federation = await self._node.admin.get_federation(request.get_name("federation"))
        return create_json_response(federation)

    @route("GET", FEDERATION_PATH + "/parameters", "owner", bytes)
    async def get_initial_parameters(self, request: Request) -> Response:
        """Get a federation's initial parameters."""
        body = await self._node.admin.get_initial_parameters(request.get_name("federation"))
        return request.admit_response(Response(body, SAFETENSORS_TYPE))

    @route(
        "PUT",
        FEDERATION_PATH + "/parameters",
        "owner",
        FederationInfo,
        bytes,
        query=("history_id", "generation"),
        can_be_pending=True,
    )
    async def extend_federation(self, request: Request) -> Response:
        """Add tensors, and rows along their first axis. The body is the whole larger model.

        It gives the initial values of what is added. If the federation has that shape, nothing changes.
        `generation` is that of the settings.
        """
        name = request.get_name("federation")
        encoding = (await self._node.admin.read_federation(name)).settings.encoding
        body = await request.receive_body(None, get_max_initial_body_bytes(encoding))
        federation = await extend_federation(self._node.admin, name, body, _get_change_precondition(request))
        _logger.info("federation_extended", federation=name, initial_digest=federation.initial_digest)
        return await self._finish_change(request, name, federation, invalidates_tokens=False)

    @route(
        "DELETE",
        FEDERATION_PATH,
        "owner",
        None,
        query=("confirm", "history_id", "generation", "is_logged", "credential_time_ms"),
        can_be_pending=True,
    )
    async def delete_federation(self, request: Request) -> Response:
        """Delete a federation with its clients, uploads and history. Only an import can reuse its name."""
        name = request.get_name("federation")
        if request.parameters.get("confirm") != name:
            raise InvalidRequestError(f"confirm must be the federation's name, {name!r}")
        await self._node.admin.wait_until_current()
        await self._node.archive.check_deletion(name)
        time_ms = await self._take_over.check_removal(name, get_credential_time(request), is_deletion=True)
        await self._node.admin.delete_federation(name, _get_change_precondition(request), time_ms)
        _logger.info("federation_deleted", federation=name)
        return await self._finish_change(request, name)

    @route(
        "PATCH",
        FEDERATION_PATH + "/settings",
        "owner",
        FederationInfo,
        FederationSettings,
        query=("history_id", "generation"),
        can_be_pending=True,
    )
    async def update_settings(self, request: Request) -> Response:
        """Change the settings that the body names. A new `weighting_rule` resets `rule_parameters`.

        A shorter retention needs `history_id` and `generation`.
        """
        name = request.get_name("federation")
        changes = decode_json("body", await request.receive_body(None, MAX_SETTINGS_BYTES), dict[str, Any])

        def apply_changes(settings: FederationSettings) -> FederationSettings:
            current = msgspec.to_builtins(settings)
            if changes.get("weighting_rule", current["weighting_rule"]) != current["weighting_rule"]:
                current["rule_parameters"] = {}
            current |= changes
            if current.get("client_sizes") == {}:
                del current["client_sizes"]
            changed = decode_json("body", msgspec.json.encode(current), FederationSettings)
            quotas = {(each.share, each.max_storage_bytes) for each in (settings, changed)}
            if request.principal.federation and len(quotas) > 1:
                raise PermissionDeniedError("share and max_storage_bytes need an owner of the whole cluster")
            return changed

        federation = await self._node.admin.update_settings(
            name, apply_changes, _get_change_precondition(request), list(changes)
        )
        _logger.info("settings_updated", federation=name, settings=msgspec.to_builtins(federation.settings))
        return await self._finish_change(request, name, federation, invalidates_tokens=False)

    @route(
        "POST",
        FEDERATION_PATH + "/credentials",
        "operator",
        None,
        CredentialsUpdate,
        query=("history_id", "is_logged", "should_wait"),
        can_be_pending=True,
    )
    async def set_credentials(self, request: Request) -> Response:
        """Enroll clients, or with `replace` rotate their tokens. Repeating the request changes nothing."""
        name = request.get_name("federation")
        update = decode_json(
            "body", await request.receive_body(None, MAX_CREDENTIALS_BYTES), CredentialsUpdate
        )
        for client_id in update.token_hashes:
            validate_name("client_id", client_id)
        client_ids, should_wait = list(update.token_hashes), _should_wait(request)
        is_named = not update.replace or update.token_hashes.keys() <= update.expected_generations.keys()
        precondition = get_precondition(request) if is_named else _get_change_precondition(request)
        await self._node.credentials.set_credentials(name, update, precondition)
        _logger.info(
            "credentials_set",
            federation=name,
            replace=update.replace,
            client_count=len(client_ids),
            first_client_id=client_ids[0],
        )
        return await self._finish_change(
            request, name, invalidates_tokens=update.replace, should_wait=should_wait
        )

    @route(
        "GET",
        FEDERATION_PATH + "/clients",
        "viewer",
        list[ClientSummary],
        query=("offset", "limit", "min_time_ms", "client_id"),
    )
    async def list_clients(self, request: Request) -> Response:
        """List up to `limit` clients (default and maximum 2,000) in the order of their enrollment."""
        name = request.get_name("federation")
        offset = request.get_integer("offset")
        limit = request.get_integer(
            "limit", minimum=1, maximum=MAX_CLIENT_PAGE_SIZE, default=MAX_CLIENT_PAGE_SIZE
        )
        min_time_ms = request.get_integer("min_time_ms")
        federation = await self._node.admin.read_federation(name)
        clients = federation.clients_by_index
        if (client_id := request.parameters.get("client_id")) is not None:
            clients = [federation.clients[client_id]] if client_id in federation.clients else []
        overriding_ids = set(federation.lifecycle.overriding_client_ids)
        if min_time_ms:
            clients = [client for client in clients if client.credential_time_ms >= min_time_ms]
        clients = clients[offset : offset + limit]
        uploads = await lookups.find_last_uploads(self._node.context.replica, clients)
        return create_json_response(
            [
                _summarize_client(federation, client, upload, client.client_id in overriding_ids)
                for client, upload in zip(clients, uploads, strict=True)
            ]
        )

    @route(
        "POST", FEDERATION_PATH + "/logged-changes", "owner", list[str], LoggedChanges, query=("history_id",)
    )
    async def repeat_changes(self, request: Request) -> Response:
        """Repeat the credential changes and erasures that a suspended federation lacks.

        The response lists the clients whose current model has an erased input.
        """
        name = request.get_name("federation")
        changes = decode_json("body", await request.receive_body(None, MAX_CREDENTIALS_BYTES), LoggedChanges)
        for client_id, state in changes.states.items():
            time_ms = max(state.time_ms, state.erased_time_ms, state.partition_time_ms)
            check_logged_time(f"client {client_id!r}", time_ms)
        dependent_ids = await self._node.credentials.repeat_changes(
            name, changes.states, get_precondition(request)
        )
        _logger.info("changes_repeated", federation=name, client_count=len(changes.states))
        return create_json_response(dependent_ids)

    @route(
        "DELETE",
        CLIENT_PATH + "/credential",
        "operator",
        None,
        query=("history_id", "generation", "is_logged", "should_wait"),
        can_be_pending=True,
    )
    async def revoke_client(self, request: Request) -> Response:
        """Revoke a client's token and stop blending its upload into new models."""
        federation, client_id = request.get_name("federation"), request.get_name("client_id")
        should_wait = _should_wait(request)
        await self._node.credentials.revoke_client(federation, client_id, _get_change_precondition(request))
        _logger.info("client_revoked", federation=federation, client_id=client_id)
        return await self._finish_change(request, federation, should_wait=should_wait)

    @route(
        "DELETE",
        CLIENT_PATH + "/data",
        "owner",
        list[str],
        query=("confirm", "history_id", "generation", "is_logged", "should_wait"),
        can_be_pending=True,
    )
    async def erase_client(self, request: Request) -> Response:
        """Revoke a client, and erase its uploads, profile and models.

        The response lists the clients whose current model has an erased input. Their next read rebuilds it.
        """
        federation, client_id = request.get_name("federation"), request.get_name("client_id")
        if request.parameters.get("confirm") != client_id:
            raise InvalidRequestError(f"confirm must be the client_id, {client_id!r}")
        should_wait = _should_wait(request)
        dependent_ids = await self._node.credentials.erase_client(
            federation, client_id, _get_change_precondition(request)
        )
        _logger.info("client_erased", federation=federation, client_id=client_id)
        return await self._finish_change(request, federation, dependent_ids, should_wait=should_wait)

    @route("GET", FEDERATION_PATH + "/pending-changes", "viewer", PendingChanges)
    async def get_pending_changes(self, request: Request) -> Response:
        """Get whether a federation's changes so far, or its deletion, are archived and known to all nodes."""
        name = request.get_name("federation")
        await self._node.admin.wait_until_current()
        if name not in self._node.context.state.cluster.deleted_federations:
            self._node.context.registry.get_runtime(name)
        return create_json_response(
            await self._wait_for_changes(request, name, self._node.stale_reads.find_stale_reads)
        )

    async def _finish_change(
        self,
        request: Request,
        name: str,
        result: object = None,
        *,
        invalidates_tokens: bool = True,
        should_wait: bool = True,
    ) -> Response:
        """Return `result`, with status 202 while a restore or a stale read could miss the change."""
        if should_wait:
            notify_nodes = self._node.stale_reads.notify_nodes if invalidates_tokens else _find_no_stale_reads
            pending = await self._wait_for_changes(request, name, notify_nodes)
        else:
            pending = PendingChanges(await self._node.archive.wait_until_archived(name, 0), "", None, False)
        if pending.is_complete:
            return Response(b"", status=204) if result is None else create_json_response(result)
        return create_json_response(pending if result is None else result, status=202)

    async def _wait_for_changes(
        self, request: Request, name: str, find_stale_reads: Callable[[], Awaitable[StaleReads]]
    ) -> PendingChanges:
        archive = self._node.archive
        archive_state, stale_reads = await asyncio.gather(
            archive.wait_until_archived(name, COMPLETION_TIMEOUT_S), find_stale_reads()
        )
        error = archive.describe_errors(name) if archive_state == "pending" else ""
        is_complete = archive_state not in ("pending", "unowned") and not stale_reads.node_indexes
        return PendingChanges(archive_state, error, stale_reads, is_complete)

    @route("GET", "/v1/cluster", "viewer", ClusterStatus, is_filtered=True)
    async def get_cluster_status(self, request: Request) -> Response:
        """Get each node's state and the number of further nodes that can be lost."""
        status = await self._node.get_cluster_status(request.principal.federation)
        return create_json_response(filter_cluster_status(status, request.principal))

    @route("GET", "/v1/cluster/stale-reads", "viewer", StaleReads, is_filtered=True)
    async def find_stale_reads(self, request: Request) -> Response:
        """Get the time for which a node that is cut off may still accept a token that is invalid by now."""
        await self._node.admin.wait_until_current()
        return create_json_response(await self._node.stale_reads.find_stale_reads())

    @route(
        "GET",
        "/v1/cluster/uploads",
        "viewer",
        list[FragmentReport],
        query=("after_upload_id", "limit", "shard_index", "shard_count"),
    )
    async def verify_uploads(self, request: Request) -> Response:
        """Read every fragment of the next `limit` retained uploads (default 100) and report on each."""
        after_upload_id = request.get_integer("after_upload_id")
        limit = request.get_integer("limit", minimum=1, maximum=MAX_REPORT_COUNT, default=100)
        shard_count = request.get_integer("shard_count", minimum=1, maximum=MAX_SHARD_COUNT, default=1)
        shard = Shard(request.get_integer("shard_index", maximum=shard_count - 1), shard_count)
        return create_json_response(await self._node.verify_uploads(after_upload_id, limit, shard))


def get_precondition(request: Request, arrived_at: float = math.inf) -> Precondition:
    generation = request.get_integer("generation") if "generation" in request.parameters else None
    return Precondition(
        request.is_abandoned, request.parameters.get("history_id", ""), generation, arrived_at
    )


def _get_change_precondition(request: Request) -> Precondition:
    """Call it after the body is received. A request that names no state expects that of its arrival."""
    is_named = {"history_id", "generation"} <= request.parameters.keys()
    return get_precondition(request, math.inf if is_named else time.monotonic() - request.get_age_s())


def get_credential_time(request: Request) -> int | None:
    return request.get_integer("credential_time_ms") if "credential_time_ms" in request.parameters else None


async def _find_no_stale_reads() -> StaleReads:
    return StaleReads([], 0.0)


def _should_wait(request: Request) -> bool:
    """A caller that polls `/pending-changes` notifies the nodes through that route."""
    return bool(request.get_integer("should_wait", maximum=1, default=1))


def _summarize_client(
    federation: Federation, client: Client, upload: Upload | None, is_overriding: bool
) -> ClientSummary:
    lifecycle = federation.lifecycle
    start_round_ids = [lifecycle.restore_point[0]] if lifecycle.restore_point else []
    if lifecycle.imported and lifecycle.imported.summary:
        start_round_ids.append(lifecycle.imported.summary.round_id)
    return ClientSummary(
        client.client_id,
        client.token_hash,
        client.highest_sequence,
        client.version,
        upload.received_at_s if upload else None,
        client.credential_time_ms,
        client.credential_generation,
        client.erased_time_ms,
        not start_round_ids or bool(upload and upload.round_id > max(start_round_ids)),
        client.erased_sequence,
        is_overriding,
        client.partition,
        client.partition_time_ms,
        client.erasure_floor_version,
        is_upload_undone=bool(upload and not client.upload),
    )
