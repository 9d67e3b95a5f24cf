"""A resumption repeats the archived changes, and makes its cluster the only owner."""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.names import hash_token
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient
from tests.transfer.backups import create_history, sync_client
from tests.transfer.commands import (
    get_client_states,
    get_status,
    resume_federation,
    run_command,
    suspend_federation,
)
from tests.transfer.interruptions import InterruptingAdmin, Interruption


@pytest.fixture
def path(first, name, tmp_path):
    """A backup of the clients a, b and c in `first`."""
    create_history(first, name)
    run_command(first, "federation", "backup", name, tmp_path / "backup")
    return tmp_path / "backup"


def test_restore_in_the_destination_of_a_move_replaces_the_federation(first, second, name, path):
    run_command(first, "federation", "move", name, "--to", second.admin_path)
    for client_id in "abc":
        second.admin.erase_client(name, client_id, confirm=client_id)
        expected = get_client_states(second, name)
        run_command(second, "federation", "restore", path, "--replace")
        resume_federation(second, name)
        assert get_client_states(second, name) == expected


def test_enrollment_before_the_resume_readmits_nobody(first, name, path, tmp_path):
    arguments = ("client", "enroll", name, "late", "--output-directory", tmp_path)
    run_command(first, *arguments)
    (other,) = first.admin.enroll_clients(name, ["other"])
    for client_id in ("late", "other"):
        first.admin.revoke_client(name, client_id)
    run_command(first, "federation", "restore", path, "--replace")
    assert "Left revoked" in run_command(first, *arguments, "new")
    first.admin.register_credentials(name, [other])
    resume_federation(first, name)
    states = get_client_states(first, name)
    assert [bool(states[client_id][0]) for client_id in ("late", "other", "new")] == [False, False, True]


@pytest.mark.parametrize("circumstance", ["suspended", "interrupted"])
def test_every_deletion_needs_undelete(circumstance, first, name, path):
    if circumstance == "suspended":
        suspend_federation(first, name)
    else:
        with InterruptingAdmin(first, b"?confirm=") as admin, pytest.raises(Interruption):
            admin.delete_federation(name, confirm=name)
    first.admin.delete_federation(name, confirm=name)
    run_command(first, "federation", "restore", path)
    assert "--undelete" in resume_federation(first, name, exit_code=1)
    resume_federation(first, name, "--undelete")


def test_change_before_the_resume_outranks_the_archived_ones_whatever_the_clock(
    archive, first, second, name, tmp_path
):
    create_history(first, name)
    first.admin.revoke_client(name, "a")
    credentials = first.admin.rotate_client(name, "b")
    run_command(first, "federation", "backup", name, tmp_path / "backup")
    for client_id in "ab":
        first.admin.rotate_client(name, client_id)
    script = "import fedkin.cli, fedkin.server.state.phases as m, time, types\n"
    script += (
        "m.time = types.SimpleNamespace(time_ns=lambda: time.time_ns() - 600 * 10**9)\nfedkin.cli.main()"
    )
    suspend_federation(first, name)
    with LocalCluster(1, archive=archive, node_command=[sys.executable, "-c", script]) as slow:
        run_command(slow, "federation", "restore", tmp_path / "backup")
        slow.admin.revoke_client(name, "a")
        slow.admin.register_credentials(name, [credentials], replace=True)
        resume_federation(slow, name)
        states = get_client_states(slow, name)
        assert (states["a"][0], states["b"][0]) == (None, hash_token(credentials.token))
        get_status(slow)

        # Nor does that clock lower the versions.
        suspend_federation(slow, name)
        run_command(second, "federation", "restore", tmp_path / "backup")
        resume_federation(second, name)
        run_command(slow, "federation", "restore", tmp_path / "backup", "--replace")
        suspend_federation(second, name)
        resume_federation(slow, name)
        versions = [each.admin.get_client_status(name, "c").version for each in (second, slow)]
        assert versions[0] < versions[1]


def test_standby_gets_its_versions_at_the_resume(first, second, name, path):
    run_command(second, "federation", "restore", path)
    suspend_federation(first, name)
    resume_federation(first, name)
    version = first.admin.get_client_status(name, "a").version
    suspend_federation(first, name)
    resume_federation(second, name)
    assert version < second.admin.get_client_status(name, "a").version
    assert [gap.restored_version for gap in second.admin.get_restore_report(name).clients] == [2, 2, 2]


def test_resume_is_refused_while_the_owner_writes_and_then_fences_it(archive, second, name, tmp_path):
    with LocalCluster(1, archive=archive) as owner:
        clients = create_history(owner, name)
        run_command(owner, "federation", "backup", name, tmp_path / "backup")
        run_command(second, "federation", "restore", tmp_path / "backup")
        assert "still serves it" in resume_federation(second, name, "--trust-credentials", exit_code=1)
        owner.admin.erase_client(name, "a", confirm="a")
        assert sync_client(clients["b"], 10).version < 10
        owner.pause_node(0)
        assert "erased: a" in resume_federation(second, name)
        owner.resume_node(0)
        wait_until(lambda: owner.admin.get_phase(name).phase == "suspended", "the old owner is fenced")
        assert "taken over" in get_status(owner, exit_code=5)
        assert "still serves it" in resume_federation(owner, name, exit_code=1)


@pytest.mark.parametrize("route", ["/clients/a/credential", "?confirm={}"])
def test_restore_keeps_a_plain_http_change_of_a_lost_cluster(route, archive, second, name, tmp_path):
    with LocalCluster(1, archive=archive) as lost:
        create_history(lost, name)
        client = RawClient.enroll(lost, name, "a")
        transfer.back_up_federation(lost.admin, name, tmp_path / "backup")
        caller = RawClient(lost, lost.admin_token, f"/v1/federations/{name}")
        assert caller.send("DELETE", route.format(name)).status == 204
        lost.kill_node(0)
    transfer.restore_federation(second.admin, tmp_path / "backup")
    is_deleted = "confirm" in route
    assert ("--undelete" if is_deleted else "revoked: a") in resume_federation(
        second, name, exit_code=is_deleted
    )
    assert RawClient(second, client.token, client.prefix).send("GET", "/model").status == (
        503 if is_deleted else 401
    )


def test_concurrent_resumptions_have_one_winner(first, second, replacement, name, path):
    suspend_federation(first, name)
    for cluster in (second, replacement):
        transfer.restore_federation(cluster.admin, path)
    with ThreadPoolExecutor() as executor:
        results = [
            executor.submit(each.admin.resume_federation, name, confirm=name, take_over=True)
            for each in (first, second, replacement)
        ]
    assert sorted(type(result.exception()).__name__ for result in results) == [
        "ConflictError",
        "ConflictError",
        "NoneType",
    ]
    assert [each.admin.get_phase(name).phase for each in (first, second, replacement)].count("active") == 1


def test_erasure_after_the_confirmation_is_not_repeated_unseen(first, second, name, path):
    suspend_federation(first, name)
    transfer.restore_federation(second.admin, path)
    with pytest.raises(ConflictError):
        second.admin.resume_federation(
            name,
            confirm=name,
            take_over=True,
            confirm_changes=lambda *_: first.admin.erase_client(name, "a", confirm="a"),
        )
    assert get_client_states(second, name)["a"][1]
    assert "erased: a" in resume_federation(second, name)


def test_erasures_are_listed_before_the_prompt_and_can_be_skipped(first, name, path):
    for client_id in "ab":
        first.admin.erase_client(name, client_id, confirm=client_id)
    run_command(first, "federation", "restore", path, "--replace")
    assert "erased: a, b" in run_command(first, "federation", "resume", name, input_text="no\n", exit_code=1)
    assert "no erasure of client 'typo'" in resume_federation(first, name, "--skip-erasure=typo", exit_code=1)
    for options in (["--skip-erasure=a"], []):  # The decision holds for later restores.
        assert "erased: b\n" in resume_federation(first, name, *options)
        assert [get_client_states(first, name)[each] for each in "ab"] == [(None, True), (None, False)]
        run_command(first, "federation", "restore", path, "--replace")
    resume_federation(first, name)
    first.admin.erase_client(name, "a", confirm="a")
    run_command(first, "federation", "restore", path, "--replace")
    assert "erased: a, b" in resume_federation(first, name)


def test_standby_and_other_workstations_do_not_block_a_resume(
    first, second, name, path, tmp_path, monkeypatch
):
    transfer.restore_federation(second.admin, path)
    second.admin.get_cluster_status()
    for index in range(65):
        monkeypatch.setattr("socket.gethostname", lambda index=index: f"container-{index}")
        with AdminClient.from_file(shutil.copy(first.admin_path, tmp_path / f"{index}.toml")) as admin:
            transfer.back_up_federation(admin, name, path)
            token = admin.rotate_client(name, "a").token
    run_command(first, "federation", "restore", path, "--replace")
    resume_federation(first, name)
    assert get_client_states(first, name)["a"][0] == hash_token(token)


def test_deletion_of_a_standby_is_not_the_federations(first, second, name, path):
    transfer.restore_federation(second.admin, path)
    second.admin.delete_federation(name, confirm=name)
    run_command(first, "federation", "restore", path, "--replace")
    assert "DELETED" not in resume_federation(first, name)


@pytest.mark.parametrize("fault", ["missing", "damaged"])
def test_resume_refuses_while_a_record_is_unreadable(fault, archive, first, second, name, path):
    first.admin.revoke_client(name, "a")
    record_path = max(archive.glob(f"federations/{name}/*/control/[0-9]*"))
    first.admin.revoke_client(name, "b")
    first.admin.delete_federation(name, confirm=name)
    content = record_path.read_bytes()
    record_path.unlink() if fault == "missing" else record_path.write_bytes(content[:-9])
    assert "are unknown" in run_command(second, "federation", "restore", path)
    assert "--trust-credentials" in resume_federation(second, name, "--undelete", exit_code=1)
    record_path.write_bytes(content)
    assert "revoked: a, b" in resume_federation(second, name, "--undelete")


def test_move_to_a_cluster_with_another_archive_is_not_hidden(first, second, name, path):
    first.admin.revoke_client(name, "a")
    with LocalCluster(1) as destination:
        run_command(first, "federation", "move", name, "--to", destination.admin_path)
        destination.admin.revoke_client(name, "b")
        run_command(destination, "federation", "restore", path, "--replace")
        assert "revoked: a, b" in resume_federation(destination, name)
    first.admin.delete_federation(name, confirm=name)
    for cluster in (first, second):
        run_command(cluster, "federation", "restore", path)
        assert f"has moved since to {destination.endpoints[0]}" in resume_federation(
            cluster, name, exit_code=1
        )
    assert "revoked: a" in resume_federation(second, name, "--trust-credentials")


def test_federation_moves_after_a_resume_that_has_repeated_a_change(first, second, name, path):
    first.admin.revoke_client(name, "a")
    run_command(first, "federation", "restore", path, "--replace")
    resume_federation(first, name)
    run_command(first, "federation", "move", name, "--to", second.admin_path)
    status = second.admin.get_phase(name)
    assert (status.phase, status.archive_state) == ("active", "archived")


def test_backup_from_a_host_with_a_fast_clock_hides_no_later_deletion(first, name, tmp_path, monkeypatch):
    create_history(first, name)
    read_clock = time.time
    with monkeypatch.context() as patches:
        patches.setattr("time.time", lambda: read_clock() + 3600)
        transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    first.admin.delete_federation(name, confirm=name)
    transfer.restore_federation(first.admin, tmp_path / "backup")
    assert "--undelete" in resume_federation(first, name, exit_code=1)
    resume_federation(first, name, "--undelete")


def test_undeletion_keeps_a_revocation_that_overlaps_the_deletion(first, name, path, monkeypatch):
    with AdminClient.from_file(first.admin_path) as admin:
        find_phase = admin.find_phase

        def revoke_after_read(name):
            monkeypatch.setattr(admin, "find_phase", find_phase)
            status = find_phase(name)
            first.admin.revoke_client(name, "a")
            return status

        monkeypatch.setattr(admin, "find_phase", revoke_after_read)
        admin.delete_federation(name, confirm=name)
    transfer.restore_federation(first.admin, path)
    resume_federation(first, name, "--undelete")
    assert first.admin.find_client(name, "a").token_hash is None
