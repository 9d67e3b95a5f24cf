"""A copied model is erased like any other data."""

import sys

import pytest

from fedkin import Client, ConflictError, ExpiredError, ModelReplacedError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.replacement.fleet import Fleet
from tests.replacement.test_points import create_skewed_cluster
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
READMITTING_NODE_SCRIPT = LEVEL_1_NODE_SCRIPT.replace(
    "main()",
    """from fedkin.server.operations import credentials
credentials.is_erasure_incomplete = lambda client: False
main()""",
)
"""As release 0.5.0, it readmits a client whose erasure is incomplete."""


def finalize_cluster(cluster, marker):
    marker.touch()
    restart_nodes(cluster)
    wait_until(lambda: cluster.admin.get_cluster_status().nodes[0].max_level > 1, "the node reports")
    run_command(cluster, "cluster", "finalize")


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
    node_command = [sys.executable, "-c", READMITTING_NODE_SCRIPT, str(marker := tmp_path / "upgraded")]
    with LocalCluster(1, node_command=node_command) as cluster:
        enroll_copy(cluster, "chain")
        with pytest.raises(ConflictError, match="finalize"):
            cluster.admin.erase_client("chain", "new", confirm="new")
        cluster.admin.rotate_client("chain", "new")
        run_command(cluster, "federation", "backup", "chain", tmp_path / "backup")
        finalize_cluster(cluster, marker)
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


@pytest.mark.parametrize("trigger", ["suspension", "restore", "repeated_erasure"])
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


@pytest.mark.parametrize("has_archive", [True, False])
def test_each_restore_repeats_the_version_of_an_erasure(has_archive, tmp_path):
    """The backups have the client's upload, only its enrollment, and nothing of it."""
    with LocalCluster(1, archive=tmp_path / "archive" if has_archive else None) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        run_command(cluster, "federation", "backup", "chain", tmp_path / "absent")
        client = RawClient.enroll(cluster, "chain", "store")
        run_command(cluster, "federation", "backup", "chain", tmp_path / "enrolled")
        client.send("PUT", "/uploads/1?return=model", create_body(1, size=4))
        run_command(cluster, "federation", "backup", "chain", tmp_path / "uploaded")
        client.send("PUT", "/uploads/2?return=model", create_body(2, size=4))
        cluster.admin.erase_client("chain", "store", confirm="store")
        credentials = cluster.admin.rotate_client("chain", "store")
        for backup in ("uploaded", "absent", "enrolled", "uploaded"):
            restore_backup(cluster, "chain", tmp_path / backup, *["--trust-credentials"] * (not has_archive))
            with Client(credentials, tmp_path / "state") as client:
                client.get_model()
                with pytest.raises(ModelReplacedError, match="erasure"):
                    client.sync(create_parameters(size=4), base_version=2)
                assert client.sync(create_parameters(size=4), base_version=3).lineage


def test_upload_without_a_base_version_needs_a_read_after_an_erasure(cluster, name, tmp_path):
    fleet = Fleet(cluster, name, 1)
    fleet.run_rounds(2)
    cluster.admin.erase_client(name, "store-0", confirm="store-0")
    with Client(cluster.admin.rotate_client(name, "store-0"), tmp_path / "state") as client:
        with pytest.raises(ModelReplacedError, match="erasure"):
            client.sync(fleet.train(fleet.models[0]))
        assert client.sync(fleet.train(client.get_model())).lineage


def test_erasure_by_a_fast_clock_spares_a_later_copy(tmp_path):
    with create_skewed_cluster(skew_path := tmp_path / "skew") as cluster:
        fleet, _ = enroll_copy(cluster, "chain")
        skew_path.write_text("300")
        cluster.admin.erase_client("chain", "new", confirm="new")
        skew_path.write_text("0")
        cluster.admin.rotate_client("chain", "new")
        cluster.admin.set_first_model("chain", "new", like="store-1")
        suspend_federation(cluster, "chain")
        resume_federation(cluster, "chain")
        version = cluster.admin.get_client_status("chain", "new").version
        assert cluster.admin.get_lineage("chain", "new", version).digest == fleet.models[1].digest


def test_readmission_waits_for_the_completion_of_an_erasure(tmp_path):
    node_command = [sys.executable, "-c", LEVEL_1_NODE_SCRIPT, str(marker := tmp_path / "upgraded")]
    with LocalCluster(1, node_command=node_command) as cluster:
        enroll_copy(cluster, "chain")
        with pytest.raises(ConflictError, match="finalize"):
            cluster.admin.erase_client("chain", "new", confirm="new")
        with pytest.raises(ConflictError, match="not readmitted"):
            cluster.admin.rotate_client("chain", "new")
        finalize_cluster(cluster, marker)
        cluster.admin.rotate_client("chain", "new")
        assert_erased(cluster, "chain")


def test_finalization_spares_a_copy_that_a_slow_clock_has_dated_before_the_erasure(tmp_path):
    script = LEVEL_1_NODE_SCRIPT.replace(
        "main()",
        """from fedkin.server.replacement import first_models
first_models.assign_time_ms = lambda original=first_models.assign_time_ms: original() - 300_000
main()""",
    )
    node_command = [sys.executable, "-c", script, str(marker := tmp_path / "upgraded")]
    with LocalCluster(1, node_command=node_command) as cluster:
        fleet = Fleet(cluster, "chain", 2)
        fleet.run_rounds(1)
        cluster.admin.erase_client("chain", "store-1", confirm="store-1")
        cluster.admin.rotate_client("chain", "store-1")
        cluster.admin.set_first_model("chain", "store-1", like="store-0")
        finalize_cluster(cluster, marker)
        version = cluster.admin.get_client_status("chain", "store-1").version
        assert cluster.admin.get_lineage("chain", "store-1", version).digest == fleet.models[0].digest
