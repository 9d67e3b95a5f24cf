"""Replaced training stays refused across a restore."""

import os
import random
import sys
import time
import zlib
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import Mock, patch

import msgspec
import pytest

from fedkin import ConflictError, InvalidRequestError
from fedkin.client import transfer
from fedkin.protocol.archive import TakeOverRequest
from fedkin.protocol.rollback_log import LoggedRollback, decode_scope, merge_rollbacks
from fedkin.server.replacement.scopes import add_versions, encode_scope
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.replacement.fleet import Fleet, list_contents, list_refusals
from tests.replacement.test_points import create_skewed_cluster, get_separated_time
from tests.replacement.test_repetition import create_corrupt_backup, restore_backup
from tests.transfer.commands import resume_federation, run_command


def add_client(cluster, fleet, client_id):
    fleet.clients.append(cluster.create_client(fleet.name, client_id))
    fleet.models.append(fleet.clients[-1].get_model())


@pytest.mark.parametrize("statement", ["--keep-training", "--discard-training", "rollback"])
def test_replacement_needs_a_statement_that_covers_later_clients(statement, cluster, name, tmp_path):
    fleet = Fleet(cluster, name, 2)
    fleet.run_rounds(1)
    run_command(cluster, "federation", "backup", name, tmp_path / "backup")
    add_client(cluster, fleet, "later")
    fleet.run_rounds(1, is_corrupt=True)
    run_command(cluster, "federation", "restore", tmp_path / "backup", "--replace")
    if statement == "rollback":
        fleet.roll_back(to=time.time())
        run_command(cluster, "federation", "resume", name, "--confirm", name)
    else:
        output = run_command(cluster, "federation", "resume", name, "--confirm", name, exit_code=1)
        assert "--discard-training" in output
        resume_federation(cluster, name, statement)
    assert list_refusals(fleet) == [statement != "--keep-training"] * 3


def test_restore_that_replaces_only_an_unfinished_import_needs_no_statement(tmp_path, monkeypatch):
    with LocalCluster(1) as source, LocalCluster(1) as destination:
        fleet = Fleet(source, "chain", 1)
        for file_name in ("first", "second"):
            fleet.run_rounds(1)
            transfer.back_up_federation(source.admin, "chain", tmp_path / file_name)
        source.stop_node(0)
        with monkeypatch.context() as patch, pytest.raises(InterruptedError):
            patch.setattr(destination.admin, "change_phase", Mock(side_effect=InterruptedError))
            transfer.restore_federation(destination.admin, tmp_path / "first")
        assert destination.admin.get_phase("chain").phase == "importing"
        transfer.restore_federation(destination.admin, tmp_path / "second", replaces=True)
        destination.admin.resume_federation("chain", confirm="chain", take_over=True, trust_credentials=True)


@pytest.mark.parametrize("level", [1, 2])
@pytest.mark.parametrize("client_ids", [None, ["store-0", "store-1"]])
def test_rollback_to_a_point_after_the_backup_still_refuses(level, client_ids, tmp_path):
    """Client 1 has reloaded. Only level 2 can tell its training from that of the replaced models."""
    script = f"import fedkin.ledger.levels as m; m.MAX_LEVEL = {level}; import fedkin.cli; fedkin.cli.main()"
    with LocalCluster(1, node_command=[sys.executable, "-c", script]) as cluster:
        fleet = Fleet(cluster, "chain", 3)
        fleet.run_rounds(1)
        expected = fleet.models[0]
        run_command(cluster, "federation", "backup", "chain", tmp_path / "backup")
        round_id = fleet.run_rounds(1)
        fleet.run_rounds(2, is_corrupt=True, indexes=[0, 2])
        fleet.roll_back(to_round=round_id, client_ids=client_ids)
        fleet.run_rounds(1, indexes=[1])
        restore_backup(cluster, "chain", tmp_path / "backup")
        assert list_refusals(fleet) == [True, level == 1, not client_ids]
        assert fleet.clients[0].get_model().digest == expected.digest


@pytest.mark.parametrize("has_archive", [True, False])
def test_repeated_rollback_keeps_the_training_after_the_original(has_archive, tmp_path):
    with LocalCluster(1, archive=tmp_path / "archive" if has_archive else None) as cluster:
        fleet, round_id, _, expected = create_corrupt_backup(cluster, "chain", tmp_path / "backup")
        fleet.roll_back(to_round=round_id)
        later_round_id = fleet.run_rounds(2, indexes=[1, 2])
        fleet.run_rounds(1, is_corrupt=True, indexes=[2])
        fleet.roll_back(to_round=later_round_id, client_ids=["store-2"])
        options = ["--trust-credentials"] * (not has_archive)
        restore_backup(cluster, "chain", tmp_path / "backup", "--keep-training", *options)
        version = cluster.admin.get_client_status("chain", "store-1").version
        assert cluster.admin.get_lineage("chain", "store-1", version).digest == expected[1].digest
        assert list_refusals(fleet) == [True, False, True]
        restore_backup(cluster, "chain", tmp_path / "backup", "--discard-training", *options)
        assert list_refusals(fleet) == [True] * 3


@pytest.mark.parametrize("has_later_rollback", [False, True])
def test_discarded_models_do_not_return_with_a_later_backup(cluster, name, tmp_path, has_later_rollback):
    fleet = Fleet(cluster, name, 2)
    fleet.run_rounds(2)
    expected = list_contents(fleet.models)
    run_command(cluster, "federation", "backup", name, tmp_path / "first")
    add_client(cluster, fleet, "later")
    round_id = fleet.run_rounds(2, is_corrupt=True)
    run_command(cluster, "federation", "backup", name, tmp_path / "second")
    if has_later_rollback:
        fleet.run_rounds(1, is_corrupt=True)
        fleet.roll_back(to_round=round_id)
    run_command(cluster, "federation", "restore", tmp_path / "first", "--replace")
    fleet.roll_back(to=time.time())
    resume_federation(cluster, name)
    restore_backup(cluster, name, tmp_path / "second")
    assert list_refusals(fleet) == [True] * 3
    *models, later = fleet.read_models()
    assert list_contents(models) == expected and not later.lineage
    assert cluster.admin.get_phase(name).phase == "active"


def test_late_discard_fails_also_after_another_rollback(cluster, name, tmp_path):
    fleet = Fleet(cluster, name, 2)
    fleet.run_rounds(1)
    run_command(cluster, "federation", "backup", name, tmp_path / "backup")
    restore_backup(cluster, name, tmp_path / "backup", "--keep-training")
    round_id = fleet.run_rounds(1)
    for client_ids in (["store-0"], None):
        fleet.run_rounds(2)
        fleet.roll_back(to_round=round_id, client_ids=client_ids)
        assert "discarded no" in resume_federation(cluster, name, "--discard-training", exit_code=1)


def test_repeated_rollback_covers_a_client_from_an_earlier_suspension(cluster, name, tmp_path):
    fleet = Fleet(cluster, name, 1)
    run_command(cluster, "federation", "backup", name, tmp_path / "backup")
    cluster.admin.suspend_federation(name)
    fleet.clients.append(cluster.create_client(name, "suspended"))
    resume_federation(cluster, name)
    fleet.models.append(fleet.clients[-1].get_model())
    add_client(cluster, fleet, "later")
    round_id = fleet.run_rounds(1)
    fleet.run_rounds(1, is_corrupt=True)
    fleet.roll_back(to_round=round_id)
    run_command(cluster, "federation", "restore", tmp_path / "backup", "--replace")
    cluster.admin.enroll_clients(name, ["new"])
    resume_federation(cluster, name)
    assert list_refusals(fleet) == [True] * 3


@pytest.mark.parametrize("cause", ["repetition", "discard", "rollback", "erasure"])
def test_suspended_copy_refuses_the_training_of_a_cluster_that_served_meanwhile(cause, tmp_path):
    with (
        LocalCluster(1, archive=tmp_path / "archive") as first,
        LocalCluster(1, archive=tmp_path / "archive") as second,
    ):
        first.create_federation("chain", create_parameters(size=4))
        client = RawClient.enroll(first, "chain", "store")
        client.send("PUT", "/uploads/1?return=model", create_body(1, size=4))
        first.admin.suspend_federation("chain")
        run_command(first, "federation", "backup", "chain", tmp_path / "backup")
        restore_backup(second, "chain", tmp_path / "backup")
        round_id, moved = (
            second.admin.get_phase("chain").round_id,
            RawClient(second, client.token, client.prefix),
        )
        version = moved.send("PUT", "/uploads/2?return=model", create_body(2, size=4)).headers[
            "fedkin-version"
        ]
        if cause == "repetition":
            second.admin.rollback_federation("chain", confirm="chain", to_round=round_id)
        second.admin.suspend_federation("chain")
        if cause == "rollback":
            first.admin.rollback_federation("chain", confirm="chain", to=time.time())
        elif cause == "erasure":
            credentials = first.admin.generate_credentials("chain", "store")
            with suppress(ConflictError):  # It is applied here, and reports the other owner.
                first.admin.erase_client("chain", "store", confirm="store")
            # The library refuses a readmission in a former owner, but the node applies it.
            with patch.object(first.admin, "_check_no_other_owner"):
                first.admin.register_credentials("chain", [credentials], replace=True)
            client = RawClient(first, credentials.token, client.prefix)
        resume_federation(first, "chain", "--accept-missing", *["--discard-training"] * (cause == "discard"))
        assert client.send("GET", "").json["has_unread_rollback"]

        def send_upload(base_version):
            headers = {"Fedkin-Base-Version": base_version}
            return client.send("PUT", "/uploads/3", create_body(3, size=4), headers=headers)

        send_upload(version).assert_error(409, "model_replaced")
        assert send_upload(client.send("GET", "/model").headers["fedkin-version"]).status == 200


def test_dry_run_accepts_the_mask_of_clients_that_are_not_added_yet(cluster, name):
    Fleet(cluster, name, 1)
    cluster.admin.suspend_federation(name)
    entry = LoggedRollback("id", 1, 0, 0, None, False, zlib.compress(random.Random(0).randbytes(10_000)))
    request = TakeOverRequest(cluster.admin.get_phase(name).generation, rollback_log=[entry], is_dry_run=True)
    assert cluster.admin.take_over_federation(name, request).status.phase == "suspended"


def test_rollback_after_a_move_is_repeated_whatever_the_backups_clock_said(tmp_path):
    with create_skewed_cluster(skew_path := tmp_path / "skew") as source, LocalCluster(1) as destination:
        fleet = Fleet(source, "chain", 2)
        round_id, expected = fleet.run_rounds(2), list(fleet.models)
        fleet.run_rounds(1, is_corrupt=True)
        skew_path.write_text("-300")
        run_command(source, "federation", "backup", "chain", tmp_path / "backup")
        skew_path.write_text("0")
        run_command(source, "federation", "move", "chain", "--to", destination.admin_path)
        fleet.admin = destination.admin
        fleet.roll_back(to_round=round_id)
        restore_backup(destination, "chain", tmp_path / "backup", "--trust-credentials")
        assert list_contents(fleet.read_models()) == list_contents(expected)


def test_time_between_a_rollback_and_its_repetition_is_refused(cluster, name, tmp_path):
    fleet, round_id, _, _ = create_corrupt_backup(cluster, name, tmp_path / "backup")
    fleet.roll_back(to_round=round_id)
    time_s = get_separated_time()
    restore_backup(cluster, name, tmp_path / "backup")
    with pytest.raises(ConflictError, match="took effect only after"):
        fleet.roll_back(to=time_s)


def test_rollbacks_that_change_nothing_displace_none(cluster, name):
    fleet = Fleet(cluster, name, 1)
    round_id = fleet.run_rounds(1)
    for _ in range(3):
        fleet.roll_back(to_round=round_id)
    assert len(cluster.admin.get_phase(name).rollback_log) == 1


@pytest.mark.parametrize(("time_ms", "mask_bytes"), [(1, 100_000), (2**62, 10)])
def test_impossible_log_entry_is_refused(cluster, name, time_ms, mask_bytes):
    Fleet(cluster, name, 1)
    cluster.admin.suspend_federation(name)
    entry = LoggedRollback("id", time_ms, 0, 0, None, False, os.urandom(mask_bytes))
    request = TakeOverRequest(
        cluster.admin.get_phase(name).generation, rollback_log=[entry], skips_rollbacks=True
    )
    with pytest.raises(InvalidRequestError):
        cluster.admin.take_over_federation(name, request)


def test_running_client_learns_of_a_restored_refusal_from_a_read(cluster, name, tmp_path):
    """`fit` reads before it uploads, and discards its private models by this version."""
    fleet = Fleet(cluster, name, 1)
    fleet.run_rounds(1)
    run_command(cluster, "federation", "backup", name, tmp_path / "backup")
    round_id = fleet.run_rounds(1)
    fleet.run_rounds(1, is_corrupt=True)
    fleet.roll_back(to_round=round_id)
    restore_backup(cluster, name, tmp_path / "backup")
    fleet.clients[0].get_model()
    assert fleet.clients[0].directory.state.rollback_version == fleet.models[0].version + 1


@pytest.mark.parametrize("client_count", [1000, 12_000, 50_000])
def test_log_of_many_rollbacks_fits_a_resumption_and_an_import(client_count):
    generator, logs = random.Random(0), [[], []]
    clients = [
        SimpleNamespace(client_id=f"store-{index}", is_fenced=True, version=generator.randrange(4000))
        for index in range(client_count)
    ]
    lifecycle = SimpleNamespace(restore_point=None, counter_floor=0)
    federation = SimpleNamespace(clients_by_index=clients, lifecycle=lifecycle)
    mask = encode_scope(federation, b"\xff" * (client_count // 8), [each.client_id for each in clients])
    for index in range(80):
        rollback = LoggedRollback(str(index), index, 0, 0, None, False, mask)
        log = merge_rollbacks(logs[index % 2], [rollback])
        logs[index % 2] = log = merge_rollbacks([add_versions(rollback, clients, log) or rollback], log)
        assert index or decode_scope(log[0])[1].compressed_versions
        assert len(msgspec.json.encode(merge_rollbacks(*logs))) < 700_000  # The body may have 768,000 bytes.
