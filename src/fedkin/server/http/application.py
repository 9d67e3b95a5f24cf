"""Dispatches a request: route, authorize, handle, turn errors into responses, and count."""

import asyncio
import random
import time
from typing import Any

import structlog
from granian.rsgi import Scope

from fedkin.protocol.errors import (
    AuthenticationError,
    FedkinError,
    ModelPendingError,
    OutcomeUnknownError,
    OverloadedError,
    RateLimitedError,
)
from fedkin.protocol.messages import ErrorBody
from fedkin.server import metrics
from fedkin.server.authentication import is_admin_token
from fedkin.server.http.admin_routes import AdminRoutes
from fedkin.server.http.admission import Admission
from fedkin.server.http.client_routes import ClientRoutes
from fedkin.server.http.dashboard_routes import DashboardRoutes
from fedkin.server.http.exchange import Request, Response, create_json_response
from fedkin.server.http.monitoring_routes import MonitoringRoutes
from fedkin.server.http.routing import MethodNotAllowedError, Router
from fedkin.server.node import Node

MAX_DISCARDING_COUNT = 1024
"""Number of refused bodies that are read and dropped at once. Further connections are closed instead."""
ERROR_LOG_INTERVAL_S = 1.0

_logger = structlog.get_logger()


class Application:
    """The RSGI application. Granian never cancels it, so an upload is applied after a disconnect too."""

    def __init__(self, node: Node) -> None:
        self._config = node.config
        self.admission = Admission(
            node.config.max_admitted_bytes,
            node.config.client_rate_per_s,
            node.config.client_upload_bytes_per_day,
        )
        self._dashboard = DashboardRoutes(node.context)
        self._router = Router(
            [
                ClientRoutes(node),
                AdminRoutes(node),
                MonitoringRoutes(node, self.admission, lambda: self._router),
                self._dashboard,
            ]
        )
        self._discarding_count = 0
        self._error_log_times: dict[str, float] = {}

    async def run(self) -> None:
        """Do the periodic work until cancelled."""
        await asyncio.gather(metrics.measure_event_loop_delay(), self._dashboard.run())

    async def __call__(self, scope: Scope, protocol: Any) -> None:
        request = Request(scope, protocol, self.admission, self._config.client_timeout_s)
        try:
            await request.send_response(await self._dispatch(request))
        finally:
            request.release()
        if self._discarding_count < MAX_DISCARDING_COUNT:
            self._discarding_count += 1
            try:
                await request.discard_body()
            finally:
                self._discarding_count -= 1

    async def _dispatch(self, request: Request) -> Response:
        operation = "unrouted"
        try:
            route, handler = self._router.resolve(request)
            operation = handler.__name__
            if route.access == "admin" and not is_admin_token(self._config, request.token):
                raise AuthenticationError("token is not the admin token")
            response = await handler(request)
        except FedkinError as error:
            return self._report_error(request, operation, error)
        except Exception:
            _logger.exception("request_crashed", operation=operation)
            # A write may have failed after its commit, so the client must retry and not drop it.
            error_type = FedkinError if request.method in ("GET", "HEAD") else OutcomeUnknownError
            return self._report_error(request, operation, error_type("internal error; see the node's log"))
        metrics.REQUESTS.labels(operation).inc()
        return response

    def _report_error(self, request: Request, operation: str, error: FedkinError) -> Response:
        metrics.REQUEST_ERRORS.labels(operation, error.code).inc()
        now = time.monotonic()
        if now >= self._error_log_times.get(error.code, now):
            self._error_log_times[error.code] = now + ERROR_LOG_INTERVAL_S
            # The message can quote the request, so it is logged only for the node's own failures.
            _logger.info(
                "request_failed",
                operation=operation,
                code=error.code,
                client_id=request.parameters.get("client_id", "")[:40],
                message=str(error) if error.is_retryable else None,
            )
        return _create_error_response(error, self.admission)


def _create_error_response(error: FedkinError, admission: Admission) -> Response:
    receipt = error.receipt if isinstance(error, ModelPendingError) else None
    response = create_json_response(ErrorBody(error.code, str(error), receipt), error.http_status)
    if receipt:
        response.headers.append(("fedkin-round-id", str(receipt.round_id)))
    if error.is_retryable:
        if isinstance(error, OverloadedError):
            retry_after_s = admission.reserve_retry_delay_s()
        else:
            retry_after_s = (
                random.randint(1, 3) if isinstance(error, RateLimitedError) else random.randint(0, 1)
            )
        response.headers.append(("retry-after", str(retry_after_s)))
    elif isinstance(error, AuthenticationError):
        response.headers.append(("www-authenticate", "Bearer"))
    elif isinstance(error, MethodNotAllowedError):
        response.headers.append(("allow", ", ".join(error.allowed_methods)))
    return response
