"""Moving a federation under load between clusters with different CAs and sizes."""

import asyncio
import sys

import pytest

from faults.checker import check_history
from faults.fleet import RecordingFleet
from faults.workload import Workload
from fedkin.client.admin.audit import audit_model, audit_uploads
from fedkin.protocol import upload_batches
from fedkin.protocol.errors import ConflictError, ExpiredError, FederationMovedError, UploadRefusedError
from fedkin.protocol.messages import Location
from fedkin.protocol.transfer import PhaseChange
from fedkin.testing import LocalCluster
from tests.transfer.commands import restart_nodes, run_command
from tests.transfer.interruptions import move_until

CLIENT_COUNT = 14
WORKLOAD = Workload(2000)
# Small pages make every kind of row span several of them.
NODE_SCRIPT = """
from fedkin.cli import main
from fedkin.ledger.rules import lifecycle
from fedkin.server.transfer import exporter
exporter.ROWS_PER_PAGE = 20
lifecycle.PAUSE_TIMEOUT_S = {pause_timeout_s}
main()
"""


def create_source(pause_timeout_s=45, **options):
    command = [sys.executable, "-c", NODE_SCRIPT.format(pause_timeout_s=pause_timeout_s)]
    return LocalCluster(1, tls=True, node_command=command, **options)


@pytest.fixture(scope="module")
def destination():
    with LocalCluster(3, tls=True) as cluster:
        yield cluster


async def test_move_under_load_survives_a_kill_of_the_command_and_the_cluster_at_each_step(
    destination, tmp_path, monkeypatch
):
    monkeypatch.setattr(upload_batches, "MAX_BATCH_PAYLOAD_COUNT", 3)
    # The other federation's uploads take upload ids between those of the import.
    destination.create_federation("other", WORKLOAD.initial_parameters)
    other_fleet = RecordingFleet(destination.create_credentials("other", ["a"]), tmp_path, WORKLOAD)
    with create_source() as source:
        source.create_federation("chain", WORKLOAD.initial_parameters, neighbor_count=5)
        credentials = source.create_credentials("chain", [f"store-{index}" for index in range(CLIENT_COUNT)])
        source.create_credentials("chain", [f"idle-{index}" for index in range(50)])
        source.admin.revoke_client("chain", "idle-7")
        fleet = RecordingFleet(credentials, tmp_path, WORKLOAD)
        for index in list(range(CLIENT_COUNT)) * 3:
            await fleet.sync(index)
        is_finished = False

        async def sync_until_finished(fleet, index):
            while not is_finished:
                await fleet.sync(index)
                await asyncio.sleep(0.5)

        def move_with_failures():
            for source_trigger, destination_trigger, killed_cluster in [
                (b"export/payloads", None, source),
                (None, b"import/uploads", None),
                (None, b"import/rows", destination),
                (b'"paused"', None, source),
                (b'"moved"', None, source),
                (None, b'"active"', destination),
            ]:
                move_until(source, destination, source_trigger, destination_trigger)
                if killed_cluster:
                    restart_nodes(killed_cluster)
            return run_command(source, "federation", "move", "chain", "--to", destination.admin_path)

        # Client 0 is offline throughout.
        loads = [sync_until_finished(fleet, index) for index in range(1, CLIENT_COUNT)]
        load = asyncio.gather(sync_until_finished(other_fleet, 0), *loads)
        try:
            assert "Keep the source running" in await asyncio.to_thread(move_with_failures)
        except BaseException:
            load.cancel()
            raise
        is_finished = True
        await load

        with pytest.raises(FederationMovedError):
            source.admin.revoke_client("chain", "store-1")
        source.admin.delete_federation("chain", confirm="chain")
        for index in range(CLIENT_COUNT):
            await fleet.sync(index)

    for index in range(CLIENT_COUNT):
        await fleet.sync(index)
    await asyncio.gather(*map(fleet.read_back, range(CLIENT_COUNT)), other_fleet.read_back(0))
    assert check_history(fleet.create_history(3)) == check_history(other_fleet.create_history(3)) == []
    syncs = [each for each in fleet.operations if each.kind == "sync" and each.client_id == "store-1"]
    assert [each.model.version for each in syncs] == list(range(1, len(syncs) + 1))
    assert (round_ids := [each.receipt.round_id for each in syncs]) == sorted(set(round_ids))
    assert max(len(each.model.lineage) for each in syncs[-2:]) > 1
    admin = destination.admin
    assert admin.get_federation("chain").settings.neighbor_count == 5
    assert [each.client_id for each in admin.list_clients("chain") if not each.token_hash] == ["idle-7"]
    audit = audit_uploads(admin)
    sync_count = sum(each.kind == "sync" for each in (*fleet.operations, *other_fleet.operations))
    assert (audit.upload_count, audit.failures) == (sync_count, [])
    assert audit_model(admin, "chain", "store-0", 3).problems == []


def test_abandoned_pause_ends_and_forbids_its_hand_over(destination):
    with create_source(pause_timeout_s=3) as source:
        source.create_federation("paused", WORKLOAD.initial_parameters)
        client = source.create_client("paused", "store", timeout_s=2)
        client.sync(WORKLOAD.create_parameters("store", 1))
        status = source.admin.change_phase("paused", PhaseChange(0, "paused"))
        with pytest.raises(UploadRefusedError, match="is being moved"):
            source.create_client("paused", "store", timeout_s=0.05).sync(
                WORKLOAD.create_parameters("store", 2)
            )
        assert client.sync(WORKLOAD.create_parameters("store", 2)).version == 2
        location = Location("elsewhere", destination.endpoints, destination.ca_certificate)
        with pytest.raises(ConflictError, match="is active"):
            source.admin.change_phase("paused", PhaseChange(status.generation, "moved", location))

        destination.create_federation("paused", WORKLOAD.initial_parameters)
        arguments = ("federation", "move", "paused", "--to", destination.admin_path)
        assert "already exists" in run_command(source, *arguments, exit_code=1)
        assert "TLS" in run_command(source, *arguments, "--endpoint", "http://127.0.0.1:1", exit_code=1)
        assert client.sync(WORKLOAD.create_parameters("store", 3)).version == 3


def test_federation_moves_back_with_its_erasures(destination):
    with create_source() as source:
        source.create_federation("returning", WORKLOAD.initial_parameters, encoding="int8")
        clients = [source.create_client("returning", client_id) for client_id in "abc"]
        for nonce, client in enumerate(clients * 2):
            client.sync(WORKLOAD.create_parameters("same-group", nonce))
        run_command(source, "federation", "move", "returning", "--to", destination.admin_path)
        destination.admin.erase_client("returning", "a", confirm="a")
        model = clients[1].sync(WORKLOAD.create_parameters("same-group", 10))
        arguments = ("federation", "move", "returning", "--to", source.admin_path)
        assert "already exists" in run_command(destination, *arguments, exit_code=1)
        source.admin.delete_federation("returning", confirm="returning")
        run_command(destination, *arguments)
        assert clients[1].get_model().lineage == model.lineage
        assert clients[1].sync(WORKLOAD.create_parameters("same-group", 11)).version == model.version + 1
        assert source.admin.get_client_status("returning", "b").highest_sequence == 4
        assert audit_uploads(source.admin).upload_count == 6
        with pytest.raises(ExpiredError):
            source.admin.get_upload("returning", "a", 2)
