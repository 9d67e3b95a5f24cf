"""A node's log has one JSON object in each line."""

import json
import subprocess
import sys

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


def test_error_that_the_event_loop_reports_is_one_json_line():
    (line,) = subprocess.check_output([sys.executable, "-c", PROGRAM], text=True).splitlines()
    fields = json.loads(line)
    assert (fields["event"], fields["level"], fields["node_index"]) == (
        "Fatal error on SSL protocol",
        "error",
        2,
    )
    assert "ConnectionResetError: reset" in fields["exception"]
