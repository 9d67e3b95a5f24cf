"""The routes that resume a federation from the archive, and that override the archive."""

import structlog

from fedkin.object_store import open_store
from fedkin.protocol.archive import TakeOverPlan, TakeOverRequest, TakeOverResult
from fedkin.protocol.errors import ConflictError
from fedkin.server.backup.restore_start import RestoreStarter
from fedkin.server.http.admin_routes import FEDERATION_PATH, MAX_CREDENTIALS_BYTES
from fedkin.server.http.exchange import Request, Response, create_json_response, decode_json
from fedkin.server.http.routing import route
from fedkin.server.node import Node
from fedkin.server.operations.preconditions import Precondition
from fedkin.server.transfer.take_over import TakeOverService

_logger = structlog.get_logger()


class ArchiveRoutes:
    def __init__(self, node: Node, take_over: TakeOverService) -> None:
        self._archive = node.archive
        self._take_over = take_over
        url = node.config.archive
        self._restores = RestoreStarter(node, open_store(url), take_over) if url else None

    @route("GET", FEDERATION_PATH + "/take-over", "operator", TakeOverPlan, query=("is_rehearsal",))
    async def get_take_over_plan(self, request: Request) -> Response:
        """Get the archived changes that a federation lacks, and whether another owner still runs."""
        name, is_rehearsal = request.get_name("federation"), request.get_integer("is_rehearsal", maximum=1)
        plan = await self._take_over.get_plan(name, is_rehearsal=bool(is_rehearsal))
        return create_json_response(plan)

    @route("POST", FEDERATION_PATH + "/take-over", "owner", TakeOverResult, TakeOverRequest)
    async def resume_federation(self, request: Request) -> Response:
        """Repeat the archived changes, and serve a suspended federation as its owner or as a rehearsal."""
        name = request.get_name("federation")
        body = decode_json("body", await request.receive_body(None, MAX_CREDENTIALS_BYTES), TakeOverRequest)
        result = await self._take_over.resume_federation(
            name,
            body,
            Precondition(request.is_abandoned, body.history_id),
            may_set_quotas=not request.principal.federation,
        )
        if not body.is_dry_run:
            _logger.info("phase_changed", federation=name, phase="active", is_rehearsal=body.is_rehearsal)
        return create_json_response(result)

    @route(
        "PUT",
        FEDERATION_PATH + "/archive-restore",
        "admin",
        None,
        query=("replaces", "origin_id", "previous", "accepts_missing", "wait_s"),
    )
    async def start_archive_restore(self, request: Request) -> Response:
        """Let the nodes import a federation from its continuous backup. It is suspended once it can serve.

        A replacement first reads the whole backup. If that outlasts `wait_s`, the status is 202 and nothing
        has changed: repeat the request.
        """
        if not self._restores:
            raise ConflictError(
                "this cluster has no archive: if the lost cluster had one, name it with 'fedkin cluster "
                "archive set', and otherwise restore a backup file"
            )
        origin_id, replaced_id = (request.parameters.get(key, "") for key in ("origin_id", "replaces"))
        is_started = await self._restores.start_restore(
            request.get_name("federation"),
            origin_id,
            replaced_id,
            request.get_integer("previous"),
            Precondition(request.is_abandoned),
            accepts_missing=bool(request.get_integer("accepts_missing", maximum=1)),
            timeout_s=request.get_integer("wait_s", maximum=3600) or None,
        )
        return Response(b"", status=204 if is_started else 202)

    @route("POST", "/v1/cluster/archive/skip-check", "admin", None)
    async def skip_archive_check(self, request: Request) -> Response:
        """Let a start of all nodes serve without the archive. The check follows when the archive returns."""
        self._archive.skip_start_check()
        return Response(b"", status=204)

    @route("POST", "/v1/cluster/archive/confirm-move", "admin", None)
    async def confirm_cluster_move(self, request: Request) -> Response:
        """Let a cluster write to the archive again after a majority of its nodes has got new addresses."""
        await self._archive.confirm_move()
        return Response(b"", status=204)

    @route("POST", "/v1/cluster/archive/reset", "admin", None)
    async def reset_archive(self, request: Request) -> Response:
        """Give up a lost or outdated archive, and write every federation to the configured one, if any."""
        await self._archive.reset_archive()
        _logger.warning("archive_reset")
        return Response(b"", status=204)
