"""Rollbacks while the reads of one upload fail."""

import sys
from concurrent.futures import ThreadPoolExecutor

import msgspec

from fedkin.protocol.transfer import ExportCursor
from fedkin.server.replacement import copies
from fedkin.storage import unreadable
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient
from tests.known_issues.marks import check_behavior, mark_known_issue
from tests.replacement.fleet import Fleet, list_contents, list_input_ids
from tests.server.test_grid import inject_fault
from tests.server.test_slow_blends import create_patched_command
from tests.transfer.commands import run_command

NODE_SCRIPT = """
import pathlib, sys
from fedkin.cli import main
from fedkin.protocol.errors import UnavailableError
from fedkin.server.holder import reader
from fedkin.server.replacement import copies

marker, verify_payload = pathlib.Path(sys.argv.pop(1)), reader._verify_payload
copies.UNREADABLE_TIMEOUT_S = float(sys.argv.pop(1))
reader._verify_payload = lambda upload, payload: (
    UnavailableError("the read has failed")
    if upload.client_id == "store-3" and marker.exists()
    else verify_payload(upload, payload)
)
main()
"""


def create_cluster(marker, timeout_s):
    return LocalCluster(1, node_command=[sys.executable, "-c", NODE_SCRIPT, str(marker), str(timeout_s)])


def roll_back_while_unreadable(fleet, marker, round_id):
    marker.touch()
    with ThreadPoolExecutor() as executor:
        try:
            return executor.submit(fleet.roll_back, to_round=round_id).result(60)
        finally:
            marker.unlink()


def test_rollback_ends_with_the_unreadable_input(tmp_path):
    with create_cluster(marker := tmp_path / "marker", 1) as cluster:
        fleet = Fleet(cluster, "chain", 4)
        round_id, expected = fleet.run_rounds(4), list(fleet.models)
        assert "store-3" in list_input_ids(expected[0])
        fleet.run_rounds(2, is_corrupt=True)
        assert not roll_back_while_unreadable(fleet, marker, round_id).inexact_count
        assert list_contents(fleet.read_models()) == list_contents(expected)
        assert fleet.roll_back(to_round=round_id).client_count == 4, "a repetition restores the profiles"
        assert not cluster.admin.plan_rollback("chain", to_round=round_id).client_count
        fleet.read_models()
        fleet.run_rounds(1, indexes=[0])
        assert len(fleet.models[0].lineage) == 4


def test_inexact_copy_ends_without_the_input_and_a_repetition_adds_it(tmp_path):
    with create_cluster(marker := tmp_path / "marker", 1) as cluster:
        fleet = Fleet(cluster, "chain", 5)
        round_id, expected = fleet.run_rounds(4), fleet.models[:4]
        assert {"store-3", "store-4"} <= list_input_ids(expected[0])
        fleet.run_rounds(2, is_corrupt=True)
        cluster.admin.revoke_client("chain", "store-4")
        del fleet.clients[4]
        assert roll_back_while_unreadable(fleet, marker, round_id).inexact_count == 4

        for model, source in zip(fleet.read_models(), expected, strict=True):
            assert list_input_ids(model) == list_input_ids(source) - {"store-3", "store-4"}
            assert not model.replacement.is_exact
        cluster.admin.rotate_client("chain", "store-4")
        assert not fleet.roll_back(to_round=round_id).inexact_count
        assert list_contents(fleet.read_models()) == list_contents(expected)
        assert not cluster.admin.plan_rollback("chain", to_round=round_id).client_count


def test_move_waits_for_a_pending_rollback(tmp_path):
    with (
        create_cluster(marker := tmp_path / "marker", 3600) as cluster,
        LocalCluster(1) as destination,
        ThreadPoolExecutor() as executor,
    ):
        fleet = Fleet(cluster, "chain", 4)
        round_id, expected = fleet.run_rounds(4), list(fleet.models)
        fleet.run_rounds(2, is_corrupt=True)
        marker.touch()
        try:
            executor.submit(fleet.roll_back, to_round=round_id)
            wait_until(lambda: cluster.admin.get_rollback_status("chain").pending_count, "it starts", 60)
            arguments = "federation", "move", "chain", "--to", destination.admin_path
            move = executor.submit(run_command, cluster, *arguments)
            wait_until(lambda: move.done() or destination.admin.find_phase("chain"), "the move starts", 60)
            body = msgspec.msgpack.encode(ExportCursor())
            response = RawClient(cluster, cluster.admin_token).send(
                "POST", "/v1/federations/chain/export/pages", body
            )
            assert response.json["code"] == "overloaded", "other errors end the move after 30 s"
        finally:
            marker.unlink()
        move.result()
        fleet.admin = destination.admin
        assert list_contents(fleet.read_models()) == list_contents(expected)


def test_erasure_rebuilds_a_copy_that_has_kept_an_unreadable_input(tmp_path):
    with create_cluster(marker := tmp_path / "marker", 1) as cluster:
        fleet = Fleet(cluster, "chain", 4)
        round_id = fleet.run_rounds(4)
        assert "store-1" in list_input_ids(fleet.models[0])
        fleet.run_rounds(2, is_corrupt=True)
        roll_back_while_unreadable(fleet, marker, round_id)
        cluster.admin.erase_client("chain", "store-1", confirm="store-1")
        del fleet.clients[1]
        assert list_input_ids(fleet.read_models()[0]) == {"store-0", "store-2", "store-3"}
        fleet.run_rounds(1)


def test_rollback_stops_waiting_before_read_errors_count_as_a_loss():
    assert copies.UNREADABLE_TIMEOUT_S + 30 < unreadable.READ_ERROR_TIMEOUT_S


@mark_known_issue("a holder's reply does not tell a lasting read error from a missing fragment")
def test_rollback_keeps_an_input_whose_read_errors_count_as_a_loss():
    command = create_patched_command(
        "from fedkin.storage import unreadable\nunreadable.READ_ERROR_TIMEOUT_S = 0"
    )
    with LocalCluster(1, node_command=command, archive=None) as cluster:
        fleet = Fleet(cluster, "chain", 4)
        round_id, expected = fleet.run_rounds(4), fleet.models[0]
        fleet.run_rounds(2, is_corrupt=True)
        with inject_fault(cluster, "fail_reads", [0]):
            wait_until(
                lambda: not any(each.is_readable for each in cluster.admin.verify_uploads(limit=100)),
                "it is lost",
            )
            fleet.roll_back(to_round=round_id)
        version = cluster.admin.get_client_status("chain", "store-0").version
        lineage = cluster.admin.get_lineage("chain", "store-0", version).lineage
        check_behavior(lineage == expected.lineage, f"the copy has {len(lineage)} inputs")
