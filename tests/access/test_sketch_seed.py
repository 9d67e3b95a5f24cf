"""A client cannot compute a change that the weighting does not see."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from faults.next_release import get_release_path
from faults.previous_release import PREVIOUS_RELEASE_OFFSET, has_previous_release, install_previous_release
from faults.runner import LAUNCHER
from fedkin.attention import Sketcher
from fedkin.protocol.schema import Schema
from fedkin.testing import LocalCluster
from tests.archive.test_continuous_backup import SETTINGS, wait_for_backup
from tests.attention.fleet import AttentionDriver
from tests.transfer.commands import restart_nodes, resume_federation, run_command

SIZE = 2048
INITIAL = {"values": np.zeros(SIZE, np.float32)}
CENTER = np.random.default_rng(0).standard_normal(SIZE)
HONEST_IDS = {"a", "b", "c", "d"}


@pytest.fixture(autouse=True)
def use_random_seeds(monkeypatch):
    monkeypatch.delenv("FEDKIN_SKETCH_SEED")


def compute_hidden_change():
    """Return a change as long as `CENTER` whose sketch with the public seed is 0."""
    driver, change = AttentionDriver(np.zeros(SIZE)), np.random.default_rng(1).standard_normal(SIZE)
    projection = np.array([driver.compute_sketch(row) for row in np.eye(SIZE)], np.float64)
    change -= projection @ np.linalg.lstsq(projection, change, rcond=None)[0]
    return change * (np.linalg.norm(CENTER) / np.linalg.norm(change))


def sync_client(cluster, client_id, change=0, **added):
    """Return the weights by client id."""
    noise = np.random.default_rng(list(client_id.encode())).normal(0, 0.1, SIZE)
    model = cluster.create_client("chain", client_id).sync(
        {"values": np.float32(CENTER + noise + change)} | added
    )
    return {entry.client_id: entry.weight for entry in model.lineage}


def create_fleet(cluster, encoding="float32"):
    cluster.create_federation("chain", INITIAL, encoding=encoding)
    for client_id in sorted(HONEST_IDS):
        sync_client(cluster, client_id)


def assert_only_honest_neighbors(cluster, **added):
    sync_client(cluster, "crafted", compute_hidden_change(), **added)
    weights = sync_client(cluster, "new", **added)
    assert weights.get("crafted", 0) < 0.06 and min(weights[each] for each in HONEST_IDS) > 0.1


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_change_that_the_public_sketch_hides_gets_little_weight_after_an_extension_and_a_restart(encoding):
    with LocalCluster(1) as cluster:
        create_fleet(cluster, encoding)
        added = {"added": np.zeros(8, np.float32)}
        cluster.admin.extend_federation("chain", INITIAL | added)
        restart_nodes(cluster)
        assert_only_honest_neighbors(cluster, **added)


@pytest.mark.parametrize("command", ["move", "restore"])
def test_transferred_federation_keeps_its_seed(command, tmp_path):
    with LocalCluster(1) as source, LocalCluster(1) as target:
        create_fleet(source)
        if command == "move":
            run_command(source, "federation", "move", "chain", "--to", target.admin_path)
        else:
            run_command(source, "federation", "backup", "chain", tmp_path / "backup")
            source.stop_node(0)
            run_command(target, "federation", "restore", tmp_path / "backup")
            resume_federation(target, "chain", "--trust-credentials")
        assert_only_honest_neighbors(target)


@pytest.mark.skipif(not has_previous_release(), reason="the repository lacks the previous release")
def test_backup_by_the_command_of_the_previous_release_keeps_the_seed(tmp_path):
    install_previous_release()
    script = "import sys, faults.previous_release as release; release.execute_previous_release(sys.argv[1:])"
    with LocalCluster(1) as cluster:
        create_fleet(cluster)
        arguments = "federation", "backup", "chain", tmp_path / "backup", "--admin-file", cluster.admin_path
        subprocess.run([sys.executable, "-c", script, *arguments], check=True, cwd=Path(__file__).parents[2])
        run_command(cluster, "federation", "restore", tmp_path / "backup", "--replace")
        resume_federation(cluster, "chain")
        assert_only_honest_neighbors(cluster)


@pytest.mark.skipif(not has_previous_release(), reason="the repository lacks the previous release")
def test_cluster_that_would_drop_the_seed_refuses_the_import(tmp_path):
    install_previous_release()
    target = LocalCluster(1, archive=tmp_path / "archive", node_command=LAUNCHER)
    (release_path := get_release_path(target.configs[0])).write_text(str(PREVIOUS_RELEASE_OFFSET))
    with LocalCluster(1, archive=tmp_path / "archive", node_settings=SETTINGS) as source, target:
        create_fleet(source)
        move = "federation", "move", "chain", "--to", target.admin_path
        assert "cluster finalize" in run_command(source, *move, exit_code=1)
        release_path.write_text("0")
        restart_nodes(target)
        wait_for_backup(source)
        restore = "federation", "restore", "--from-archive", "chain"
        assert "cluster finalize" in run_command(target, *restore, exit_code=1)
        assert not target.admin.find_phase("chain")


def test_sketches_of_another_seed_are_not_compared():
    """An import by release 0.5.0 keeps the profiles, and loses their seed."""
    driver, generator = AttentionDriver(np.zeros(SIZE)), np.random.default_rng(2)
    public_sketcher = driver.sketcher
    driver.sketcher = Sketcher(driver.schema, driver.schema.pack(INITIAL), seed="secret")
    driver.sync_all(CENTER + generator.normal(0, 0.1, (4, SIZE)))
    driver.sketcher = public_sketcher
    np.testing.assert_array_equal(driver.sync_all(CENTER + generator.normal(0, 0.1, (4, SIZE))), np.eye(4))
    assert (driver.sync_all(CENTER + generator.normal(0, 0.1, (4, SIZE))) > 0.1).all()


def test_seed_does_not_change_the_sketch_of_a_small_model():
    schema = Schema.from_parameters(initial := {"values": np.zeros(512, np.float32)})
    payload = schema.pack({"values": np.float32(CENTER[:512])})
    sketchers = (Sketcher(schema, schema.pack(initial), seed=seed) for seed in ("", "secret"))
    np.testing.assert_array_equal(*(each.compute_sketch(payload) for each in sketchers))
