"""A restore from a backup with models that a later rollback replaced repeats that rollback."""

import functools
import sys
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedkin import ModelReplacedError
from fedkin.ledger.state import Federation, FederationDefinition
from fedkin.protocol.archive import TakeOverRequest
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.rollback_log import MAX_LOGGED_ROLLBACK_COUNT, LoggedRollback, list_missing_rollbacks
from fedkin.server.replacement import scopes
from fedkin.server.replacement.repetition import assign_clients
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.archive import clusters
from tests.http.raw_client import create_body
from tests.known_issues.marks import check_behavior, mark_known_issue
from tests.replacement.fleet import Fleet, list_contents, list_refusals
from tests.transfer.commands import resume_federation, run_command, suspend_federation


def create_corrupt_backup(cluster, name, path):
    """Return the fleet, and its last good round with that round's time and models."""
    fleet = Fleet(cluster, name, 3)
    round_id, time_s, models = fleet.run_rounds(3), time.time() + 0.001, list(fleet.models)
    time.sleep(0.002)
    fleet.run_rounds(2, is_corrupt=True)
    run_command(cluster, "federation", "backup", name, path)
    return fleet, round_id, time_s, models


def restore_backup(cluster, name, path, *options):
    run_command(cluster, "federation", "restore", path, "--replace")
    return resume_federation(cluster, name, *options)


def get_model_digest(cluster):
    return cluster.admin.get_lineage("chain", "a", cluster.admin.find_client("chain", "a").version).digest


@pytest.mark.parametrize("has_archive", [True, False])
@pytest.mark.parametrize("target", ["round", "time"])
def test_restore_repeats_a_later_rollback_once(has_archive, target, name, tmp_path):
    options = [] if has_archive else ["--trust-credentials"]
    with LocalCluster(1, archive=tmp_path / "archive" if has_archive else None) as cluster:
        fleet, round_id, time_s, expected = create_corrupt_backup(cluster, name, tmp_path / "backup")
        fleet.roll_back(**{"to_round": round_id} if target == "round" else {"to": time_s})
        corrupt_parameters, corrupt_version = fleet.train(fleet.models[0]), fleet.models[0].version
        for _ in range(2):
            assert "rolled back to" in restore_backup(cluster, name, tmp_path / "backup", *options)
            with pytest.raises(ModelReplacedError):
                fleet.clients[0].sync(corrupt_parameters, base_version=corrupt_version)
            assert list_contents(fleet.read_models()) == list_contents(expected)

        fleet.run_rounds(2)
        expected = list(fleet.models)
        run_command(cluster, "federation", "backup", name, tmp_path / "later")
        assert "rolled back to" not in restore_backup(cluster, name, tmp_path / "later", *options)
        assert list_contents(fleet.read_models()) == list_contents(expected)
        assert "rolled back to" in restore_backup(cluster, name, tmp_path / "backup", *options)


def test_another_cluster_repeats_the_rollback_of_a_list_from_the_archive(cluster, archive, name, tmp_path):
    fleet, round_id, _, good_models = create_corrupt_backup(cluster, name, tmp_path / "backup")
    expected = [fleet.models[0], good_models[1], fleet.models[2]]
    fleet.roll_back(to_round=round_id, client_ids=["store-1"])
    cluster.admin.suspend_federation(name)
    with LocalCluster(3, archive=archive) as other:
        restore_backup(other, name, tmp_path / "backup")
        versions = {each.client_id: each.version for each in other.admin.list_clients(name)}
        digests = [other.admin.get_lineage(name, *item).digest for item in versions.items()]
    assert digests == [model.digest for model in expected]


@pytest.mark.parametrize("cause", ["undone", "skipped"])
def test_backup_keeps_its_models_if_the_rollback_is_undone_or_skipped(cause, cluster, name, tmp_path):
    fleet, round_id, _, _ = create_corrupt_backup(cluster, name, tmp_path / "backup")
    expected, later_round_id = list(fleet.models), fleet.run_rounds(1)
    fleet.roll_back(to_round=round_id)
    if cause == "undone":
        fleet.roll_back(to_round=later_round_id)
    restore_backup(cluster, name, tmp_path / "backup", *["--skip-rollbacks"] * (cause == "skipped"))
    assert list_contents(fleet.read_models()) == list_contents(expected)


def test_rollback_on_a_later_branch_is_not_repeated_on_a_round_of_an_earlier_one(tmp_path):
    """The second cluster continues from `early`, and so uses the round ids of the first again."""
    with LocalCluster(1) as first, LocalCluster(1, archive=first.archive) as second:
        client, _ = clusters.create_federation(first)
        run_command(first, "federation", "backup", "chain", tmp_path / "early")
        for sequence in range(2, 200):
            assert clusters.sync_client(client, sequence).status == 200
        restored_round_id = first.admin.get_phase("chain").round_id
        suspend_federation(first, "chain")
        resume_federation(first, "chain")
        expected_digest = get_model_digest(first)
        run_command(first, "federation", "backup", "chain", tmp_path / "late")
        suspend_federation(first, "chain")

        restore_backup(second, "chain", tmp_path / "early")
        client.cluster = second
        assert clusters.sync_client(client, 200).status == 200
        round_id = second.admin.get_phase("chain").round_id
        assert round_id < restored_round_id
        assert clusters.sync_client(client, 201).status == 200
        second.admin.rollback_federation("chain", confirm="chain", to_round=round_id)
        restore_backup(second, "chain", tmp_path / "late")
        assert get_model_digest(second) == expected_digest


def test_backup_from_a_slow_clock_hides_no_rollback(name, tmp_path):
    script = "import fedkin.cli, fedkin.server.transfer.exporter as m, time, types\n"
    script += "m.time = types.SimpleNamespace(**vars(time) | {'time': lambda: time.time() - 600})\n"
    with LocalCluster(1, node_command=[sys.executable, "-c", script + "fedkin.cli.main()"]) as cluster:
        fleet, round_id, _, expected = create_corrupt_backup(cluster, name, tmp_path / "backup")
        fleet.roll_back(to_round=round_id)
        output = restore_backup(cluster, name, tmp_path / "backup")
        assert list_contents(fleet.read_models()) == list_contents(expected)
        assert "rolled back to" in output


@pytest.mark.parametrize("has_archive", [True, False])
def test_repeated_rollback_selects_the_same_clients_among_those_enrolled_after_the_backup(
    has_archive, name, tmp_path
):
    options = [] if has_archive else ["--trust-credentials"]
    with LocalCluster(1, archive=tmp_path / "archive" if has_archive else None) as cluster:
        fleet, round_id, _, _ = create_corrupt_backup(cluster, name, tmp_path / "backup")
        for client_id in ("erased", "replaced", "kept", "also-kept"):
            fleet.clients.append(cluster.create_client(name, client_id))
            fleet.models.append(fleet.clients[-1].get_model())
        fleet.run_rounds(1)
        fleet.roll_back(to_round=round_id, client_ids=["store-0", "replaced"])
        cluster.admin.erase_client(name, "erased", confirm="erased")
        restore_backup(cluster, name, tmp_path / "backup", *options)
        for client, model in zip(fleet.clients[-2:], fleet.models[-2:], strict=True):
            client.sync(fleet.train(model))
        with pytest.raises(ModelReplacedError):
            fleet.clients[-3].sync(fleet.train(fleet.models[-3]))


@pytest.mark.parametrize("has_archive", [True, False])
def test_resume_repeats_a_rollback_before_the_last_32_or_refuses(has_archive, name, tmp_path):
    with LocalCluster(1, archive=tmp_path / "archive" if has_archive else None) as cluster:
        fleet, round_id, _, good_models = create_corrupt_backup(cluster, name, tmp_path / "backup")
        fleet.roll_back(to_round=round_id, client_ids=["store-0"])
        for _ in range(MAX_LOGGED_ROLLBACK_COUNT + 2):
            later_round_id = cluster.admin.get_phase(name).round_id
            fleet.clients[1].sync(fleet.train(fleet.clients[1].get_model()))
            assert fleet.roll_back(to_round=later_round_id, client_ids=["store-1"]).client_count == 1
        run_command(cluster, "federation", "restore", tmp_path / "backup", "--replace")
        if has_archive:
            resume_federation(cluster, name)
        else:
            assert "last 32" in resume_federation(cluster, name, "--trust-credentials", exit_code=1)
            fleet.roll_back(to_round=round_id, client_ids=["store-0"])
            resume_federation(cluster, name, "--trust-credentials", "--accept-missing")
        assert list_refusals(fleet) == [True, True, False]
        assert fleet.clients[0].get_model().digest == good_models[0].digest
        suspend_federation(cluster, name)
        resume_federation(cluster, name, *["--trust-credentials"] * (not has_archive))


def test_resume_that_expired_inputs_refuse_repeats_no_erasure(cluster, name, tmp_path):
    fleet, round_id, _, _ = create_corrupt_backup(cluster, name, tmp_path / "backup")
    fleet.roll_back(to_round=round_id)
    cluster.admin.erase_client(name, "store-2", confirm="store-2")
    run_command(cluster, "federation", "restore", tmp_path / "backup", "--replace")
    cluster.admin.update_settings(name, {"upload_retention_s": 0})
    wait_until(
        lambda: len(cluster.admin.plan_rollback(name, to_round=round_id).expired_ids) == 3, "inputs expire"
    )
    assert "have expired" in resume_federation(cluster, name, exit_code=1)
    assert not cluster.admin.find_client(name, "store-2").erased_sequence
    fleet.roll_back(to_round=round_id, allow_expired=True)
    resume_federation(cluster, name)
    assert cluster.admin.find_client(name, "store-2").erased_sequence


@pytest.mark.parametrize("has_archive", [True, False])
@pytest.mark.parametrize("change", ["erasure", "enrollment"])
def test_expired_inputs_that_the_repeated_rollback_does_not_need_refuse_no_resume(
    change, has_archive, tmp_path
):
    """Only store-0 has an upload before the point. The rollback follows its erasure, or does not list it."""
    with LocalCluster(1, archive=tmp_path / "archive" if has_archive else None) as cluster:
        fleet, admin = Fleet(cluster, "chain", 2, upload_retention_s=0), cluster.admin
        listed_ids = ["store-1", *(f"idle-{index}" for index in range(1000))]
        admin.enroll_clients("chain", listed_ids[1:])
        round_id = fleet.run_rounds(1, indexes=[0])
        fleet.run_rounds(2)
        wait_until(lambda: admin.plan_rollback("chain", to_round=round_id).expired_ids, "the input expires")
        admin.update_settings("chain", {"upload_retention_s": 3600})
        run_command(cluster, "federation", "backup", "chain", tmp_path / "backup")
        if change == "erasure":
            admin.erase_client("chain", "store-0", confirm="store-0")
        else:
            admin.enroll_clients("chain", ["new"])
        fleet.roll_back(to_round=round_id, client_ids=listed_ids if change == "enrollment" else None)
        restore_backup(cluster, "chain", tmp_path / "backup", *["--trust-credentials"] * (not has_archive))
        assert not fleet.clients[1].get_model().lineage


@mark_known_issue("a logged version above the suspended copy's cannot be its floor")
def test_failback_keeps_the_training_after_a_rollback_in_the_other_cluster(tmp_path):
    with LocalCluster(1) as first, LocalCluster(1, archive=first.archive) as second:
        client, _ = clusters.create_federation(first)
        suspend_federation(first, "chain")
        run_command(first, "federation", "backup", "chain", tmp_path / "backup")
        restore_backup(second, "chain", tmp_path / "backup")
        client.cluster, round_id = second, second.admin.get_phase("chain").round_id
        assert clusters.sync_client(client, 2).status == 200
        second.admin.rollback_federation("chain", confirm="chain", to_round=round_id)
        headers = {"Fedkin-Base-Version": client.send("GET", "/model").headers["Fedkin-Version"]}
        suspend_federation(second, "chain")
        resume_federation(first, "chain", "--keep-training", "--accept-missing")
        client.cluster = first
        status = client.send("PUT", "/uploads/3", create_body(3, size=4), headers).status
        assert status in (200, 409)
        check_behavior(status == 200, "the training from after the rollback is refused")


DELAYED_REPETITION_SCRIPT = """
import asyncio, pathlib, fedkin.cli
from fedkin.server.replacement.repetition import RollbackRepeater
directory, start_rollback = pathlib.Path({directory!r}), RollbackRepeater._start_rollback

async def delay_first_rollback(*arguments):
    if not (directory / "waiting").exists():
        (directory / "waiting").touch()
        while not (directory / "released").exists():
            await asyncio.sleep(0.01)
    await start_rollback(*arguments)

RollbackRepeater._start_rollback = delay_first_rollback
fedkin.cli.main()
"""


def test_delayed_resumption_rolls_back_nothing_after_another_one_has_finished(name, tmp_path):
    node_command = [sys.executable, "-c", DELAYED_REPETITION_SCRIPT.format(directory=str(tmp_path))]
    with LocalCluster(1, archive=tmp_path / "archive", node_command=node_command) as cluster:
        fleet, round_id, _, _ = create_corrupt_backup(cluster, name, tmp_path / "backup")
        fleet.roll_back(to_round=round_id)
        run_command(cluster, "federation", "restore", tmp_path / "backup", "--replace")
        status = cluster.admin.get_phase(name)
        request = TakeOverRequest(status.generation, status.history_id)
        with ThreadPoolExecutor(1) as executor:
            delayed = executor.submit(cluster.admin.take_over_federation, name, request)
            try:
                wait_until((tmp_path / "waiting").exists, "the first resumption to wait")
                cluster.admin.take_over_federation(name, request)
                fleet.run_rounds(2)
                expected = list_contents(fleet.read_models())
            finally:
                (tmp_path / "released").touch()
            error = delayed.exception()
        assert list_contents(fleet.read_models()) == expected
        assert isinstance(error, ConflictError)


def create_rollback(time_ms, point_time_ms, mask=b"\xff"):
    return LoggedRollback(str(time_ms), time_ms, 0, point_time_ms, None, False, zlib.compress(mask))


def create_federation(client_ids):
    federation = Federation(FederationDefinition("f", [], "", b""), FederationSettings())
    for client_id in client_ids:
        federation.add_client(str(client_id))
    return federation


def create_selector(client_count):
    return functools.partial(scopes.select_clients, create_federation(range(client_count)))


def test_each_client_gets_the_earliest_missing_rollback_that_is_not_undone():
    present, first = create_rollback(10, 5), create_rollback(30, 20, b"\xe0")
    undoing, later = create_rollback(40, 29, b"\x80"), create_rollback(50, 45, b"\x50")
    assert assign_clients([present], [first, undoing, later], create_selector(10)) == [
        (first, [1, 2]),
        (undoing, [0]),
        (later, [3]),
    ]
    assert assign_clients([create_rollback(60, 20)], [first], create_selector(3)) == []


def test_rollback_that_a_full_log_has_dropped_is_not_missing():
    dropped, *present = (create_rollback(index, 0) for index in range(MAX_LOGGED_ROLLBACK_COUNT + 1))
    assert list_missing_rollbacks(present, [dropped, *present[:-1]]) == []


def test_damaged_mask_is_a_clear_error():
    with pytest.raises(ConflictError, match="compressed_mask"):
        assign_clients([], [LoggedRollback("id", 2, 0, 1, None, False, b"damaged")], create_selector(3))


@pytest.mark.parametrize("client_ids", [None, ["b", "d"]])
def test_rollback_covers_its_clients_in_another_order_of_enrollment(client_ids):
    content = scopes.encode_scope(create_federation("abcd"), b"\x50", client_ids)
    assert zlib.decompressobj().decompress(content, 2) == b"\x50", "release 0.5.0 reads it so"
    rollback = LoggedRollback("id", 2, 0, 1, None, False, content)
    assert scopes.select_clients(create_federation("abcde"), rollback).tolist() == [0, 1, 0, 1, 0]
    is_covered = scopes.select_clients(create_federation("badc"), rollback).tolist()
    assert is_covered == ([1, 0, 1, 0] if client_ids else [1, 1, 1, 1])
