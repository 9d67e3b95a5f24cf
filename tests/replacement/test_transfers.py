"""Rollbacks, first models and partitions across restarts, backups, the archive and moves."""

import re
import shlex
import time

import pytest

from fedkin import Client, ModelReplacedError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.replacement.fleet import Fleet, list_contents, list_input_ids
from tests.transfer.commands import run_command


def create_rolled_back_fleet(cluster, name, tmp_path):
    """Return the fleet, whose clients have not read their versions, those versions' models, and a round."""
    fleet = Fleet(cluster, name, 4)
    cluster.admin.set_partition(name, ["store-3"], "canary")
    early_round_id, early_models = fleet.run_rounds(2), list(fleet.models)
    round_id, expected = fleet.run_rounds(2), list(fleet.models)
    fleet.run_rounds(2, is_corrupt=True)
    fleet.roll_back(to_round=round_id)
    (credentials,) = cluster.admin.enroll_clients(name, ["new"], like="store-0")
    fleet.clients.append(Client(credentials, tmp_path / "new"))
    return fleet, [*expected, expected[0]], early_round_id, early_models


def check_fleet(fleet, expected, early_round_id, early_models):
    with pytest.raises(ModelReplacedError):
        fleet.clients[1].sync(fleet.train(fleet.models[1]))
    assert fleet.admin.get_upload(fleet.name, "store-1", 6)
    assert list_contents(fleet.read_models()) == list_contents(expected)
    assert [model.replacement.kind for model in fleet.models] == [*["rollback"] * 4, "like"]
    fleet.run_rounds(1)
    assert [entry.sequence for entry in fleet.models[0].lineage] == [7, 4, 4]
    assert list_input_ids(fleet.models[3]) == {"store-3"}
    fleet.roll_back(to_round=early_round_id)
    assert list_contents(fleet.read_models()[:4]) == list_contents(early_models)
    assert not fleet.models[4].lineage


def test_restart(cluster, name, tmp_path):
    state = create_rolled_back_fleet(cluster, name, tmp_path)
    run_command(cluster, "federation", "backup", name, tmp_path / "backup")  # It writes a checkpoint.
    cluster.kill_node(0)
    cluster.start_node(0)
    check_fleet(*state)


@pytest.mark.parametrize("source", ["file", "archive"])
def test_restore(cluster, name, tmp_path, source):
    state = create_rolled_back_fleet(cluster, name, tmp_path)
    if source == "file":
        run_command(cluster, "federation", "backup", name, tmp_path / "backup")
        run_command(None, "federation", "verify-backup", tmp_path / "backup")
    else:
        wait_until(
            lambda: cluster.admin.get_cluster_status().archive.backup_lags_s.get(name) == 0,
            "the backup is current",
            90,
        )
    arguments = [tmp_path / "backup"] if source == "file" else ["--from-archive", name]
    run_command(cluster, "federation", "restore", *arguments, "--replace", input_text=f"{name}\n")
    run_command(cluster, "federation", "resume", name, "--keep-training", "--take-over", "--confirm", name)
    check_fleet(*state)


def test_move(cluster, archive, name, tmp_path):
    fleet, *others = create_rolled_back_fleet(cluster, name, tmp_path)
    with LocalCluster(1, archive=archive) as destination:
        run_command(cluster, "federation", "move", name, "--to", destination.admin_path)
        fleet.admin = destination.admin
        check_fleet(fleet, *others)


@pytest.mark.parametrize("has_archive", [True, False])
@pytest.mark.parametrize("has_rollback", [True, False])
def test_restore_repeats_later_partitions_and_can_discard_later_training(
    archive, name, tmp_path, has_archive, has_rollback
):
    with LocalCluster(1, archive=archive if has_archive else None) as cluster:
        name = f"{name}-{tmp_path.name[-8:]}"
        fleet = Fleet(cluster, name, 3)
        fleet.run_rounds(3)
        expected = list(fleet.models)
        run_command(cluster, "federation", "backup", name, tmp_path / "backup")
        fleet.run_rounds(2, is_corrupt=True)
        cluster.admin.enroll_clients(name, ["new"], partition="de")
        cluster.admin.set_partition(name, ["store-2"], "canary")

        output = run_command(cluster, "federation", "restore", tmp_path / "backup", "--replace")
        if has_rollback:
            fleet.roll_back(to=time.time())
        keeping_command, discarding_command = map(shlex.split, re.findall(r"run: fedkin (.*)", output))
        run_command(
            cluster, *(keeping_command if has_rollback else discarding_command), input_text=f"{name}\n"
        )

        assert [each.partition for each in cluster.admin.list_clients(name)] == ["", "", "canary", "de"]
        fleet.run_rounds(1)
        if has_rollback:
            assert list_contents(fleet.models) == list_contents(expected)
        # The resumption discards the training after it has repeated the partitions.
        for model, old, client_ids in zip(
            fleet.models, expected, [{"store-0", "store-1"}] * 2 + [{"store-2"}], strict=True
        ):
            assert has_rollback or [each.digest for each in model.lineage] == [
                each.digest for each in old.lineage if each.client_id in client_ids
            ]


@pytest.mark.parametrize("rollback_time", ["never", "before_backup", "after_backup"])
def test_version_floor_refuses_no_upload_after_a_restore_from_an_older_backup(
    cluster, name, tmp_path, rollback_time
):
    """Index 0 keeps its process, 1 only its state directory, and 2 neither. None reads its model first."""
    fleet = Fleet(cluster, name, 3)
    credentials = fleet.clients[1].credentials
    fleet.clients[1] = Client(credentials, tmp_path / "kept")
    round_id = fleet.run_rounds(2)
    fleet.run_rounds(1)
    if rollback_time == "before_backup":
        fleet.roll_back(to_round=round_id)
    run_command(cluster, "federation", "backup", name, tmp_path / "backup")
    if rollback_time == "after_backup":  # An earlier point is the subject of test_repetition.py.
        round_id = fleet.run_rounds(1)
        fleet.run_rounds(1)
        fleet.roll_back(to_round=round_id)
    fleet.run_rounds(3)
    for _ in range(2):
        run_command(
            cluster, "federation", "restore", tmp_path / "backup", "--replace", input_text=f"{name}\n"
        )
        run_command(
            cluster, "federation", "resume", name, "--keep-training", "--take-over", "--confirm", name
        )
        for client in fleet.clients[1:]:
            client.close()
        fleet.clients[1] = Client(credentials, tmp_path / "kept")
        fleet.clients[2] = Client(fleet.clients[2].credentials, tmp_path / f"empty-{fleet.models[2].version}")
        for index, (client, model) in enumerate(zip(fleet.clients, fleet.models, strict=True)):
            fleet.models[index] = client.sync(fleet.train(model))
            assert fleet.models[index].version > model.version
