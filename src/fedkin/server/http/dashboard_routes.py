"""The dashboard's files, which hold no data and need no token, and its data, which needs the admin token."""

import asyncio
import importlib.resources

from fedkin.protocol.errors import NotFoundError
from fedkin.server.context import NodeContext
from fedkin.server.dashboard.activity import Activity, ActivityRecorder
from fedkin.server.dashboard.fleet import Fleet, FleetView
from fedkin.server.dashboard.signals import ClientHistory, FleetSignals, SignalView
from fedkin.server.http.admin_routes import FEDERATION_PATH
from fedkin.server.http.client_routes import CLIENT_PATH
from fedkin.server.http.exchange import Request, Response, create_json_response
from fedkin.server.http.routing import route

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
    def __init__(self, context: NodeContext) -> None:
        directory = importlib.resources.files("fedkin.server.dashboard") / "static"
        self._files = {file.name: file.read_bytes() for file in directory.iterdir()}
        self._activity = ActivityRecorder(context.peers)
        self._fleets = FleetView(context)
        self._signals = SignalView(context)

    async def run(self) -> None:
        await asyncio.gather(self._activity.run(), self._signals.run())

    @route("GET", "/", "public", "text/html")
    async def get_dashboard(self, request: Request) -> Response:
        """Get the dashboard's page, which asks for the admin token."""
        return self._create_file_response("index.html")

    @route("GET", "/dashboard/{file_name}", "public", "*/*")
    async def get_dashboard_file(self, request: Request) -> Response:
        """Get a script, style sheet or icon of the dashboard."""
        return self._create_file_response(request.parameters["file_name"] or "index.html")

    @route("GET", "/v1/cluster/activity", "admin", Activity)
    async def get_activity(self, request: Request) -> Response:
        """Get the sync rate and latency of the last 10 minutes, summed over the reachable nodes."""
        return create_json_response(await self._activity.get_cluster_activity())

    @route("GET", FEDERATION_PATH + "/fleet", "admin", Fleet)
    async def get_fleet(self, request: Request) -> Response:
        """Get the clients' states and their positions on the similarity map. The answer is cached."""
        return Response(await self._fleets.get_fleet_json(request.get_name("federation")))

    @route("GET", FEDERATION_PATH + "/signals", "admin", FleetSignals)
    async def get_fleet_signals(self, request: Request) -> Response:
        """Get fleet-wide quantiles of the signals that expose bland or isolated models."""
        return create_json_response(await self._signals.get_fleet_signals(request.get_name("federation")))

    @route("GET", CLIENT_PATH + "/history", "admin", ClientHistory)
    async def get_client_history(self, request: Request) -> Response:
        """Get a client's recent versions with their lineages and signals, from this node's replica."""
        federation, client_id = request.get_name("federation"), request.get_name("client_id")
        return create_json_response(await self._signals.get_client_history(federation, client_id))

    def _create_file_response(self, name: str) -> Response:
        if name not in self._files:
            raise NotFoundError(f"the dashboard has no file {name[:80]!r}")
        content_type = f"{_CONTENT_TYPES[name.rpartition('.')[2]]}; charset=utf-8"
        return Response(self._files[name], content_type, headers=_FILE_HEADERS.copy())
