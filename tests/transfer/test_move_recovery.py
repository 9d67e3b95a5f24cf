"""No mistake or interruption leaves a move that can be neither finished nor cancelled."""

import json

import pytest

from fedkin.protocol.errors import AuthenticationError, FedkinError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import reserve_port
from tests.http.raw_client import RawClient, read_metrics
from tests.transfer.backups import create_history, sync_client
from tests.transfer.commands import get_status, run_command
from tests.transfer.interruptions import move_until


@pytest.fixture
def run_move(first, second, name):
    def run(*options, exit_code=0):
        arguments = ("federation", "move", name, "--to", second.admin_path, *options)
        return run_command(first, *arguments, exit_code=exit_code)

    return run


@pytest.fixture
def client(first, name):
    return create_history(first, name)["a"]


@pytest.fixture
def closed_endpoint():
    with reserve_port() as reservation:
        yield f"http://127.0.0.1:{reservation.getsockname()[1]}"


def list_not_followed(cluster, name):
    output = run_command(cluster, "client", "list", name, "--not-followed", "--json")
    return [each["client_id"] for each in json.loads(output)]


def test_endpoint_that_is_not_the_destination_is_refused(
    first, second, name, client, run_move, closed_endpoint
):
    for endpoint in (closed_endpoint, first.endpoints[0]):
        assert "does not lead to the destination" in run_move("--endpoint", endpoint, exit_code=1)
    assert first.admin.get_federation(name).phase == "active"
    run_move("--endpoint", second.endpoints[0].replace("127.0.0.1", "localhost"))
    second.admin.revoke_client(name, "c")
    assert list_not_followed(second, name) == ["a", "b"]
    assert sync_client(client, 10).version == 3
    assert list_not_followed(second, name) == ["b"]


@pytest.mark.parametrize("writer", ["this release", "release 0.2.0"])
def test_client_that_followed_a_wrong_endpoint_finds_the_corrected_one(
    writer, first, name, client, run_move, closed_endpoint
):
    run_move("--endpoint", closed_endpoint, "--skip-endpoint-check")
    first.admin.delete_federation(name, confirm=name)
    with pytest.raises(FedkinError, match=closed_endpoint):
        sync_client(client, 10)
    if writer == "release 0.2.0":
        path = first.directory / "clients" / name / "a" / "endpoints.json"
        learned = json.loads(path.read_text()) | {"endpoints": [closed_endpoint]}
        del learned["fallback"]
        path.write_text(json.dumps(learned))
        with pytest.raises(FedkinError, match=closed_endpoint):
            sync_client(first.create_client(name, "a", timeout_s=0.2), 10)
    run_move()
    assert sync_client(first.create_client(name, "a"), 10).version == 3


@pytest.mark.parametrize("deleted_side", [None, "source", "destination"])
def test_move_that_stopped_after_its_hand_over_is_reported_and_finished(
    deleted_side, first, second, name, client, run_move
):
    move_until(first, second, b'"moved"', None, name)
    assert f"HANDED OVER: {name}" in get_status(first, exit_code=5)
    assert f"IMPORTING: {name}" in get_status(second, exit_code=5)
    progress_name = ("fedkin_import_progress", name)
    assert read_metrics(first)["fedkin_pending_moves"] == 1 and progress_name in read_metrics(second)
    if deleted_side:
        {"source": first, "destination": second}[deleted_side].admin.delete_federation(name, confirm=name)
    if deleted_side == "source":
        assert "can only be finished" in run_move("--cancel", exit_code=1)
    run_move()
    assert sync_client(client, 10).version == second.admin.get_client_status(name, "a").version == 3
    assert read_metrics(first)["fedkin_pending_moves"] == 0 and progress_name not in read_metrics(second)
    for cluster in (first, second):
        get_status(cluster)


@pytest.mark.parametrize("is_import_deleted", [False, True])
@pytest.mark.parametrize("step", [b"export/payloads", b'"paused"', b'"moved"'])
def test_unfinished_move_is_cancelled(step, is_import_deleted, first, second, name, client, run_move):
    move_until(first, second, step, None, name)
    if is_import_deleted:
        second.admin.delete_federation(name, confirm=name)
    for _ in range(2):
        assert "is active in the source" in run_move("--cancel")
    assert sync_client(client, 10).version == first.admin.get_client_status(name, "a").version == 3
    for cluster in (first, second):
        get_status(cluster)
    run_move()
    assert sync_client(client, 11).version == second.admin.get_client_status(name, "a").version == 4


def test_source_never_continues_the_versions_of_a_destination_that_has_served(
    first, second, name, client, run_move
):
    move_until(first, second, None, b'"active"', name)
    assert sync_client(client, 10).version == 3
    second.admin.revoke_client(name, "b")
    assert "move it back" in run_move("--cancel", exit_code=1)
    second.admin.delete_federation(name, confirm=name)
    assert "--cancel" in run_move(exit_code=1)
    assert "is suspended in the source" in run_move("--cancel")
    assert "revoked: b" in run_command(
        first, "federation", "resume", name, "--take-over", "--confirm", name, "--undelete"
    )
    assert first.admin.get_client_status(name, "a").version > 10**12


@pytest.mark.parametrize("survivor", ["source", "destination"])
def test_one_cluster_takes_over_when_the_other_is_lost_after_the_hand_over(survivor, first, name):
    with LocalCluster(1) as lost:
        source, destination = (first, lost) if survivor == "source" else (lost, first)
        create_history(source, name)
        move_until(source, destination, b'"moved"', None, name)
        lost.kill_node(0)
        assert "'suspend' it" in run_command(first, "federation", "resume", name, "--take-over", exit_code=1)
        run_command(first, "federation", "suspend", name, input_text="no\n", exit_code=1)
        assert f"Suspended {name}" in run_command(first, "federation", "suspend", name, "--confirm", name)
        arguments = ["federation", "resume", name, "--take-over", "--confirm", name]
        if survivor == "source":  # It cannot know whether the destination is lost, or what that has changed.
            assert "must not serve it any more" in run_command(first, *arguments, exit_code=1)
        run_command(first, *arguments, "--trust-credentials")  # The lost cluster had another archive.
    assert [each.sequence for each in first.admin.list_clients(name)] == [2, 2, 2]
    assert sync_client(first.create_client(name, "new"), 10).version > 10**12
    get_status(first)


def test_revocation_at_the_destination_is_retryable_until_the_move_is_finished(
    first, second, name, client, run_move
):
    move_until(first, second, b'"moved"', None, name)
    path = f"/v1/federations/{name}/clients/a/credential"
    RawClient(second, second.admin_token).send("DELETE", path).assert_error(503, "unavailable", "its import")
    run_move()
    second.admin.revoke_client(name, "a")
    with pytest.raises(AuthenticationError):
        client.get_model()
