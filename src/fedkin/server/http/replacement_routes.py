"""The routes of rollbacks, first models and partitions."""

import structlog

from fedkin.protocol.errors import NotFoundError
from fedkin.protocol.messages import Replacement
from fedkin.protocol.replacement import (
    MAX_LISTED_CLIENT_COUNT,
    FirstModelRequest,
    PartitionUpdate,
    RollbackPlan,
    RollbackRequest,
    RollbackStatus,
    RollbackTarget,
)
from fedkin.protocol.take_over import check_first_model_phase
from fedkin.server.http.admin_routes import FEDERATION_PATH, MAX_CREDENTIALS_BYTES, get_precondition
from fedkin.server.http.client_routes import CLIENT_PATH
from fedkin.server.http.exchange import Request, Response, create_json_response, decode_json
from fedkin.server.http.routing import route
from fedkin.server.node import Node
from fedkin.server.operations.partitions import plan_partition_update
from fedkin.server.operations.preconditions import Precondition, check_generation
from fedkin.server.replacement.rollbacks import RollbackService

_MAX_TARGET_BYTES = 68 * MAX_LISTED_CLIENT_COUNT
_MAX_FIRST_MODEL_BYTES = 1024

_logger = structlog.get_logger()


class ReplacementRoutes:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._rollbacks = RollbackService(node.context, node.admin)

    @route("GET", FEDERATION_PATH + "/rollback", "viewer", RollbackStatus)
    async def get_rollback(self, request: Request) -> Response:
        """Get the progress of the last rollback, and the preconditions of the next one."""
        return create_json_response(await self._rollbacks.get_status(request.get_name("federation")))

    @route("POST", FEDERATION_PATH + "/rollback-plan", "owner", RollbackPlan, RollbackTarget)
    async def plan_rollback(self, request: Request) -> Response:
        """Get what a rollback would change, without changing anything."""
        name = request.get_name("federation")
        target = decode_json("body", await request.receive_body(None, _MAX_TARGET_BYTES), RollbackTarget)
        return create_json_response(
            await self._rollbacks.plan_rollback(name, target, get_precondition(request))
        )

    @route("POST", FEDERATION_PATH + "/rollback", "owner", RollbackStatus, RollbackRequest)
    async def start_rollback(self, request: Request) -> Response:
        """Give clients a new version with the model that they had at a round or a time.

        The cluster finishes the rollback by itself. Repeating the request changes nothing.
        """
        name = request.get_name("federation")
        body = decode_json("body", await request.receive_body(None, _MAX_TARGET_BYTES), RollbackRequest)
        status = await self._rollbacks.start_rollback(
            name, body, Precondition(request.is_abandoned, body.history_id)
        )
        _logger.info(
            "rollback_started", federation=name, round_id=status.round_id, client_count=status.client_count
        )
        return create_json_response(status)

    @route(
        "PUT", CLIENT_PATH + "/first-model", "owner", Replacement, FirstModelRequest, query=("history_id",)
    )
    async def set_first_model(self, request: Request) -> Response:
        """Give a client that has not uploaded the current model of another. Repeating it changes nothing."""
        name, client_id = request.get_name("federation"), request.get_name("client_id")
        body = decode_json(
            "body", await request.receive_body(None, _MAX_FIRST_MODEL_BYTES), FirstModelRequest
        )
        federation = await self._node.admin.read_changeable_federation(name, get_precondition(request))
        check_first_model_phase(name, federation.lifecycle.phase)
        clients = federation.clients
        if unknown_ids := {client_id, body.like} - clients.keys():
            raise NotFoundError(f"client {min(unknown_ids)!r} is not enrolled in federation {name!r}")
        runtime, client, source = (
            self._node.context.registry.get_runtime(name),
            clients[client_id],
            clients[body.like],
        )
        if not any(
            (each.kind, each.source_client_id) == ("like", body.like) for each in client.replacements[-1:]
        ):
            if source.needs_model:
                await self._node.models.rebuild_model(runtime, source)
            check_generation(f"the model of client {client_id!r}", client.version, body.expected_version)
            await self._node.first_models.copy_model(runtime, client, source)
            _logger.info("first_model_set", federation=name, client_id=client_id, like=body.like)
        return create_json_response(client.replacements[-1])

    @route("PUT", FEDERATION_PATH + "/partitions", "owner", None, PartitionUpdate, query=("history_id",))
    async def set_partition(self, request: Request) -> Response:
        """Move clients into a partition. From then on, new models have only inputs of one partition."""
        name = request.get_name("federation")
        update = decode_json("body", await request.receive_body(None, MAX_CREDENTIALS_BYTES), PartitionUpdate)
        federation = await self._node.admin.read_changeable_federation(name, get_precondition(request))
        if records := plan_partition_update(federation, update):
            await self._node.admin.commit_record(*records)
            _logger.info(
                "partition_set",
                federation=name,
                partition=update.partition,
                client_count=len(records[0].changes),
            )
        return Response(b"", status=204)
