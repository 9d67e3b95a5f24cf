"""A node's log has one JSON object in each line."""

import json
import resource
import subprocess
import sys
from contextlib import suppress
from http.client import HTTPException

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import create_body
from tests.server.test_slow_blends import MIB, enroll_client

PROGRAM = """
import asyncio, contextlib, types
from fedkin.server import process

async def report_error():
    context = {"message": "Fatal error on SSL protocol", "exception": ConnectionResetError("reset")}
    asyncio.get_running_loop().call_exception_handler(context)

with contextlib.closing(process.LogWriter(1)) as writer:
    process._configure_logging(types.SimpleNamespace(node_index=2), writer)
    process.uvloop.run(report_error())
"""
SHUTDOWN_NODE = """
import asyncio
from fedkin.cli import main
from fedkin.server import process

class FailingFinalizer:
    def __del__(self):
        raise RuntimeError("the finalizer has failed")

survivors = []

async def serve_and_leave_objects(*arguments, original=process.serve_http):
    await original(*arguments)
    asyncio.sleep(0), FailingFinalizer()
    survivors.extend([asyncio.wait([]), FailingFinalizer()])

process.serve_http = serve_and_leave_objects
main()
"""


def test_error_that_the_event_loop_reports_is_one_json_line():
    (line,) = subprocess.check_output([sys.executable, "-c", PROGRAM], text=True).splitlines()
    fields = json.loads(line)
    assert (fields["event"], fields["level"], fields["node_index"]) == (
        "Fatal error on SSL protocol",
        "error",
        2,
    )
    assert "ConnectionResetError: reset" in fields["exception"]


def read_last_event(cluster):
    return [json.loads(line) for line in cluster.get_log_path(0).read_text().splitlines()][-1]


def test_write_error_that_stops_a_node_is_one_json_line():
    with LocalCluster(1) as cluster:
        client = enroll_client(cluster, size=MIB)
        resource.prlimit(cluster.get_node_pid(0), resource.RLIMIT_FSIZE, (MIB, MIB))

        def is_stopped_after_upload():
            with suppress(OSError, HTTPException):
                client.send("PUT", "/uploads/1", create_body(1.0, MIB))
            return not cluster.is_node_running(0)

        wait_until(is_stopped_after_upload, "the node has exited")
        event = read_last_event(cluster)
    assert (event["event"], event["level"]) == ("node_failed", "error")
    assert event["cause"] in event["exception"]


def test_refusal_to_start_is_one_json_line_without_a_traceback():
    with LocalCluster(1) as cluster:
        cluster.stop_node(0)
        (cluster.get_data_directory(0) / "ledger.sqlite").write_bytes(b"damaged" * 1024)
        cluster.start_node(0, wait=False)
        wait_until(lambda: not cluster.is_node_running(0), "the node has exited")
        event = read_last_event(cluster)
    assert event["event"] == "node_failed" and "ledger.sqlite" in event["cause"] and "exception" not in event


def test_warnings_and_errors_of_finalizers_at_a_shutdown_are_json_lines():
    with LocalCluster(1, node_command=[sys.executable, "-c", SHUTDOWN_NODE]) as cluster:
        cluster.stop_node(0)
        text = cluster.get_log_path(0).read_text()
    assert [line for line in text.splitlines() if not line.startswith("{")] == []
    assert "node_stopped" in [json.loads(line)["event"] for line in text.splitlines()]
    assert "coroutine 'sleep' was never awaited" in text and "the finalizer has failed" in text
