"""A copied model is erased like any other data."""

import sys

import pytest

from fedkin import Client, ConflictError, ExpiredError, ModelReplacedError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.replacement.fleet import Fleet
from tests.replacement.test_repetition import restore_backup
from tests.transfer.commands import restart_nodes, resume_federation, run_command, suspend_federation

LEVEL_1_NODE_SCRIPT = """
import pathlib, sys
from fedkin.ledger import levels
if not pathlib.Path(sys.argv.pop(1)).exists():
    levels.MAX_LEVEL = 1
from fedkin.cli import main
main()
"""


def enroll_copy(cluster, name):
    fleet = Fleet(cluster, name, 2)
    fleet.run_rounds(2)
    cluster.admin.enroll_clients(name, ["new"], like="store-1")
    return fleet, cluster.admin.get_phase(name).round_id


def assert_erased(cluster, name):
    version = cluster.admin.get_client_status(name, "new").version
    assert version > 1 and not cluster.admin.get_lineage(name, "new", version).lineage
    with pytest.raises(ExpiredError, match="erased"):
        cluster.admin.get_lineage(name, "new", 1)


def test_erasure_reaches_a_copied_model_for_good(cluster, name, tmp_path):
    fleet, round_id = enroll_copy(cluster, name)
    run_command(cluster, "federation", "backup", name, tmp_path / "earlier")
    cluster.admin.erase_client(name, "new", confirm="new")
    assert_erased(cluster, name)
    credentials = cluster.admin.rotate_client(name, "new")
    fleet.roll_back(to_round=round_id)
    restart_nodes(cluster)
    assert_erased(cluster, name)
    run_command(cluster, "federation", "backup", name, tmp_path / "later")
    for backup in ("earlier", "later"):
        restore_backup(cluster, name, tmp_path / backup)
        assert_erased(cluster, name)
    with Client(credentials, tmp_path / "state") as client:
        assert not client.get_model().parameters["w"].any()
        assert client.sync(fleet.train(client.get_model())).lineage[0].client_id == "new"


def test_finalization_and_a_restore_complete_an_erasure_of_level_1(tmp_path):
    node_command = [sys.executable, "-c", LEVEL_1_NODE_SCRIPT, str(marker := tmp_path / "upgraded")]
    with LocalCluster(1, node_command=node_command) as cluster:
        enroll_copy(cluster, "chain")
        with pytest.raises(ConflictError, match="finalize"):
            cluster.admin.erase_client("chain", "new", confirm="new")
        cluster.admin.rotate_client("chain", "new")
        run_command(cluster, "federation", "backup", "chain", tmp_path / "backup")
        marker.touch()
        restart_nodes(cluster)
        wait_until(lambda: cluster.admin.get_cluster_status().nodes[0].max_level > 1, "the node reports")
        run_command(cluster, "cluster", "finalize")
        assert_erased(cluster, "chain")
        restore_backup(cluster, "chain", tmp_path / "backup")
        assert_erased(cluster, "chain")
        assert cluster.admin.find_client("chain", "new").token_hash


def test_readmitted_client_cannot_upload_its_erased_model_again(cluster, name, tmp_path):
    fleet = Fleet(cluster, name, 1)
    fleet.run_rounds(2)
    cluster.admin.erase_client(name, "store-0", confirm="store-0")
    with Client(cluster.admin.rotate_client(name, "store-0"), fleet.clients[0].directory.path) as client:
        with pytest.raises(ModelReplacedError, match="erasure"):
            client.sync(fleet.train(fleet.models[0]))
        assert client.sync(fleet.train(client.get_model())).lineage


def mark_unarchived_version():
    reason = "the archive lacks the version of an erasure"
    return pytest.mark.xfail(strict=True, raises=(ModelReplacedError, pytest.fail.Exception), reason=reason)


@pytest.mark.parametrize(
    "trigger", ["suspension", "restore", pytest.param("repeated_erasure", marks=mark_unarchived_version())]
)
def test_training_from_after_a_readmission_survives(cluster, name, tmp_path, trigger):
    fleet, path = Fleet(cluster, name, 1), tmp_path / "backup"
    fleet.run_rounds(2)
    run_command(cluster, "federation", "backup", name, path)
    cluster.admin.erase_client(name, "store-0", confirm="store-0")
    with Client(cluster.admin.rotate_client(name, "store-0"), tmp_path / "state") as client:
        model = client.get_model()
        if trigger == "suspension":
            suspend_federation(cluster, name)
        else:
            if trigger == "restore":
                run_command(cluster, "federation", "backup", name, path := tmp_path / "later-backup")
            model = client.sync(fleet.train(model))
            run_command(cluster, "federation", "restore", path, "--replace")
        resume_federation(cluster, name)
        assert client.sync(fleet.train(model)).lineage


@mark_unarchived_version()
def test_erased_training_stays_refused_after_a_restore_from_before_the_first_upload(cluster, name, tmp_path):
    fleet, path = Fleet(cluster, name, 1), tmp_path / "backup"
    run_command(cluster, "federation", "backup", name, path)
    fleet.run_rounds(2)
    cluster.admin.erase_client(name, "store-0", confirm="store-0")
    credentials = cluster.admin.rotate_client(name, "store-0")
    run_command(cluster, "federation", "restore", path, "--replace")
    resume_federation(cluster, name)
    with Client(credentials, fleet.clients[0].directory.path) as client, pytest.raises(ModelReplacedError):
        client.sync(fleet.train(fleet.models[0]))
