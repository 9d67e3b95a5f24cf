"""Reads that pile up during an election are not sent away for longer than it lasts."""

import time
from concurrent.futures import ThreadPoolExecutor

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.server.test_separate_failures import inject_fault
from tests.server.test_slow_blends import create_patched_command, enroll_client

STALLING_LOG = """
import asyncio, pathlib, sys
from fedkin.ledger.ledger import Ledger
from fedkin.ledger.log.embedded import EmbeddedLog
from fedkin.server.http.admission import MAX_PROCESSING_COUNTS
async def get_position(*arguments, original=EmbeddedLog.get_committed_position):
    while pathlib.Path(sys.argv[-1]).with_name("stall_barriers").exists():
        await asyncio.sleep(0.01)
    return await original(*arguments)
async def wait_until_current(ledger, timeout_s=None, original=Ledger.wait_until_current):
    await original(ledger, 300)
EmbeddedLog.get_committed_position, Ledger.wait_until_current = get_position, wait_until_current
MAX_PROCESSING_COUNTS["read"] = 1
"""


def test_reads_that_are_refused_during_a_stall_of_the_ledger_build_no_backlog():
    command, settings = create_patched_command(STALLING_LOG), {"client_rate_per_s": 1e6}
    with LocalCluster(1, node_command=command, node_settings=settings) as cluster:
        client = enroll_client(cluster)
        with ThreadPoolExecutor(2) as executor, inject_fault(cluster, [0], "stall_barriers"):
            futures = [executor.submit(client.send, "GET", "/model") for _ in range(2)]
            wait_until(lambda: any(future.done() for future in futures), "one read fills the queue")
            time.sleep(1)
            responses = [client.send("GET", "/model") for _ in range(400)]
        refusals = {(each.json["code"], each.headers["Retry-After"]) for each in responses}
        assert refusals == {("overloaded", "1")}
        assert sorted(future.result().status for future in futures) == [200, 503]
