"""Dispatches a request: route, authorize, handle, turn errors into responses, and count."""

import asyncio
import contextlib
import functools
import hmac
import math
import random
import time
from collections import defaultdict

import structlog
from prometheus_client import Counter

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S
from fedkin.ledger.sequences import contains_sequence
from fedkin.protocol.errors import (
    AuthenticationError,
    FederationMovedError,
    FedkinError,
    ModelPendingError,
    OutcomeUnknownError,
    OverloadedError,
    PermissionDeniedError,
    RateLimitedError,
    UnavailableError,
    UploadRefusedError,
)
from fedkin.protocol.messages import ErrorBody
from fedkin.protocol.names import hash_token
from fedkin.protocol.pacing import RETRY_DELAY_HEADER
from fedkin.protocol.renewal import RENEWAL_HEADER
from fedkin.server.backup import later_changes
from fedkin.server.http.admin_routes import AdminRoutes
from fedkin.server.http.admission import Admission, QueueFullError
from fedkin.server.http.archive_routes import ArchiveRoutes
from fedkin.server.http.client_routes import ClientRoutes
from fedkin.server.http.dashboard_routes import DashboardRoutes
from fedkin.server.http.exchange import Request, Response, create_json_response
from fedkin.server.http.guard import Guard
from fedkin.server.http.handshakes import HandshakeControl
from fedkin.server.http.io_thread import Connection, IoThread
from fedkin.server.http.monitoring_routes import MonitoringRoutes
from fedkin.server.http.quota_file import QuotaFile
from fedkin.server.http.rate_limits import UploadQuota
from fedkin.server.http.renewal_routes import RenewalRoutes
from fedkin.server.http.replacement_routes import ReplacementRoutes
from fedkin.server.http.resize_routes import ResizeRoutes
from fedkin.server.http.retry_schedule import RetrySchedule
from fedkin.server.http.routing import MethodNotAllowedError, Router
from fedkin.server.http.steering import (
    MIN_EXCESS_DELAY_S,
    RedirectedError,
    choose_redirect_target,
    decay_delays,
)
from fedkin.server.http.token_routes import TokenRoutes
from fedkin.server.http.tokenless import TokenlessRequests
from fedkin.server.http.transfer_routes import TransferRoutes
from fedkin.server.monitoring import metrics
from fedkin.server.node import Node
from fedkin.server.runtime.tracebacks import drop_traceback
from fedkin.server.state.authentication import authenticate, try_authenticate
from fedkin.server.state.storage_usage import StorageLimitError
from fedkin.server.sync.assembly import BlendTimeoutError
from fedkin.server.timeouts import (
    DRAIN_BODY_TIMEOUT_S,
    FAILURE_TIMEOUT_S,
    MAX_READ_LATENESS_S,
    REFUSAL_TIMEOUT_S,
)
from fedkin.server.transfer.take_over import TakeOverService

MAX_RETRY_AFTER_S = 30
"""A client that ignores `RETRY_DELAY_HEADER` may end its retries after 150 s."""
QUEUE_DELAY_SMOOTHING_COUNT = 3
MONITORING_CONNECTION_COUNT = 64
_PROXY_HEADERS = ("forwarded", "via", "x-forwarded-for")

_logger = structlog.get_logger()


class Application:
    """A disconnect does not cancel a request, so a complete upload is applied after one too."""

    def __init__(self, node: Node, thread_count: int, connection_count: int) -> None:
        self._node = node
        self._config = config = node.config
        self.threads = [
            IoThread(connection_count // thread_count, self._start_request) for _ in range(thread_count)
        ]
        self.monitoring_thread = IoThread(MONITORING_CONNECTION_COUNT, self._start_request)
        """Serves `monitoring_port`. It has its own accept queue, and does not shed load."""
        self._tokenless: dict[IoThread, TokenlessRequests] = defaultdict(
            lambda: TokenlessRequests(max(1, connection_count // thread_count // 8))
        )
        self.admission = Admission(config.max_admitted_bytes, config.client_rate_per_s, connection_count // 2)
        self._handshakes = HandshakeControl(self.threads, self.admission)
        self.admission.publish_federation = self._handshakes.update_federation
        quota = UploadQuota(config.client_upload_bytes_per_day)
        self.quota_file = QuotaFile(quota, config.data_path)
        self._client_routes = ClientRoutes(node, self.admission, quota)
        self._dashboard = DashboardRoutes(node)
        self._guard = Guard(node)
        monitoring_routes = MonitoringRoutes(node, self.admission, lambda: self._router)
        self._monitoring_router = Router([monitoring_routes])
        take_over = TakeOverService(node, later_changes)
        self._router = Router(
            [
                self._client_routes,
                AdminRoutes(node, take_over),
                ReplacementRoutes(node),
                TransferRoutes(node, take_over),
                ArchiveRoutes(node, take_over),
                TokenRoutes(node, self._guard.audit_writer),
                RenewalRoutes(node, self.admission),
                self._guard,
                ResizeRoutes(node.context),
                monitoring_routes,
                self._dashboard,
            ]
        )
        self._requests: dict[Connection, asyncio.Task[None]] = {}
        self._steering_delays_s: dict[int, float] = {}
        self._lateness_s = 0.0
        """The smoothed sum of the event loop's delay and the ledger's lag."""
        self._is_stopping = False
        self._generator = random.Random()
        self._pause_schedule = RetrySchedule()
        self._error_log_times_s: dict[str, int] = {}

    async def run(self) -> None:
        """Do the periodic work until cancelled."""
        jobs = self._node.context.jobs
        await asyncio.gather(
            self._dashboard.run(),
            jobs.run_task("quota", self.quota_file.run),
            jobs.run_task("audit", self._guard.audit_writer.run),
            jobs.run_task("load", self._measure_load),
        )

    async def finish_requests(self) -> None:
        self._is_stopping = True
        for timeout_s in (DRAIN_BODY_TIMEOUT_S, REFUSAL_TIMEOUT_S):
            deadline = time.monotonic() + timeout_s
            while self._requests and (remaining_s := deadline - time.monotonic()) > 0:
                await asyncio.wait(self._requests.values(), timeout=remaining_s)
            self.admission.abort_uploads()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._guard.audit_writer.flush_entries(), FAILURE_TIMEOUT_S)

    def _start_request(self, connection: Connection, head: bytes) -> None:
        self._requests[connection] = asyncio.create_task(self._serve_request(connection, head))

    async def _serve_request(self, connection: Connection, head: bytes) -> None:
        request = Request(connection, self.admission, self._config.client_timeout_s)
        tokenless = self._tokenless[connection.thread]
        tokenless.add_request(request)
        try:
            response = await self._dispatch(request, head)
            await request.send_response(response, self._is_stopping or tokenless.is_excess(request))
        finally:
            del self._requests[connection]
            tokenless.remove_request(request)
            request.release()
            if not connection.is_answered:  # Otherwise it would wait for a command forever.
                connection.send_response(b"", b"", b"", is_last=True, is_protected=False)

    async def _dispatch(self, request: Request, head: bytes) -> Response:
        operation, tokenless = "unrouted", self._tokenless[request.io_thread]
        try:
            request.parse_head(head)
            router = self._monitoring_router if request.io_thread is self.monitoring_thread else self._router
            route, handler = router.resolve(request)
            operation = handler.__name__
            if route.access == "public":
                async with tokenless.allow_displacement(request):
                    response = await handler(request)
            elif self._guard.is_responsible(request, route):
                async with tokenless.allow_displacement(request):
                    await self._guard.authorize_request(request, route)
                tokenless.remove_request(request)
                response = await self._guard.run_handler(request, route, handler)
            else:
                await self._authorize(request)
                tokenless.remove_request(request)
                response = await handler(request)
                if request.caller.is_renewal_due:
                    response.headers.append((RENEWAL_HEADER, "true"))
        except FedkinError as error:
            return self._report_error(request, operation, drop_traceback(error))
        except Exception:
            _logger.exception("request_crashed", operation=operation)
            # A write may have failed after its commit, so the client must retry and not drop it.
            error_type = FedkinError if request.method in ("GET", "HEAD") else OutcomeUnknownError
            return self._report_error(request, operation, error_type("internal error; see the node's log"))
        _get_request_counter(operation).inc()
        return response

    async def _authorize(self, request: Request) -> None:
        federation, client_id = request.parameters["federation"], request.parameters["client_id"]
        token, is_serving = request.token, self._node.is_serving
        if not is_serving and request.has_preference("failover") and self._is_known_retry(request):
            raise OutcomeUnknownError(f"node {self._config.node_index} has no quorum to confirm a retry")
        if request.has_preference("redirect") and (
            not is_serving or request.method == "PUT" or self._lateness_s > MAX_READ_LATENESS_S
        ):
            self._redirect_if_busy(
                request, self._steering_delays_s if is_serving else self._node.get_queue_delays_s()
            )
        if not is_serving and request.has_preference("failover"):
            raise UploadRefusedError(f"node {self._config.node_index} has no quorum or is catching up")
        arguments = self._node.context, federation, client_id, token
        if not (caller := try_authenticate(*arguments)):
            async with self._tokenless[request.io_thread].allow_displacement(request):
                caller = await authenticate(*arguments)
        request.caller = caller
        share = self._node.context.state.federations[federation].settings.share
        request.federation = self.admission.register_request(federation, share)
        request.is_authorized = True

    def _is_known_retry(self, request: Request) -> bool:
        """Whether this node has applied the upload's sequence. A load balancer may repeat a request."""
        parameters = request.parameters
        runtime = self._node.context.registry.runtimes.get(parameters["federation"])
        client = runtime.federation.clients.get(parameters["client_id"]) if runtime else None
        with contextlib.suppress(FedkinError):  # The request's sequence or token is invalid.
            return (
                request.method == "PUT"
                and client is not None
                and contains_sequence(client.used_sequences, request.get_integer("sequence", minimum=1))
                and hmac.compare_digest(hash_token(request.token), client.token_hash or "")
            )
        return False

    def _redirect_if_busy(self, request: Request, delays_s: dict[int, float]) -> None:
        """A node that cannot serve has an endless queue, and so names one that can."""
        config = self._config
        target = choose_redirect_target(
            {config.node_index: math.inf} | delays_s, config.node_index, self._generator
        )
        if target is not None and not config.public_endpoint:
            query = f"?{request.query_string}" if request.query_string else ""
            raise RedirectedError(f"{self._node.context.get_endpoint(target)}{request.path}{query}")

    async def _measure_load(self) -> None:
        """A node that is short of CPU time also delays requests before their admission.

        The ledger's lag counts too, since it remains after redirects have emptied the queue.
        """
        while True:
            wake_time = time.monotonic() + HEARTBEAT_INTERVAL_S
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            metrics.LOOP_DELAY.observe(loop_delay_s := max(0.0, time.monotonic() - wake_time))
            lateness_s = loop_delay_s + self._node.context.ledger_lag_s
            self._lateness_s += (lateness_s - self._lateness_s) / QUEUE_DELAY_SMOOTHING_COUNT
            delay_s = self.admission.get_queue_delay_s("upload") + lateness_s
            self._node.queue_delay_s += (delay_s - self._node.queue_delay_s) / QUEUE_DELAY_SMOOTHING_COUNT
            self._client_routes.handle_tick()
            self._steering_delays_s = decay_delays(self._steering_delays_s, self._node.get_queue_delays_s())
            for federation, count in self._handshakes.exchange_counts(self._has_idle_peer()).items():
                self._node.usage.record_refusals(federation.name, count)

    def _has_idle_peer(self) -> bool:
        """If so, this node's backlog is not a refused client's wait."""
        delays_s = self._node.get_queue_delays_s() | {self._config.node_index: math.inf}
        return min(delays_s.values()) < MIN_EXCESS_DELAY_S

    def _report_error(self, request: Request, operation: str, error: FedkinError) -> Response:
        if isinstance(error, RedirectedError):
            metrics.REDIRECTS.labels(operation).inc()
        else:
            metrics.REQUEST_ERRORS.labels(operation, error.code).inc()
        if isinstance(error, OverloadedError | RateLimitedError | StorageLimitError):
            self._node.usage.record_refusals(request.federation.name, 1)
        elif error.code in (AuthenticationError.code, PermissionDeniedError.code):
            self._guard.count_refusal(request, operation, error)
        if self._error_log_times_s.get(error.code) != (time_s := int(time.monotonic())):
            self._error_log_times_s[error.code] = time_s
            # The message can quote the request, so it is logged only for the node's own failures.
            _logger.info(
                "request_failed",
                operation=operation,
                code=error.code,
                client_id=request.parameters.get("client_id", "")[:40],
                message=str(error) if error.is_retryable else None,
            )
        retry_after_s = self._choose_retry_after_s(request, error)
        if is_unknown := isinstance(error, UnavailableError) and self._may_be_repeated_upload(request, error):
            cause = f"a proxy may have sent the upload to another node too. This one has refused it: {error}"
            if isinstance(error, OverloadedError | RateLimitedError) and not self._is_known_retry(request):
                error.args = (cause,)  # Only this code makes the client library wait beyond its timeout.
            else:
                error = OutcomeUnknownError(cause)
        response = _create_error_response(error, retry_after_s)
        if is_unknown:
            response.status = OutcomeUnknownError.http_status
        if not self._config.public_endpoint:
            # Shows a client that no proxy, which may have sent the request elsewhere too, is in between.
            response.headers.append(("fedkin-node", self._config.get_endpoint(self._config.node_index)))
        return response

    def _may_be_repeated_upload(self, request: Request, error: UnavailableError) -> bool:
        """With `Expect: 100-continue`, the client knows whether a refusal has preceded its body."""
        headers = request.headers
        return (
            request.method == "PUT"
            and "sequence" in request.parameters
            and "100-continue" not in headers.get("expect", "").lower()
            and (bool(self._config.public_endpoint) or any(name in headers for name in _PROXY_HEADERS))
            and (not isinstance(error, RedirectedError) or self._is_known_retry(request))
        )

    def _choose_retry_after_s(self, request: Request, error: FedkinError) -> float:
        """Also sets `retry_delay_s` of a refusal by a queue that is moving."""
        if isinstance(error, StorageLimitError):
            return random.randint(MAX_RETRY_AFTER_S // 6, MAX_RETRY_AFTER_S // 3)
        if isinstance(error, RateLimitedError):
            return random.randint(1, 3)
        if not isinstance(error, OverloadedError):
            return random.randint(0, 1)
        if isinstance(error, BlendTimeoutError):
            return 1  # It has had its turn in the queue, and a late model is kept only briefly.
        if not request.is_authorized and not isinstance(error, QueueFullError):
            # Its federation is paused or importing, which says nothing about the node's backlog.
            return self._pause_schedule.reserve_delay_s(time.monotonic())
        kind = (
            error.kind
            if isinstance(error, QueueFullError)
            else "read"
            if request.method == "GET"
            else "upload"
        )
        if kind == "upload" and isinstance(error, QueueFullError) and self._has_idle_peer():
            return 1
        if kind != "upload" and self._is_read_stalled():
            return 1  # The queue waits for a quorum, so it says nothing about this node's capacity.
        delay_s = self.admission.reserve_retry_delay_s(kind, request.federation)
        if isinstance(error, QueueFullError):
            error.retry_delay_s = delay_s
        return delay_s

    def _is_read_stalled(self) -> bool:
        context = self._node.context
        return bool(context.incarnation) and context.ledger.get_read_stall_duration_s() > FAILURE_TIMEOUT_S


@functools.cache
def _get_request_counter(operation: str) -> Counter:
    return metrics.REQUESTS.labels(operation)


def _create_error_response(error: FedkinError, retry_after_s: float) -> Response:
    receipt = error.receipt if isinstance(error, ModelPendingError) else None
    location = error.location if isinstance(error, FederationMovedError) else None
    response = create_json_response(ErrorBody(error.code, str(error), receipt, location), error.http_status)
    if receipt:
        response.headers.append(("fedkin-round-id", str(receipt.round_id)))
    if isinstance(error, RedirectedError):
        response.headers.append(("location", error.location))
    elif error.is_retryable:
        response.headers.append(("retry-after", str(min(math.ceil(retry_after_s), MAX_RETRY_AFTER_S))))
        if isinstance(error, OverloadedError) and error.retry_delay_s is not None:
            response.headers.append((RETRY_DELAY_HEADER, str(round(1000 * error.retry_delay_s))))
    elif isinstance(error, AuthenticationError):
        response.headers.append(("www-authenticate", "Bearer"))
    elif isinstance(error, MethodNotAllowedError):
        response.headers.append(("allow", ", ".join(error.allowed_methods)))
    return response
