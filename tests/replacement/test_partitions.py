"""Partitions in the search and on a running cluster."""

from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from fedkin import Client, InvalidRequestError
from fedkin.attention import Attention, Sketcher
from fedkin.attention.sketch import SKETCH_SIZE
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.replacement import PartitionUpdate
from fedkin.protocol.schema import Schema
from fedkin.server.replacement.copies import CopyPlan
from fedkin.server.replacement.first_models import _replace_old_inputs
from tests.http.raw_client import RawClient
from tests.replacement.fleet import Fleet, list_input_ids
from tests.replacement.test_repetition import restore_backup
from tests.transfer.commands import restart_nodes, run_command


@pytest.mark.parametrize("rule", ["adaptive", "fedamp", "fedaghn"])
def test_search_stays_within_large_and_small_partitions(rule):
    generator, parameters = np.random.default_rng(0), {"w": np.zeros(SKETCH_SIZE, np.float32)}
    schema = Schema.from_parameters(parameters)
    settings = FederationSettings(
        weighting_rule=rule, rule_parameters={"sigma": 500, "alpha": 100} if rule == "fedamp" else {}
    )
    attention = Attention(settings, Sketcher(schema, schema.pack(parameters)))
    partitions = generator.choice(["", "large", "canary"], 1500, p=[0.6, 0.39, 0.01])
    center, ordinal = generator.normal(size=SKETCH_SIZE), 0
    for pass_index in range(3):
        if pass_index == 2:  # The links of the profiles now cross the partitions.
            partitions = generator.permutation(partitions)
        for index, partition in enumerate(partitions):
            attention.table.set_partition(index, str(partition))
        alone_count = 0
        for index, partition in enumerate(partitions):
            sketch = (center + generator.normal(0, 0.3, SKETCH_SIZE)).astype(np.float32)
            selection = attention.select_neighbors(index, sketch)
            attention.set_profile(index, selection.profile, ordinal := ordinal + 1)
            assert (partitions[selection.neighbors] == partition).all()
            alone_count += partition == "canary" and not selection.neighbors
        assert alone_count <= 2


def test_enrollment_and_change_fence_off_new_and_rebuilt_models(cluster, name, tmp_path):
    fleet = Fleet(cluster, name, 4)
    arguments = "client", "enroll", name, "--output-directory", tmp_path
    run_command(cluster, *arguments, "de-0", "de-1", "de-2", "--partition", "de")
    fleet.clients += [
        Client.from_credentials(tmp_path / f"de-{each}.toml", tmp_path / str(each)) for each in range(3)
    ]
    fleet.read_models()
    round_id = fleet.run_rounds(4)
    assert list_input_ids(fleet.models[0]) == {f"store-{each}" for each in range(4)}
    assert list_input_ids(fleet.models[4]) == {"de-0", "de-1", "de-2"}

    run_command(cluster, "client", "set", name, "store-1", "--partition", "de")
    run_command(cluster, *arguments, "de-2", "--partition", "canary")
    cluster.admin.erase_client(name, "store-3", confirm="store-3")
    del fleet.clients[3]
    assert list_input_ids(fleet.read_models()[0]) == {"store-0", "store-2"}
    fleet.run_rounds(2)
    assert list_input_ids(fleet.models[3]) == {"de-0", "de-1", "store-1"}
    assert list_input_ids(fleet.models[5]) == {"de-2"}
    fleet.roll_back(to_round=round_id)
    assert list_input_ids(fleet.read_models()[3]) == {"de-0", "de-1"}
    assert "canary" in run_command(cluster, "client", "list", name)


@pytest.mark.parametrize("event", [None, "restart", "restore", "rebuild", "rotation", "rollback"])
def test_upload_from_another_partition_is_no_neighbor(cluster, name, tmp_path, event):
    fleet, admin = Fleet(cluster, name, 5), cluster.admin
    admin.set_partition(name, ["store-0", "store-4"], "canary")
    round_id = fleet.run_rounds(3)
    assert "store-0" not in list_input_ids(fleet.models[1])
    admin.set_partition(name, ["store-0"], "")
    if event == "restart":
        restart_nodes(cluster)
    elif event == "restore":
        run_command(cluster, "federation", "backup", name, tmp_path / "backup")
        restore_backup(cluster, name, tmp_path / "backup")
    elif event == "rebuild":
        admin.erase_client(name, "store-4", confirm="store-4")
        assert fleet.clients[0].get_model().version > fleet.models[0].version
    elif event == "rotation":
        fleet.clients[0] = Client(admin.rotate_client(name, "store-0"), tmp_path / "state")
    elif event == "rollback":
        fleet.roll_back(to_round=round_id, client_ids=["store-0"])
    fleet.run_rounds(1, indexes=[1, 2, 3])
    assert not any("store-0" in list_input_ids(model) for model in fleet.models[1:4])
    fleet.run_rounds(2, indexes=[0, 1, 2, 3])
    assert "store-0" in list_input_ids(fleet.models[3])


def test_late_change_does_not_undo_a_later_one(cluster, name):
    Fleet(cluster, name, 1)

    def send_request():
        body = msgspec.json.encode(PartitionUpdate("canary", {"store-0": 0}))
        return RawClient(cluster, cluster.admin_token).send("PUT", f"/v1/federations/{name}/partitions", body)

    assert send_request().status == send_request().status == 204
    cluster.admin.set_partition(name, ["store-0"], "")
    send_request().assert_error(409, "conflict")
    assert cluster.admin.find_client(name, "store-0").partition == ""
    with pytest.raises(InvalidRequestError, match="partition"):
        cluster.admin.enroll_clients(name, ["new"], partition="a/b")
    assert not cluster.admin.find_client(name, "new")


@pytest.mark.parametrize(("partition_sequence", "expected_id"), [(1, 9), (2, 2)])
def test_rebuilt_copy_takes_no_upload_from_another_partition(partition_sequence, expected_id):
    first, old, latest = (Mock(upload_id=each, client_id="moved", sequence=2) for each in (1, 2, 9))
    federation = Mock(clients={"moved": Mock(upload=latest, partition_sequence=partition_sequence)})
    federation.retention.upload_horizon = 5
    plan = _replace_old_inputs(federation, CopyPlan(Mock(), 1, Mock(), [first, old], [0.5, 0.5], True, False))
    assert [each.upload_id for each in plan.inputs] == [1, expected_id]
