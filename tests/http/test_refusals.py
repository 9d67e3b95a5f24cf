"""Where and for how long a node sends a client away, given what its peers report."""

import time
from unittest.mock import AsyncMock, MagicMock, patch

import pytest
from prometheus_client import REGISTRY

from fedkin.protocol.errors import AuthenticationError, FedkinError
from fedkin.server.http.admission import MAX_PROCESSING_COUNTS
from fedkin.server.http.application import Application
from fedkin.server.http.exchange import Request

PATH = "/v1/federations/f/clients/store/uploads/1?return=model"


def create_application(delays_s):
    """Return the application of node 0. `delays_s` has the queue delay of each node that serves."""
    node = MagicMock(is_serving=0 in delays_s, get_queue_delays_s=lambda: delays_s, service=AsyncMock())
    node.config = MagicMock(node_index=0, public_endpoint=None, get_endpoint="https://node-{}".format)
    node.context.get_endpoint = node.config.get_endpoint
    node.context.state.audit_log.max_entry_id = 0
    node.config.configure_mock(max_admitted_bytes=2**30, client_rate_per_s=1e9, client_upload_bytes_per_day=1)
    node.context.registry.runtimes, node.context.ledger_lag_s = {}, 0.0
    application = Application(node, 1, 4096)
    application._steering_delays_s = delays_s

    async def receive_upload(request):
        await request.receive_body(None, 1)

    if node.is_serving:
        application._router.resolve = lambda request: (MagicMock(access="public"), receive_upload)
    return application


async def send_upload(application, preference):
    head = f"PUT {PATH} HTTP/1.1\r\nAuthorization: Bearer token\r\nPrefer: {preference}\r\n\r\n"
    response = await application._dispatch(Request(MagicMock(), application.admission, 30), head.encode())
    return response.status, dict(response.headers)


async def test_node_that_cannot_serve_names_one_that_can():
    status, headers = await send_upload(create_application({3: 5.0}), "failover, redirect")
    assert (status, headers["location"]) == (307, f"https://node-3{PATH}")
    assert (await send_upload(create_application({3: 5.0}), "failover"))[0] == 503
    assert (await send_upload(create_application({}), "failover, redirect"))[0] == 503


@pytest.mark.parametrize(("other_delay_s", "expected_s"), [(0.02, 1), (2.0, 8)])
async def test_backlog_lengthens_retry_after_only_if_no_node_is_idle(other_delay_s, expected_s):
    application = create_application({0: 2.0, 1: 2.0, 2: other_delay_s})
    for _ in range(MAX_PROCESSING_COUNTS["upload"]):
        application.admission.admit(None, "upload", 0)
    application.admission.administrator.retry_schedules["upload"].reserve_delay_s(time.monotonic(), 9850)
    status, headers = await send_upload(application, "failover")
    assert (status, int(headers["retry-after"])) == (503, expected_s)


@pytest.mark.parametrize(("lag_s", "is_redirected"), [(0.0, False), (1.0, True)])
async def test_lagging_node_redirects_reads_which_count_as_no_error(lag_s, is_redirected):
    application = create_application({0: 9.0, 1: 0.1})
    application._lateness_s = lag_s
    request = Request(MagicMock(), application.admission, 30)
    request.parse_head(b"GET /model HTTP/1.1\r\nAuthorization: Bearer token\r\nPrefer: redirect\r\n\r\n")
    request.parameters = {"federation": "f", "client_id": "store"}
    with pytest.raises(FedkinError) as raised, patch(f"{Application.__module__}.try_authenticate") as check:
        check.side_effect = AuthenticationError("the node serves the read itself")
        await application._authorize(request)
    response = application._report_error(request, operation := f"read_{lag_s}", raised.value)
    labels = {"operation": operation}
    assert (response.status == 307) == is_redirected
    assert bool(REGISTRY.get_sample_value("fedkin_redirects_total", labels)) == is_redirected
    assert not REGISTRY.get_sample_value("fedkin_request_errors_total", labels | {"code": "upload_refused"})


async def test_queue_delay_includes_the_lag_of_the_ledger_while_the_queue_is_empty():
    application = create_application({0: 0.0})
    node, application._handshakes = application._node, MagicMock()
    node.queue_delay_s, node.context.ledger_lag_s = 0.0, 3.0
    application._client_routes = MagicMock(handle_tick=MagicMock(side_effect=InterruptedError))
    with pytest.raises(InterruptedError):
        await application._measure_load()
    assert min(node.queue_delay_s, application._lateness_s) >= 1
