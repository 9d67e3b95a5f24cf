"""A rollback between its first and its last record."""

import msgspec
import pytest

from fedkin import ModelReplacedError
from fedkin.ledger.digests import RecentDigests
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.packing import pack_upload
from fedkin.ledger.records import (
    FORMAT_VERSION,
    BlendBasis,
    CopiedModelsRecord,
    CredentialChange,
    CredentialRecord,
    Entry,
    FenceRecord,
    PartitionRecord,
    RenewalRecord,
)
from fedkin.ledger.replacement_types import CopiedModel, ModelOrigin, PartitionChange, RollbackPoint
from fedkin.ledger.replica import open_replica
from fedkin.ledger.rules.rounds import list_outcomes
from fedkin.protocol.replacement import RollbackRequest, RollbackTarget
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient
from tests.ledger.records import PROFILE, LedgerDriver
from tests.replacement.fleet import Fleet, list_contents

HISTORY = (0, 0)


def sync_client(driver, client_id, sequence, neighbor=None, base_version=0, settings_generation=None):
    federation = driver.machine.state.federations["f"]
    uploads = [federation.clients[neighbor].upload] if neighbor else []
    basis = BlendBasis(
        settings_generation or federation.settings_generation,
        [federation.clients[each.client_id].index for each in uploads],
        [each.sequence for each in uploads],
    )
    upload = driver.create_upload(client_id, sequence, [each.upload_id for each in uploads], basis=basis)
    applied = driver.apply(driver.create_round([upload], base_version=base_version)).applied_round
    return list_outcomes(applied, [("f", client_id)])[0]


def fence_first_client(driver):
    """Return the record that ends the fence of client a, whose first model has client b as a neighbor."""
    neighbor, own = sync_client(driver, "b", 1).upload, sync_client(driver, "a", 1, "b").upload
    sync_client(driver, "a", 2)
    fence = FenceRecord("f", HISTORY, 0, "id", RollbackPoint(1, 1, 1, 1), b"\x80", 0.0)
    assert [driver.apply(fence).verdict for _ in range(2)] == [Verdict.APPLIED, Verdict.PREDECESSOR_CHANGED]
    inputs, origin = [(own.upload_id, 0, 1), (neighbor.upload_id, 1, 1)], ModelOrigin("rollback", 0, 1, True)
    copy = CopiedModel(0, 2, origin, "ab" * 32, inputs, [0.5, 0.5], pack_upload(own, 0, 0), PROFILE)
    return CopiedModelsRecord("f", HISTORY, [copy], 1, 1)


def test_rounds_of_a_lagging_coordinator_are_rejected():
    driver = LedgerDriver(1)
    record = fence_first_client(driver)
    outcome = sync_client(driver, "b", 2, "a", settings_generation=1)
    assert outcome.upload and not outcome.model
    assert sync_client(driver, "a", 3, base_version=2).verdict is Verdict.MODEL_REPLACED
    assert [driver.apply(record).verdict for _ in range(2)] == [Verdict.APPLIED, Verdict.PREDECESSOR_CHANGED]
    assert sync_client(driver, "a", 3, base_version=2).verdict is Verdict.MODEL_REPLACED
    assert sync_client(driver, "a", 2, base_version=2).verdict is Verdict.DUPLICATE
    assert sync_client(driver, "a", 3, base_version=3).model.version == 4


@pytest.mark.parametrize(
    "change",
    [
        CredentialRecord("f", [CredentialChange("b", 1, None)]),
        PartitionRecord("f", HISTORY, [PartitionChange("b", 0, "other")], 1),
    ],
)
def test_copy_is_rejected_if_an_input_was_excluded_since_its_plan(change):
    driver = LedgerDriver(1)
    record = fence_first_client(driver)
    assert driver.apply(change).verdict is Verdict.APPLIED
    assert driver.apply(record).verdict is Verdict.PREDECESSOR_CHANGED


async def test_fence_survives_a_restart_and_stops_expiry(tmp_path):
    replica = open_replica(tmp_path / "ledger.sqlite", 1)
    record = fence_first_client(LedgerDriver(1, replica.machine))
    await replica.write_checkpoint()
    replica.database.close()
    replica = open_replica(tmp_path / "ledger.sqlite", 1)
    replica.database.close()
    state = replica.state
    federation = state.federations["f"]
    assert federation.table.profiles.arrays.is_eligible[:2].tolist() == [False, True]
    assert not state.directory.list_due_scans(10**6)
    assert replica.machine.apply(state.cluster.position + 1, record).verdict is Verdict.APPLIED
    assert federation.table.profiles.arrays.is_eligible[:2].tolist() == [True, True]
    assert state.directory.list_due_scans(10**6)


def test_another_node_finishes_a_rollback_after_a_resize():
    with LocalCluster(1) as cluster:
        fleet = Fleet(cluster, "chain", 4)
        round_id, expected = fleet.run_rounds(3), list(fleet.models)
        cluster.resize(3)
        fleet.run_rounds(2, is_corrupt=True)
        status = cluster.admin.get_rollback_status("chain")
        body = msgspec.json.encode(RollbackRequest(RollbackTarget(round_id), status.history_id, 0, "id"))

        def start_rollback():
            return (
                RawClient(cluster, cluster.admin_token)
                .send("POST", "/v1/federations/chain/rollback", body)
                .status
                == 200
            )

        wait_until(start_rollback, "the rollback starts", 60)
        cluster.wipe_node(0)

        with pytest.raises(ModelReplacedError):
            fleet.clients[0].sync(fleet.train(fleet.models[0]))
        wait_until(lambda: not cluster.admin.get_rollback_status("chain").pending_count, "it is finished", 60)
        cluster.start_node(0)
        cluster.kill_node(1)
        assert list_contents(fleet.read_models()) == list_contents(expected)


@pytest.mark.parametrize("kind", ["copy", "renewal"])
def test_running_digest_covers_the_written_clients(kind):
    def compute_running_digest(partition):
        driver = LedgerDriver(1)
        record, state = fence_first_client(driver), driver.machine.state
        client = state.federations["f"].clients["a"]
        if kind == "renewal":
            record = RenewalRecord("f", "a", client.credential_generation, client.token_hash, "new", False)
        outcome = driver.apply(record)
        assert outcome.verdict is Verdict.APPLIED
        client.partition, state.cluster.digest = partition, bytes(32)
        RecentDigests().add_entry(state, Entry(FORMAT_VERSION, b"", [record]), [outcome])
        return state.cluster.digest

    assert compute_running_digest("") == compute_running_digest("") != compute_running_digest("diverged")
