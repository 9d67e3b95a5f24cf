"""Deleted and erased bytes leave every file of every node."""

import contextlib
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fedkin.client.admin.audit import audit_model, audit_uploads
from fedkin.client.client import Client
from fedkin.ledger.database.checkpoints import read_state
from fedkin.protocol.errors import AuthenticationError, ExpiredError, InvalidRequestError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.transfer.commands import run_command

SIZE = 6000
PATTERN_BYTES = 32
# Shorter waits than a real node's, which would take two minutes.
NODE_SCRIPT = """
import sys
from fedkin.cli import main
from fedkin.ledger.rules import retention
from fedkin.server.operations import admin
from fedkin.server import node
retention.MAX_ATTEMPT_AGE_S = 4
admin.MAX_FEDERATION_COUNT = 4
if etcd_purge := sys.modules.get("fedkin.cluster.etcd.purge"):
    etcd_purge._STEP_INTERVAL_S = 0.02
main()
"""
NODE_COMMAND = [sys.executable, "-c", NODE_SCRIPT]


def create_parameters(seed, center_seed=0):
    center, noise = (
        np.random.default_rng(each).standard_normal(SIZE, np.float32) for each in (center_seed, seed)
    )
    return {"weight": center + noise / 10}


def list_patterns(data):
    """Return parts of `data`, so that a search finds it after it is split into slices or pages."""
    parts = (bytes(data)[start : start + PATTERN_BYTES] for start in range(0, len(bytes(data)), 250))
    return [part for part in parts if len(set(part)) > PATTERN_BYTES // 2]


def read_profile(cluster, federation, client_id, sequence):
    """Return the profile, which holds the upload's sketch, once it is checkpointed."""
    profiles = []

    def find_profile():
        with contextlib.closing(
            sqlite3.connect(path := cluster.get_data_directory(0) / "ledger.sqlite")
        ) as database:
            database.execute("BEGIN")
            stored = read_state(database, path, cluster.node_count).federations.get(federation)
        if stored and (client := stored.clients.get(client_id)) and client.highest_sequence == sequence:
            profiles.append(client.profile)
        return bool(profiles)

    wait_until(find_profile, "the profile is checkpointed")
    return profiles[0]


def find_files(cluster, patterns):
    names = set()
    for index in range(cluster.node_count):
        for path in cluster.get_data_directory(index).rglob("*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                content = path.read_bytes().rstrip(b"\0")
                if any(pattern in content for pattern in patterns):
                    names.add(path.suffix or path.name)
    return names


@pytest.mark.parametrize("node_count", [1, 3])
def test_deleted_federation_and_erased_client_leave_all_files(node_count):
    with LocalCluster(
        node_count, node_command=NODE_COMMAND, node_settings={"max_stale_read_s": 5}
    ) as cluster:
        admin, initial = cluster.admin, create_parameters(100, 101)
        cluster.create_federation("deleted", initial)
        cluster.create_federation("chain", {"weight": np.zeros(SIZE, np.float32)})
        member, erased = cluster.create_client("deleted", "member"), cluster.create_client("chain", "erased")
        others = [cluster.create_client("chain", f"store-{index}") for index in range(6)]
        parameter_patterns, profile_patterns = list_patterns(initial["weight"].data)[::8], []
        for sequence in (1, 2):
            for client, parameters in [
                (member, create_parameters(200 + sequence, 102)),
                (erased, create_parameters(300 + sequence)),
            ]:
                client.sync(parameters)
                parameter_patterns += list_patterns(parameters["weight"].data)[::8]
                identity = (client.credentials.federation, client.credentials.client_id, sequence)
                profile_patterns += list_patterns(read_profile(cluster, *identity))
            # Most of each segment stays live, so ordinary compaction would keep it.
            models = [client.sync(create_parameters(10 * sequence + n)) for n, client in enumerate(others)]
        assert ".segment" in find_files(cluster, parameter_patterns)
        assert {".sqlite-wal", *([".wal"] if node_count > 1 else [])} <= find_files(cluster, profile_patterns)
        dependent_count = sum("erased" in [entry.client_id for entry in model.lineage] for model in models)
        assert dependent_count > 1

        if node_count > 1:
            cluster.kill_node(2)
        admin.delete_federation("deleted", confirm="deleted")
        run_command(cluster, "client", "erase", "chain", "erased", input_text="store-0\n", exit_code=1)
        output = run_command(cluster, "client", "erase", "chain", "erased", "--confirm", "erased")
        assert f"rebuilt the models of {dependent_count} clients" in output
        if node_count > 1:
            cluster.start_node(2)
        for client, model in zip(others, models, strict=True):
            audit = audit_model(admin, "chain", model.lineage[0].client_id)
            assert audit.problems == [] and "erased" not in [entry.client_id for entry in audit.model.lineage]
            assert client.get_model().version == audit.model.version >= model.version
        with pytest.raises(AuthenticationError):
            erased.get_model()
        with pytest.raises(ExpiredError):
            admin.get_upload("chain", "erased", 2)

        def is_purged(index):
            return '{"count": 2, "event": "purge_finished"' in cluster.get_log_path(index).read_text()

        wait_until(lambda: all(map(is_purged, range(node_count))), "every node has purged its files", 240)
        assert find_files(cluster, parameter_patterns + profile_patterns) == set()
        audit = audit_uploads(admin)
        assert (audit.upload_count, audit.failures) == (2 * len(others), [])

        with Client(
            admin.rotate_client("chain", "erased"), cluster.directory / "clients/chain/erased"
        ) as client:
            model = client.get_model()
            assert (model.version, model.lineage) == (3, [])
            assert client.sync(create_parameters(400)).version == 4


def test_concurrent_creation_keeps_the_limit_of_federations():
    with LocalCluster(1, node_command=NODE_COMMAND) as cluster, ThreadPoolExecutor(16) as executor:
        parameters = create_parameters(0)
        creations = [executor.submit(cluster.create_federation, f"f{n}", parameters) for n in range(16)]
        errors = [error for creation in creations if (error := creation.exception())]
        assert len(cluster.admin.list_federations()) == 4
        assert [type(error) for error in errors] == [InvalidRequestError] * 12
        assert "limit of 4 federations" in str(errors[0])
