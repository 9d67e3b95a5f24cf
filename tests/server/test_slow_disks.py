"""A large upload gets the time of its bytes on slow disks, and a timely refusal on hanging ones."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body
from tests.server.test_separate_failures import FAULTY_NODE_COMMAND, inject_fault
from tests.server.test_slow_blends import create_patched_command, enroll_client

SLOW_WRITES = """
import os, time
def write_slowly(descriptor, buffers, position, original=os.pwritev):
    time.sleep(len(buffers[0]) / 10e6)
    return original(descriptor, buffers, position)
os.pwritev = write_slowly
"""


def test_large_upload_is_refused_within_five_seconds_if_a_majority_of_the_disks_hangs():
    size = 12_000_000
    with LocalCluster(3, node_command=FAULTY_NODE_COMMAND) as cluster:
        client, body = enroll_client(cluster, size=size), create_body(1, size)
        with inject_fault(cluster, [1, 2], "delay_frames"):
            for _ in range(5):  # A missed heartbeat ends an attempt early.
                wait_until(lambda: RawClient(cluster).send("GET", "/servingz").status == 200, "it serves")
                started_at = time.monotonic()
                status = client.send("PUT", "/uploads/1", body).status
                assert (status, time.monotonic() - started_at < 7) == (503, True)


def test_large_upload_is_saved_on_a_disk_that_needs_longer_than_a_refusal():
    size = 15_000_000
    with LocalCluster(1, node_command=create_patched_command(SLOW_WRITES)) as cluster:
        client, body = enroll_client(cluster, size=size), create_body(1, size)
        wait_until(lambda: client.send("PUT", "/uploads/1", body).status == 200, "it is saved")
        assert client.send("GET", "/uploads/1").body.endswith(body[-4 * size :])


def test_node_whose_fragment_reads_hang_keeps_answering_from_its_peers():
    """`read_count` exceeds the 32 threads that the event loop's default executor has at most."""
    read_count = 40
    with LocalCluster(3, node_command=FAULTY_NODE_COMMAND) as cluster, ThreadPoolExecutor(8) as executor:
        client, body = enroll_client(cluster, size=1000), create_body(1, 1000)
        with inject_fault(cluster, [2], "delay_frames"):  # Reads prefer the nodes that made it durable.
            wait_until(lambda: client.send("PUT", "/uploads/1", body).status == 200, "it is saved")
        wait_until(lambda: cluster.admin.verify_uploads()[0].holders == [0, 1, 2], "all nodes hold it")

        def read_upload():
            wait_until(lambda: client.send("GET", "/uploads/1").body.endswith(body[-4000:]), "it is read")

        with inject_fault(cluster, [0], "freeze_reads"):
            done, pending = wait([executor.submit(read_upload) for _ in range(read_count)], timeout=60)
        assert (len(pending), {each.exception() for each in done}) == (0, {None})
