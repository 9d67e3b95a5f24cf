"""Where and for how long a node sends a client away, given what its peers report."""

import time
from unittest.mock import AsyncMock, MagicMock

import pytest

from fedkin.server.http.admission import MAX_PROCESSING_COUNTS
from fedkin.server.http.application import Application
from fedkin.server.http.exchange import Request

PATH = "/v1/federations/f/clients/store/uploads/1?return=model"


def create_application(delays_s):
    """Return the application of node 0. `delays_s` has the queue delay of each node that serves."""
    node = MagicMock(is_serving=0 in delays_s, get_queue_delays_s=lambda: delays_s, service=AsyncMock())
    node.config = MagicMock(node_index=0, public_endpoint=None, get_endpoint="https://node-{}".format)
    node.context.get_endpoint = node.config.get_endpoint
    node.config.configure_mock(max_admitted_bytes=2**30, client_rate_per_s=1e9, client_upload_bytes_per_day=1)
    node.context.registry.runtimes = {}
    application = Application(node, 1, 4096)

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
