"""Open bugs of the client library."""

import shutil
import subprocess
import sys

import numpy as np

from fedkin.client.credentials import save_credentials
from fedkin.client.sync import stamp
from fedkin.client.sync.state import StateDirectory
from tests.client.fixtures import create_federation, create_parameters, federation, single_node
from tests.known_issues.marks import check_behavior, mark_known_issue

__all__ = ["create_federation", "federation", "single_node"]

EXIT_AFTER_SYNC_SCRIPT = """
import os, fedkin
client = fedkin.Client.from_credentials("a.toml", state_directory="a", timeout_s=60)
client.sync(client.get_model().parameters)
os._exit(0)
"""


@mark_known_issue("without a key, the repetition equals a new call with the same parameters")
def test_sync_that_is_repeated_after_a_crash_at_its_return_is_applied_once(federation):
    federation.directory.mkdir()
    save_credentials(federation.get_credentials(), federation.directory / "a.toml")
    subprocess.run([sys.executable, "-c", EXIT_AFTER_SYNC_SCRIPT], cwd=federation.directory, check=True)
    sequence = federation.create_client(timeout_s=60).sync(create_parameters(0)).receipt.sequence
    check_behavior(sequence == 1, f"the repetition has the sequence {sequence}, expected 1")


@mark_known_issue("the state directory keeps 64 keys")
def test_key_before_the_newest_64_is_applied_once(single_node, create_federation):
    parameters = {"weights": np.zeros(4, np.float32)}
    client = create_federation(single_node, parameters).create_client(timeout_s=60)
    for key in range(70):
        client.upload(parameters, key=key)
    sequence = client.upload(parameters, key=0).sequence
    check_behavior(sequence == 1, f"the repetition has the sequence {sequence}, expected 1")


@mark_known_issue("the stamp is rolled back with the memory")
async def test_state_directory_from_a_snapshot_with_memory_needs_a_quorum(tmp_path, monkeypatch):
    """A renamed directory keeps the inodes and change times of its files, as a snapshot does."""
    machine_path, snapshot_path = tmp_path / "machine", tmp_path / "snapshot"
    (machine_path / "memory").mkdir(parents=True)
    monkeypatch.setattr(stamp, "TABLE_DIRECTORY", machine_path / "memory")
    async with (directory := StateDirectory(machine_path / "state", "f", "a")).lock(60):
        await directory.update(version=1)
        directory.confirm()
    shutil.copytree(machine_path.rename(snapshot_path), machine_path)
    async with directory.lock(60):
        await directory.update(version=3)
    shutil.rmtree(machine_path)
    snapshot_path.rename(machine_path)
    async with (directory := StateDirectory(machine_path / "state", "f", "a")).lock(60):
        check_behavior(not directory.is_confirmed, "version 1 counts as the highest, although 3 was returned")


@mark_known_issue("a fleet's second client has only the first as a neighbor")
def test_second_trained_client_is_not_blended_with_an_unrelated_one(single_node, create_federation):
    models = np.random.default_rng(0).normal(size=(2, 200)).astype(np.float32)
    federation = create_federation(single_node, {"mean": np.zeros(200, np.float32)})
    for client_id, model in zip("ab", models, strict=True):
        blend = federation.create_client(client_id, timeout_s=60).sync({"mean": model}).parameters["mean"]
    change = np.linalg.norm(blend - model) / np.linalg.norm(model)
    check_behavior(change < 0.05, f"the blend differs from the trained model by {change:.2f} of its norm")


@mark_known_issue("only its name or its initial values identify a running statistic")
def test_running_statistic_with_an_unknown_name_does_not_choose_the_neighbors(single_node, create_federation):
    """The clients of a group have alike weights, and those of a scale have alike activations."""
    generator = np.random.default_rng(0)
    optima, scales = generator.normal(size=(2, 400)), generator.uniform(1, 1000, (2, 40))
    initial = {"weight": np.zeros(400, np.float32), "sigma2": np.ones(40, np.float32)}
    federation = create_federation(single_node, initial)
    clients = [federation.create_client(f"{index // 4}-{index}", timeout_s=60) for index in range(8)]
    for _ in range(3):
        for index, client in enumerate(clients):
            weight = optima[index // 4] + generator.normal(0, 0.1, 400)
            variance = scales[index % 2] * generator.uniform(0.98, 1.02, 40)
            model = client.sync({"weight": np.float32(weight), "sigma2": np.float32(variance)})
    other_weight = sum(entry.weight for entry in model.lineage if entry.client_id.startswith("0"))
    check_behavior(other_weight < 0.05, f"the other group has the weight {other_weight:.2f}")
