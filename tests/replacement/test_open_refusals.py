"""Known issues of the training after a rollback or a restore. Each test states what should hold."""

import sys
from contextlib import suppress

import numpy as np
import pytest

from fedkin import Client, ConflictError, ModelReplacedError
from fedkin.ledger.rules.replacement import MAX_REPLACEMENT_COUNT
from fedkin.testing import LocalCluster
from tests.replacement.fleet import Fleet
from tests.replacement.test_erasures import LEVEL_1_NODE_SCRIPT, finalize_cluster
from tests.replacement.test_reloading import create_client, prepare_rollback
from tests.transfer.commands import resume_federation, run_command, suspend_federation
from tests.transfer.test_open_limits import mark_open

INITIAL, TRAINED = ({"w": np.full(4, value, "float32")} for value in (0, 7))


@mark_open("the status takes a client without an upload for one that has never connected")
def test_refused_first_training_is_refused_again_without_its_state_directory(cluster, name, tmp_path):
    client = create_client(cluster, name, INITIAL)
    roll_back = prepare_rollback(cluster, name)
    client.get_model()
    roll_back()
    with suppress(ModelReplacedError):
        assert not client.sync(TRAINED), "the first attempt must be refused"
    with Client(client.credentials, tmp_path) as stateless_client, suppress(ModelReplacedError):
        stateless_client.sync(TRAINED)
        pytest.fail("the refused training was applied")


@mark_open("dropped replacements and a restore mark hide that the client has never connected")
@pytest.mark.parametrize(("rollback_count", "is_resumed"), [(MAX_REPLACEMENT_COUNT + 1, False), (1, True)])
def test_unconnected_client_brings_its_model_after_a_resumption_or_many_rollbacks(
    cluster, name, rollback_count, is_resumed
):
    client, pilot = create_client(cluster, name, INITIAL), cluster.create_client(name, "pilot")
    if is_resumed:
        suspend_federation(cluster, name)
        resume_federation(cluster, name)
    for _ in range(rollback_count):
        pilot.get_model()
        roll_back = prepare_rollback(cluster, name)
        pilot.sync(TRAINED)
        roll_back()
    try:
        client.upload(TRAINED)
    except ModelReplacedError as error:
        pytest.fail(f"the first upload was refused: {error}")


@mark_open("the finalization takes each unresumed import under a reused name for a replacement")
def test_repeated_restore_needs_no_training_statement_after_the_finalization(name, tmp_path):
    marker, backup_path = tmp_path / "upgraded", tmp_path / "backup"
    options = {"node_command": [sys.executable, "-c", LEVEL_1_NODE_SCRIPT, str(marker)]}
    with LocalCluster(1, **options) as source:
        Fleet(source, name, 1).run_rounds(1)
        run_command(source, "federation", "backup", name, backup_path)
    with LocalCluster(1, **options) as cluster:
        run_command(cluster, "federation", "restore", backup_path)
        run_command(cluster, "federation", "restore", backup_path, "--replace", input_text=f"{name}\n")
        finalize_cluster(cluster, marker)
        try:
            cluster.admin.resume_federation(name, confirm=name, take_over=True, trust_credentials=True)
        except ConflictError as error:
            assert "has replaced a later state" in str(error)
            pytest.fail(str(error))
