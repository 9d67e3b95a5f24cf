"""The routes that need no token: health checks, metrics and the API description."""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import suppress

from fedkin.protocol.errors import AuthenticationError, UnavailableError
from fedkin.server.http.admission import Admission
from fedkin.server.http.exchange import JSON_TYPE, Request, Response, create_json_response
from fedkin.server.http.openapi import create_openapi_document
from fedkin.server.http.routing import Router, route
from fedkin.server.monitoring import metrics
from fedkin.server.monitoring.exposition import Exposition
from fedkin.server.node import Node
from fedkin.server.state.principals import Principal, authenticate_principal
from fedkin.server.timeouts import FAILURE_TIMEOUT_S
from fedkin.server.transfer.metrics import update_transfer_metrics

TEXT_TYPE = "text/plain"


class MonitoringRoutes:
    def __init__(self, node: Node, admission: Admission, get_router: Callable[[], Router]) -> None:
        self._node = node
        self._admission = admission
        self._get_router = get_router
        self._openapi_body = b""
        self._exposition = Exposition()
        self._metrics_lock = asyncio.Lock()
        self._metrics_started_at = -math.inf

    @route("GET", "/healthz", "public", TEXT_TYPE)
    async def check_health(self, request: Request) -> Response:
        """Answer 200 while the process and its event loop run."""
        return Response(b"ok\n", TEXT_TYPE)

    @route("GET", "/readyz", "public", TEXT_TYPE)
    async def check_readiness(self, request: Request) -> Response:
        """Answer 200 if the node serves and it is safe to take another node down; else 503."""
        if self._node.is_ready:
            return Response(b"ready\n", TEXT_TYPE)
        return Response(b"not ready\n", TEXT_TYPE, 503)

    @route("GET", "/servingz", "public", TEXT_TYPE, query=("federation", "origin_id"))
    async def check_serving(self, request: Request) -> Response:
        """Answer 200 if the node has joined, has caught up and sees a quorum; else 503.

        `Fedkin-Serves-Federation` is `true` if `federation` has `origin_id` and serves real clients here.
        """
        if self._node.is_serving:
            delay_s = min(self._node.get_queue_delays_s().values(), default=0.0)
            headers = [
                ("fedkin-queue-delay", f"{delay_s:.2f}"),
                ("fedkin-cluster-id", self._node.config.cluster_id),
            ]
            if not (config := self._node.config).public_endpoint:
                headers.append(("fedkin-node", config.get_endpoint(config.node_index)))
            federation = self._node.context.state.federations.get(request.parameters.get("federation", ""))
            lifecycle = federation.lifecycle if federation else None
            if (
                lifecycle
                and lifecycle.needs_chain
                and lifecycle.origin_id == request.parameters.get("origin_id")
            ):
                headers.append(("fedkin-serves-federation", "true"))
            return Response(b"serving\n", TEXT_TYPE, headers=headers)
        return Response(b"not serving\n", TEXT_TYPE, 503)

    @route("GET", "/metrics", "public", TEXT_TYPE)
    async def get_metrics(self, request: Request) -> Response:
        """Get the node's metrics in the Prometheus text format. They name no client.

        The series with the label `federation` need a token that can see that federation.
        """
        principal, requested_at = await self._find_scraper(request), time.monotonic()
        async with self._metrics_lock:  # The scrapes that wait for it share one collection.
            if self._metrics_started_at < requested_at:
                started_at = time.monotonic()
                self._exposition, self._metrics_started_at = await self._collect_metrics(), started_at
        return Response(self._exposition.get_body(principal), "text/plain; version=0.0.4; charset=utf-8")

    @route("GET", "/openapi.json", "public", JSON_TYPE)
    async def get_openapi_document(self, request: Request) -> Response:
        """Get this description of the API."""
        if not self._openapi_body:
            self._openapi_body = create_json_response(create_openapi_document(self._get_router())).body
        return Response(self._openapi_body)

    async def _find_scraper(self, request: Request) -> Principal | None:
        """An invalid token or the loss of the quorum must not fail a scrape."""
        with suppress(AuthenticationError, UnavailableError, TimeoutError):
            async with asyncio.timeout(FAILURE_TIMEOUT_S):
                return await authenticate_principal(self._node.context, request.token, allows_stale=True)
        return None

    async def _collect_metrics(self) -> Exposition:
        metrics.ADMITTED_BYTES.set(self._admission.admitted_bytes)
        metrics.ADMITTED_REQUESTS.set(self._admission.request_count)
        await metrics.update_node_metrics(self._node)
        update_transfer_metrics(self._node.context.state, self._node.archive.get_status())
        return Exposition()
