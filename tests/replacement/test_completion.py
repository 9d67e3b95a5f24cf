"""A rollback ends while any node can drive it."""

import sys
import time

import numpy as np
import pytest
from safetensors.numpy import load, save

from fedkin import FedkinError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient
from tests.replacement.fleet import Fleet, list_contents

NODE_SCRIPT = """
import asyncio, sys
from fedkin.cli import main
from fedkin.server.replacement import copies, driver
from fedkin.server.runtime.jobs import Job
from msgspec.structs import replace

fault, load_sources, create_copy = sys.argv.pop(1), driver.load_sources, copies.ModelCopier.create_copy
Job.progress_timeout_s = 1

async def load_with_fault(context, *arguments):
    if fault == "hang" and context.config.node_index == 0:
        await asyncio.Event().wait()
    return await load_sources(context, *arguments)

async def create_with_fault(self, plan, kind):
    copy = await create_copy(self, plan, kind)
    if fault == "invalid" and copy.client_index < 2:
        return replace(copy, expected_version=-1) if copy.client_index else replace(copy, own_upload=b"x")
    return copy

driver.load_sources, copies.ModelCopier.create_copy = load_with_fault, create_with_fault
main()
"""


def create_cluster(node_count, fault):
    return LocalCluster(node_count, node_command=[sys.executable, "-c", NODE_SCRIPT, fault])


def limit_duration(timeout_s=60):
    deadline = time.monotonic() + timeout_s

    def check_deadline(status):
        assert time.monotonic() < deadline, status

    return check_deadline


def test_next_node_finishes_when_the_first_hangs():
    with create_cluster(3, "hang") as cluster:
        fleet = Fleet(cluster, "chain", 3)
        round_id, expected = fleet.run_rounds(2), list(fleet.models)
        fleet.run_rounds(1, is_corrupt=True)
        fleet.roll_back(to_round=round_id, on_progress=limit_duration())
        assert list_contents(fleet.read_models()) == list_contents(expected)


def test_invalid_copies_hold_up_no_other_client():
    with create_cluster(1, "invalid") as cluster:
        fleet = Fleet(cluster, "chain", 4)
        round_id, expected = fleet.run_rounds(2), list(fleet.models)
        fleet.run_rounds(1, is_corrupt=True)
        check_deadline = limit_duration()

        def stop_at_invalid_copies(status):
            check_deadline(status)
            if status.pending_count == 2:
                raise InterruptedError

        with pytest.raises(InterruptedError):
            fleet.roll_back(to_round=round_id, on_progress=stop_at_invalid_copies)
        assert list_contents([each.get_model() for each in fleet.clients[2:]]) == list_contents(expected[2:])


def test_rollback_ends_on_full_disks():
    size, generator = 250_000, np.random.default_rng(0)
    with LocalCluster(1, node_settings={"max_fragment_bytes": 128 * 2**20}) as cluster:
        cluster.create_federation("chain", {"w": np.zeros(size, np.float32)})
        client = cluster.create_client("chain", "store-0", timeout_s=3)
        expected = client.sync({"w": generator.standard_normal(size, np.float32)})

        def is_full():
            try:
                client.sync({"w": generator.standard_normal(size, np.float32)})
            except FedkinError:
                return cluster.admin.get_cluster_status().nodes[0].state == "disk_full"

        wait_until(is_full, "the disk is full", 60)
        cluster.admin.rollback_federation(
            "chain", confirm="chain", to_round=expected.receipt.round_id, on_progress=limit_duration()
        )
        info = cluster.admin.get_client_status("chain", "store-0")
        assert cluster.admin.get_lineage("chain", "store-0", info.version).digest == expected.digest


def test_largest_sequence_is_an_input_of_exact_copies(cluster, name):
    fleet = Fleet(cluster, name, 3)
    (credentials,) = cluster.create_credentials(name, ["large"])
    raw_client, path = RawClient(cluster, credentials.token), f"/v1/federations/{name}/clients/large"
    body = save({"w": fleet.train(fleet.models[0])["w"]})
    assert raw_client.send("PUT", f"{path}/uploads/{2**63 - 1}", body).status == 200
    expected_body = raw_client.send("GET", f"{path}/model").body
    round_id, expected = fleet.run_rounds(1), list(fleet.models)
    assert any(entry.client_id == "large" for model in expected for entry in model.lineage)
    fleet.run_rounds(1, is_corrupt=True)
    assert not fleet.roll_back(to_round=round_id, on_progress=limit_duration()).inexact_count
    assert list_contents(fleet.read_models()) == list_contents(expected)
    assert np.array_equal(load(raw_client.send("GET", f"{path}/model").body)["w"], load(expected_body)["w"])


SECOND_DRIVER_SCRIPT = """
import sys, fedkin.cli
from fedkin.server.replacement.driver import RollbackDriver

run_step = RollbackDriver.run_step

async def run_after_another_driver(driver):
    copier = driver._copier
    inspect_inputs, create_copy = copier.inspect_inputs, copier.create_copy

    async def let_another_driver_copy_one(reader, plans):
        await inspect_inputs(reader, plans)
        other = RollbackDriver(driver._context, driver._runtime, copier._coordinator, reader)
        await other._commit_copies(driver._found, [plans[0].source])

    async def report_error(*arguments):
        try:
            return await create_copy(*arguments)
        except Exception as error:
            print("copy_failed", repr(error), file=sys.stderr, flush=True)
            raise

    copier.inspect_inputs, copier.create_copy = let_another_driver_copy_one, report_error
    return await run_step(driver)

RollbackDriver.run_step = run_after_another_driver
fedkin.cli.main()
"""


def test_driver_that_another_one_overtakes_does_not_fail():
    """Its plan needs no input for an unchanged client, until the other driver gives that one a version."""
    with LocalCluster(1, node_command=[sys.executable, "-c", SECOND_DRIVER_SCRIPT]) as cluster:
        fleet = Fleet(cluster, "chain", 2)
        assert fleet.roll_back(to_round=fleet.run_rounds(2)).client_count == 2
        assert "copy_failed" not in cluster.get_log_path(0).read_text()
