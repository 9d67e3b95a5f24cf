"""An audit reports a node's fragments as missing only if the node lacks them, or stays unreachable."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from fedkin.testing import LocalCluster
from fedkin.testing.node_faults import kill_nodes, pause_nodes
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient
from tests.server.test_separate_failures import get_fault_path
from tests.server.test_slow_blends import create_patched_command, enroll_client
from tests.server.test_stand_ins import save_upload

FAIL_NEXT_CALL = """
import pathlib, sys
from fedkin.server.holder.reader import PeerError, UploadReader

async def serve_fragments(*arguments, original=UploadReader._serve_fragments):
    if (path := pathlib.Path(sys.argv[-1]).with_name("fail_next_call")).exists():
        path.unlink()
        raise PeerError("the call has failed")
    return await original(*arguments)

UploadReader._serve_fragments = serve_fragments
"""


def list_holders(cluster):
    def read_reports():
        response = RawClient(cluster, cluster.admin_token).send("GET", "/v1/cluster/uploads")
        return response.status == 200 and response.json

    (report,) = wait_until(read_reports, "node 0 verifies the upload")
    return report["holders"]


def wait_until_unreachable(cluster, index):
    admin = RawClient(cluster, cluster.admin_token)
    wait_until(
        lambda: admin.send("GET", "/v1/cluster").json["nodes"][index]["state"] == "unreachable",
        f"node 0 does not reach node {index}",
    )


@pytest.fixture
def cluster():
    with LocalCluster(3, node_command=create_patched_command(FAIL_NEXT_CALL)) as cluster:
        save_upload(enroll_client(cluster))
        wait_until(lambda: list_holders(cluster) == [0, 1, 2], "all nodes are holders")
        yield cluster


def test_node_that_is_briefly_unreachable_is_a_holder(cluster):
    with ThreadPoolExecutor(1) as executor:
        with pause_nodes(cluster, [2]):
            wait_until_unreachable(cluster, 2)
            wait([holders := executor.submit(list_holders, cluster)], timeout=0.5)
        assert holders.result() == [0, 1, 2]


def test_node_whose_call_fails_once_is_a_holder(cluster):
    (path := get_fault_path(cluster, 2, "fail_next_call")).touch()
    assert list_holders(cluster) == [0, 1, 2]
    assert not path.exists()


def test_node_that_stays_down_is_no_holder_and_delays_only_the_first_page(cluster):
    with kill_nodes(cluster, [2]):
        assert list_holders(cluster) == [0, 1]
        started_at = time.monotonic()
        for _ in range(10):
            assert list_holders(cluster) == [0, 1]
        assert time.monotonic() - started_at < 30
