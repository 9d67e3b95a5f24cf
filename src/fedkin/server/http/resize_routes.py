"""The routes that change the set of nodes."""

import structlog

from fedkin.protocol.resize import ResizeRequest, ResizeStatus
from fedkin.server.http.exchange import Request, Response, create_json_response, decode_json
from fedkin.server.http.routing import route
from fedkin.server.resize import service
from fedkin.server.state.context import NodeContext

_MAX_BODY_BYTES = 2**16

_logger = structlog.get_logger()


class ResizeRoutes:
    def __init__(self, context: NodeContext) -> None:
        self._context = context

    @route("GET", "/v1/cluster/resize", "admin", ResizeStatus)
    async def get_resize_status(self, request: Request) -> Response:
        """Get the cluster's members, and the progress of a running resize."""
        return create_json_response(await service.read_resize_status(self._context))

    @route("PUT", "/v1/cluster/resize", "admin", ResizeStatus, ResizeRequest)
    async def begin_resize(self, request: Request) -> Response:
        """Begin a resize, which the nodes complete by themselves."""
        body = decode_json("body", await request.receive_body(None, _MAX_BODY_BYTES), ResizeRequest)
        status = await service.begin_resize(self._context, body)
        _logger.info("resize_requested", generation=body.generation, node_count=len(body.members))
        return create_json_response(status)

    @route("DELETE", "/v1/cluster/resize", "admin", ResizeStatus, query=("generation",))
    async def cancel_resize(self, request: Request) -> Response:
        """Cancel the resize to `generation`, unless the cluster has switched to it."""
        generation = request.get_integer("generation", minimum=1)
        return create_json_response(await service.cancel_resize(self._context, generation))
