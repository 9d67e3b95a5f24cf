"""The dashboard's files, which hold no data and need no token, and its data, which needs a viewer's."""

import asyncio
import contextlib
import importlib.resources

import msgspec

from fedkin.protocol.errors import FedkinError, InvalidRequestError, NotFoundError
from fedkin.protocol.names import MAX_SEQUENCE
from fedkin.server.dashboard.activity import Activity, ActivityRecorder
from fedkin.server.dashboard.client_history import (
    MAX_PAGE_VERSION_COUNT,
    ClientHistory,
    HistoryReader,
    NeighborSummary,
)
from fedkin.server.dashboard.client_table import ClientPage, ClientQuery
from fedkin.server.dashboard.fleet import Fleet, FleetView
from fedkin.server.dashboard.overview import Overview, create_overview
from fedkin.server.dashboard.signals import FleetSignals, SignalView
from fedkin.server.http.admin_routes import FEDERATION_PATH
from fedkin.server.http.client_routes import CLIENT_PATH
from fedkin.server.http.exchange import Request, Response, create_json_response
from fedkin.server.http.routing import route
from fedkin.server.node import Node
from fedkin.server.state.authentication import find_admin_caller

MAX_PAGE_CLIENT_COUNT = 500

_CONTENT_TYPES = {"html": "text/html", "css": "text/css", "js": "text/javascript", "svg": "image/svg+xml"}
_FILE_HEADERS = [
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
    ),
    ("referrer-policy", "no-referrer"),
]


class DashboardRoutes:
    def __init__(self, node: Node) -> None:
        self._node = node
        directory = importlib.resources.files("fedkin.server.dashboard") / "static"
        self._files = {file.name: file.read_bytes() for file in directory.iterdir()}
        self._activity = ActivityRecorder(node)
        self._fleets = FleetView(node.context)
        self._signals = SignalView(node.context)

    async def run(self) -> None:
        await asyncio.gather(
            self._activity.run(), self._node.context.jobs.run_task("signals", self._signals.run)
        )

    @route("GET", "/", "public", "text/html")
    async def get_dashboard(self, request: Request) -> Response:
        """Get the dashboard's page, which asks for a token."""
        return self._create_file_response("index.html")

    @route("GET", "/dashboard/{file_name}", "public", "*/*")
    async def get_dashboard_file(self, request: Request) -> Response:
        """Get a script, style sheet or icon of the dashboard."""
        return self._create_file_response(request.parameters["file_name"] or "index.html")

    @route("GET", "/v1/cluster/overview", "viewer", Overview, is_filtered=True)
    async def get_overview(self, request: Request) -> Response:
        """Get the cluster's status and its federations as this node sees them, also without a quorum."""
        return create_json_response(await create_overview(self._node, request.principal))

    @route("GET", "/v1/cluster/activity", "viewer", Activity)
    async def get_activity(self, request: Request) -> Response:
        """Get the cluster's sync rate and latency of the last 10 minutes, and each node's capacity."""
        return create_json_response(self._activity.get_cluster_activity())

    @route("GET", FEDERATION_PATH + "/fleet", "viewer", Fleet)
    async def get_fleet(self, request: Request) -> Response:
        """Get the clients' states and their positions on the similarity map. The answer is cached."""
        return Response(await self._fleets.get_fleet_json(request.get_name("federation")))

    @route(
        "GET",
        FEDERATION_PATH + "/fleet/clients",
        "viewer",
        ClientPage,
        query=(*ClientQuery.__struct_fields__, "offset", "limit"),
    )
    async def find_clients(self, request: Request) -> Response:
        """Filter, search and order all clients, and get up to `limit` of them (default and maximum 500)."""
        try:
            query = msgspec.convert(request.parameters, ClientQuery)
        except msgspec.ValidationError as error:
            raise InvalidRequestError(f"a query parameter is invalid: {str(error)[-200:]}") from None
        offset = request.get_integer("offset", maximum=2**31)
        limit = request.get_integer(
            "limit", minimum=1, maximum=MAX_PAGE_CLIENT_COUNT, default=MAX_PAGE_CLIENT_COUNT
        )
        page = await self._fleets.get_client_page(request.get_name("federation"), query, offset, limit)
        return create_json_response(page)

    @route("GET", FEDERATION_PATH + "/signals", "viewer", FleetSignals)
    async def get_fleet_signals(self, request: Request) -> Response:
        """Get fleet-wide quantiles of the signals that expose over-averaged or isolated models."""
        return create_json_response(await self._signals.get_fleet_signals(request.get_name("federation")))

    @route("GET", CLIENT_PATH + "/history", "viewer", ClientHistory, query=("max_version", "end_s", "limit"))
    async def get_client_history(self, request: Request) -> Response:
        """Get a client's last `limit` versions (48) up to `max_version` and before Unix time `end_s`."""
        reader = await self._create_history_reader(request)
        max_version = request.get_integer("max_version", default=MAX_SEQUENCE)
        limit = request.get_integer(
            "limit", minimum=1, maximum=MAX_PAGE_VERSION_COUNT, default=MAX_PAGE_VERSION_COUNT
        )
        if "end_s" in request.parameters:
            max_version = min(max_version, await reader.find_last_version(request.get_integer("end_s")))
        return create_json_response(await reader.read_page(max_version, limit))

    @route("GET", CLIENT_PATH + "/neighbors", "viewer", NeighborSummary, query=("start_s", "end_s"))
    async def summarize_neighbors(self, request: Request) -> Response:
        """Get the mean weight of each input of a client's versions from Unix time `start_s` to `end_s`."""
        start_s, end_s = request.get_integer("start_s"), request.get_integer("end_s", default=MAX_SEQUENCE)
        reader = await self._create_history_reader(request)
        clients = self._node.context.registry.get_runtime(request.get_name("federation")).federation.clients
        return create_json_response(await reader.summarize_neighbors(start_s, end_s, clients))

    async def _create_history_reader(self, request: Request) -> HistoryReader:
        name, client_id = request.get_name("federation"), request.get_name("client_id")
        context = self._node.context
        context.check_serving()
        if not context.can_read_stale:  # This node may have missed an erasure.
            await context.ledger.wait_until_current()
        federation = context.registry.get_runtime(name).federation
        if not (client := federation.clients.get(client_id)):
            raise NotFoundError(f"client {client_id!r} is not enrolled in federation {name!r}")
        if client.has_erased_input:  # Show the model that the client would get.
            with contextlib.suppress(FedkinError):
                caller = await find_admin_caller(context, name, client_id)
                await self._node.service.get_model(caller, None)
        return HistoryReader(context.replica, name, client, federation.lifecycle.round_offset)

    def _create_file_response(self, name: str) -> Response:
        if name not in self._files:
            raise NotFoundError(f"the dashboard has no file {name[:80]!r}")
        content_type = f"{_CONTENT_TYPES[name.rpartition('.')[2]]}; charset=utf-8"
        return Response(self._files[name], content_type, headers=_FILE_HEADERS.copy())
