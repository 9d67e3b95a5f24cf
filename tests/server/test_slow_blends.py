"""A slow blend delays no receipt and no other federation, and its work is not repeated."""

import asyncio
import contextlib
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from fedkin.client.admin.audit import audit_model
from fedkin.protocol.errors import UnavailableError
from fedkin.server.sync import shared_blends
from fedkin.server.sync.assembly import ModelBytes
from fedkin.server.sync.coordinator import MAX_SEPARATE_BLENDS
from fedkin.server.sync.links import MAX_RUNNING_KEYS
from fedkin.server.sync.plan import BlendPlan
from fedkin.server.sync.shared_blends import PendingBlend, SharedBlends
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters, read_metrics
from tests.server.test_separate_failures import FAULTY_NODE_COMMAND, count_nodes, inject_fault
from tests.server.test_side_failures import sync_model

MIB = 2**20


def create_patched_command(statements):
    """Return the command of a faulty node that runs `statements` first."""
    script = f"{statements}\nimport runpy\nrunpy.run_path({FAULTY_NODE_COMMAND[1]!r}, run_name='__main__')"
    return [sys.executable, "-c", script]


def enroll_client(cluster, name="f", size=10):
    cluster.create_federation(name, create_parameters(size=size))
    return RawClient.enroll(cluster, name)


def sync_until_saved(client):
    def send_upload():
        response = client.send("PUT", "/uploads/1?return=model", create_body(1, 10))
        return response.status == 200 or response.json["code"] == "model_pending"

    wait_until(send_upload, "the upload is saved")


def count_blends(cluster, index=0):
    return read_metrics(cluster, index)["test_blends_total"]


NO_TIMEOUT_COMMAND = create_patched_command(
    "import fedkin.server.timeouts as module\nmodule.BLEND_TIMEOUT_S = module.LATE_MODEL_RETENTION_S = 300"
)


def test_receipt_does_not_wait_for_a_slow_blend():
    with LocalCluster(1, node_command=FAULTY_NODE_COMMAND) as cluster:
        client = enroll_client(cluster)
        with inject_fault(cluster, [0], "delay_blends"):
            started_at = time.monotonic()
            response = client.send("PUT", "/uploads/1?return=model", create_body(1, 10))
            assert (response.json["code"], time.monotonic() - started_at < 7) == ("model_pending", True)


@pytest.mark.parametrize("module_name", ["coordinator", "assembly"])
def test_read_whose_blend_is_unfinished_at_its_timeout_gets_the_code_that_extends_a_call(module_name):
    """The request and its blend each have a timeout."""
    statements = f"""
from fedkin.server import timeouts
timeouts.BLEND_TIMEOUT_S = 300
from fedkin.server.sync import {module_name} as module
module.BLEND_TIMEOUT_S = 0.5
"""
    with LocalCluster(1, node_command=create_patched_command(statements)) as cluster:
        client = enroll_client(cluster)
        wait_until(lambda: client.send("PUT", "/uploads/1", create_body(1, 10)).status == 200, "it is saved")

        def read_until_blend_timeout():
            """A busy machine can also fail the read barrier."""
            response = client.send("GET", "/model")
            return b"still being blended" in response.body and response

        with inject_fault(cluster, [0], "delay_blends"):
            response = wait_until(read_until_blend_timeout, "the blend times out")
        response.assert_error(503, "overloaded")
        assert response.headers["Retry-After"] == "1"


def test_slow_reads_do_not_block_the_uploads_of_another_federation():
    with LocalCluster(1, node_command=NO_TIMEOUT_COMMAND) as cluster, ThreadPoolExecutor(3) as executor:
        writer, *readers = (enroll_client(cluster, name) for name in "wabc")
        for reader in readers:
            sync_model(reader, 1)
            reader.send("PUT", "/uploads/2", create_body(2, 10))
        expected_count = read_metrics(cluster)["fedkin_round_uploads_count"]
        with inject_fault(cluster, [0], "delay_blends"):
            for reader in readers:
                executor.submit(reader.send, "GET", "/model")
                expected_count += 1
                wait_until(
                    lambda count=expected_count: read_metrics(cluster)["fedkin_round_uploads_count"] >= count,
                    "the read has a round of its own",
                )
            assert writer.send("PUT", "/uploads/1", create_body(1, 10)).status == 200


def test_hanging_blends_block_neither_their_receipts_nor_the_models_of_another_federation():
    with LocalCluster(3, node_command=NO_TIMEOUT_COMMAND) as cluster, ThreadPoolExecutor(16) as executor:
        other = enroll_client(cluster, "other")
        clients = [enroll_client(cluster), *(RawClient.enroll(cluster, "f") for _ in range(15))]
        with inject_fault(cluster, range(3), "delay_blends_of_f"):
            for client in clients:  # Each is a round of its own, and the last ones find no free blend slot.
                executor.submit(sync_until_saved, client)
                wait_until(lambda client=client: client.get_highest_sequence() == 1, "it is saved", 30)
            sync_model(other, 1)
        for client in clients:
            wait_until(lambda each=client: each.send("GET", "/model").status == 200, "the model follows")
            assert client.send("GET").json["version"] == 1


@contextlib.contextmanager
def start_hanging_blends(cluster, federation_count, client_count):
    """Yield the clients, whose uploads are saved while their blends hang. Then expect their models."""
    names, clients = [f"f{index}" for index in range(federation_count)], []
    for name in names:
        cluster.create_federation(name, create_parameters(size=10))
    with ThreadPoolExecutor(federation_count * client_count) as executor, contextlib.ExitStack() as faults:
        for name in names:
            faults.enter_context(inject_fault(cluster, [0], f"delay_blends_of_{name}"))
        for _ in range(client_count):
            clients += (group := [RawClient.enroll(cluster, name) for name in names])
            for client in group:
                executor.submit(sync_until_saved, client)
            for client in group:
                wait_until(lambda each=client: each.get_highest_sequence() == 1, "it is saved", 30)
        yield clients
    for client in clients:
        wait_until(lambda each=client: each.send("GET", "/model").status == 200, "the model follows")


@pytest.mark.parametrize(("federation_count", "client_count"), [(MAX_RUNNING_KEYS, 1), (8, 6)])
def test_hanging_blends_of_several_federations_block_no_other_model(federation_count, client_count):
    with LocalCluster(1, node_command=NO_TIMEOUT_COMMAND) as cluster:
        other = enroll_client(cluster, "other")
        with start_hanging_blends(cluster, federation_count, client_count):
            sync_model(other, 1)


def test_uploads_are_saved_while_the_queue_of_separate_blends_is_full():
    with LocalCluster(1, node_command=NO_TIMEOUT_COMMAND) as cluster:
        other = enroll_client(cluster, "other")
        with start_hanging_blends(cluster, 2 * MAX_SEPARATE_BLENDS + 1, 1) as clients:
            blend_count = count_blends(cluster)
            sync_until_saved(other)
            assert count_blends(cluster) == blend_count
            clients.append(other)


def test_retries_and_reads_share_the_late_blend_of_their_round():
    with LocalCluster(1, node_command=NO_TIMEOUT_COMMAND) as cluster, ThreadPoolExecutor(3) as executor:
        client = enroll_client(cluster)
        with inject_fault(cluster, [0], "delay_blends"):
            futures = []
            for _ in range(2):
                response = client.send("PUT", "/uploads/1?return=model", create_body(1, 10))
                assert response.json["code"] == "model_pending"
                futures.append(executor.submit(client.send, "GET", "/model"))
        responses = [*(future.result() for future in futures), client.send("GET", "/model")]
        assert {(each.status, each.headers["Fedkin-Version"]) for each in responses} == {(200, "1")}
        assert count_blends(cluster) == 1


def test_late_blend_is_not_committed_with_a_neighbor_that_was_revoked_meanwhile():
    with LocalCluster(1, node_command=NO_TIMEOUT_COMMAND) as cluster:
        client, neighbor = enroll_client(cluster), RawClient.enroll(cluster, "f")
        sync_model(neighbor, 1)
        with inject_fault(cluster, [0], "delay_blends"):
            response = client.send("PUT", "/uploads/1?return=model", create_body(1, 10))
            assert response.json["code"] == "model_pending"
            cluster.admin.revoke_client("f", neighbor.client_id)
        assert client.send("GET", "/model").status == 200
        lineage = client.send("GET", "/models/1/lineage").json["lineage"]
        assert [entry["client_id"] for entry in lineage] == [client.client_id]


def test_holder_that_has_declined_is_asked_again_while_the_others_hang():
    with LocalCluster(3, node_command=NO_TIMEOUT_COMMAND) as cluster, ThreadPoolExecutor(1) as executor:
        client = enroll_client(cluster)
        wait_until(lambda: client.send("PUT", "/uploads/1", create_body(1, 10)).status == 200, "it is saved")
        with inject_fault(cluster, [1], "delay_blends"), inject_fault(cluster, [2], "decline_blends"):
            with inject_fault(cluster, [0], "decline_blends"):
                future = executor.submit(client.send, "GET", "/model")
                wait_until(lambda: all(count_blends(cluster, index) for index in range(3)), "all are asked")
            wait_until(future.done, "the read ends", 30)
        assert future.result().status == 200


def test_node_stands_in_while_the_blends_of_all_holders_of_a_slice_hang():
    with LocalCluster(7, node_command=NO_TIMEOUT_COMMAND) as cluster:
        client, neighbor = enroll_client(cluster), RawClient.enroll(cluster, "f")
        sync_model(neighbor, 1)
        with inject_fault(cluster, [1, 3, 5], "delay_blends"):
            sync_model(client, 1)
            assert audit_model(cluster.admin, "f", client.client_id).problems == []


def test_read_that_waits_for_a_stand_in_does_not_start_a_round_for_each_attempt():
    # Without a hedge no round sends full copies.
    command = create_patched_command("import fedkin.server.timeouts as module\nmodule.MIN_HEDGE_DELAY_S = 60")
    with LocalCluster(7, node_command=command) as cluster:
        client = enroll_client(cluster)
        wait_until(lambda: client.send("PUT", "/uploads/1", create_body(1, 10)).status == 200, "it is saved")
        with inject_fault(cluster, range(7), "fail_reads"):
            for index in (1, 3, 5):
                cluster.kill_node(index)
            wait_until(lambda: count_nodes(cluster, "unreachable") == 3, "the holders of a slice are down")
            wait_until(lambda: client.send("GET").status == 200, "the other nodes have a quorum")
            round_count = read_metrics(cluster)["fedkin_round_uploads_count"]
            assert client.send("GET", "/model").status != 200
            assert read_metrics(cluster)["fedkin_round_uploads_count"] - round_count <= 5
        wait_until(lambda: client.send("GET", "/model").status == 200, "the stand-in has the input")


async def test_late_models_are_retained_within_a_size_and_a_time(monkeypatch):
    monkeypatch.setattr(shared_blends, "MAX_RETAINED_BYTES", 20)
    monkeypatch.setattr(shared_blends, "LATE_MODEL_RETENTION_S", 0.01)
    blends, model = SharedBlends(), ModelBytes(np.zeros(10, np.uint8), "")
    cases = {b"a": (model, True), b"b": (model, True), b"c": (model, True), b"d": (model, False)}
    for key, (result, is_late) in (cases | {b"e": (UnavailableError("declined"), True)}).items():
        blend = blends.add_blend(PendingBlend(None, BlendPlan((key, 1, 0), b"", [], [1.0])))
        blends.finish_blend(blend, result, is_late=is_late)
    assert [key for key in [*cases, b"e"] if blends.find_blend(key)] == [b"b", b"c"]
    with pytest.raises(UnavailableError, match="declined"):
        await blend.wait_for_model(30)
    await asyncio.sleep(0.05)
    assert not any(map(blends.find_blend, cases))


def get_peak_bytes(cluster):
    return 1024 * int(
        re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{cluster.get_node_pid(0)}/status").read_text())[1]
    )


def test_blend_of_uncached_inputs_needs_bounded_memory():
    with LocalCluster(1, node_settings={"cache_bytes": 16 * MIB, "max_admitted_bytes": 16 * MIB}) as cluster:
        cluster.create_federation("chain", create_parameters(size=MIB), neighbor_count=96)
        *neighbors, client = [RawClient.enroll(cluster, "chain") for _ in range(97)]
        body = create_body(1.0, MIB)
        for neighbor in neighbors:
            wait_until(
                lambda each=neighbor: each.send("PUT", "/uploads/1", body).status == 200, "it is saved"
            )
        initial_bytes = get_peak_bytes(cluster)
        client.send("PUT", "/uploads/1?return=model", body)
        cluster.create_client("chain", client.client_id, timeout_s=120).get_model()
        assert get_peak_bytes(cluster) - initial_bytes < 160 * MIB
