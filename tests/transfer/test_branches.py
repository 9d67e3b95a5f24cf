"""A resume repeats the changes of the federation itself, and never those of a rehearsal."""

import json
import re
import shutil
import sys
import time
from contextlib import ExitStack, suppress

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.client.admin.missing_changes import find_missing_changes
from fedkin.client.credentials import load_credentials, save_credentials
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.names import hash_token
from fedkin.protocol.transfer import ChangeLogInfo
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient
from tests.transfer.backups import create_history
from tests.transfer.commands import (
    get_client_states,
    get_status,
    resume_federation,
    run_command,
    suspend_federation,
)
from tests.transfer.interruptions import InterruptingAdmin, Interruption, StallingAdmin, interrupt_after


@pytest.fixture
def path(first, name, tmp_path):
    """A backup of the clients a, b and c in `first`."""
    create_history(first, name)
    run_command(first, "federation", "backup", name, tmp_path / "backup")
    return tmp_path / "backup"


def rehearse_restore(cluster, name, path):
    run_command(cluster, "federation", "restore", path)
    resume_federation(cluster, name)
    cluster.admin.rotate_client(name, "a")
    cluster.admin.erase_client(name, "b", confirm="b")
    cluster.admin.enroll_clients(name, ["test"])


def open_admin(cluster, path):
    return AdminClient.from_file(shutil.copy(cluster.admin_path, path))


def convert_log_to_version_2(path):
    """Leave out what release 0.3.0 did not write."""
    entries = [json.loads(line) for line in path.read_text().split("\n") if line]
    for entry in entries:
        entry["format_version"] = 2
        for key in ("branches", "counter_floor", "dismissed_times_ms"):
            entry.pop(key, None)
    path.write_text("\n".join(map(json.dumps, entries)))


@pytest.mark.parametrize("cluster_name", ["second", "replacement"])
def test_federation_that_moves_in_after_a_rehearsal_stays_as_it_was(cluster_name, request, first, name, path):
    cluster, expected = request.getfixturevalue(cluster_name), get_client_states(first, name)
    rehearse_restore(cluster, name, path)
    cluster.admin.delete_federation(name, confirm=name)
    run_command(first, "federation", "move", name, "--to", cluster.admin_path)
    get_status(cluster)
    run_command(cluster, "federation", "backup", name, path)
    run_command(cluster, "federation", "restore", path, "--replace")
    resume_federation(cluster, name)
    assert get_client_states(cluster, name) == expected


@pytest.mark.parametrize(
    ("cluster_name", "evidence"),
    [("second", None), ("second", "deletion"), ("replacement", "deletion"), ("replacement", "later backup")],
)
def test_restore_after_a_rehearsal_names_its_changes_and_repeats_none(
    cluster_name, evidence, request, first, name, path
):
    cluster, expected = request.getfixturevalue(cluster_name), get_client_states(first, name)
    rehearse_restore(cluster, name, path)
    if evidence == "deletion":
        cluster.admin.delete_federation(name, confirm=name)
    elif evidence:
        run_command(first, "federation", "backup", name, path)
    run_command(cluster, "federation", "restore", path, "--replace")
    assert "has changes of a, b, test" in resume_federation(cluster, name, "--undelete", exit_code=1)
    resume_federation(cluster, name, "--undelete", "--trust-credentials")
    assert get_client_states(cluster, name) == expected
    # The decision holds for later restores.
    run_command(cluster, "federation", "backup", name, path)
    run_command(cluster, "federation", "restore", path, "--replace")
    resume_federation(cluster, name)
    assert get_client_states(cluster, name) == expected


def accept_named_branch(cluster, name, *options):
    (branch_id,) = set(
        re.findall(r"--accept-branch (\S+)'", resume_federation(cluster, name, *options, exit_code=1))
    )
    return resume_federation(cluster, name, *options, "--accept-branch", branch_id)


def test_changes_in_a_replacement_are_repeated_once_its_branch_is_accepted(replacement, name, path):
    rehearse_restore(replacement, name, path)
    expected = get_client_states(replacement, name)
    run_command(replacement, "federation", "restore", path, "--replace")
    assert "has the branch 'typo'" in resume_federation(
        replacement, name, "--accept-branch", "typo", exit_code=1
    )
    assert "erased: b" in accept_named_branch(replacement, name)
    assert get_client_states(replacement, name) == expected


def test_erasure_in_an_undeleted_rehearsal_with_replaces_is_not_repeated(first, replacement, name, path):
    first.admin.changes.check_federation(name)
    transfer.restore_federation(replacement.admin, path)
    replacement.admin.resume_federation(name, confirm=name, trust_credentials=True)
    replacement.admin.erase_client(name, "a", confirm="a")
    first.admin.changes.check_federation(name)  # Within an hour of the last entry, it logs nothing.
    transfer.restore_federation(replacement.admin, path, replaces=True)
    assert replacement.admin.find_missing_changes(name).erased_ids == []


def test_rehearsal_on_the_source_of_a_move_is_not_repeated(first, second, replacement, name, path):
    run_command(first, "federation", "move", name, "--to", second.admin_path)
    expected = get_client_states(second, name)
    first.admin.delete_federation(name, confirm=name)
    run_command(first, "federation", "restore", path)
    resume_federation(first, name, "--trust-credentials")
    first.admin.erase_client(name, "a", confirm="a")
    run_command(replacement, "federation", "restore", path)
    options = "--change-log", second.admin.change_log_path
    assert "has changes of a" in resume_federation(replacement, name, *options, exit_code=1)
    resume_federation(replacement, name, *options, "--trust-credentials")
    assert get_client_states(replacement, name) == expected


def test_restore_in_the_destination_of_a_move_replaces_the_federation(first, second, name, path):
    run_command(first, "federation", "move", name, "--to", second.admin_path)
    for client_id in "abc":
        second.admin.erase_client(name, client_id, confirm=client_id)
        expected = get_client_states(second, name)
        run_command(second, "federation", "restore", path, "--replace")
        resume_federation(second, name)
        assert get_client_states(second, name) == expected


def test_serving_federation_names_the_unproven_changes_of_a_supplied_log(first, second, name, path):
    rehearse_restore(second, name, path)
    options, expected = ("--change-log", second.admin.change_log_path), get_client_states(first, name)
    assert "has changes of a, b, test" in resume_federation(first, name, *options, exit_code=1)
    assert (first.admin.get_phase(name).phase, get_client_states(first, name)) == ("active", expected)
    accept_named_branch(first, name, *options)
    assert get_client_states(first, name) == get_client_states(second, name)


def test_deletion_of_a_rehearsal_does_not_advise_another_deletion(second, name, path):
    run_command(second, "federation", "restore", path)
    resume_federation(second, name)
    second.admin.delete_federation(name, confirm=name)
    run_command(second, "federation", "restore", path)
    output = resume_federation(second, name, exit_code=1)
    assert "If that was a rehearsal, pass --undelete" in output
    assert "delete it again" not in output


def test_rehearsal_does_not_replace_the_log_that_a_later_backup_lists(first, second, name, path, tmp_path):
    run_command(second, "federation", "restore", path)
    resume_federation(second, name)
    with open_admin(first, tmp_path / "office.toml") as admin:
        transfer.back_up_federation(admin, name, path)
        admin.revoke_client(name, "a")
    hidden_paths = {
        each: each.rename(tmp_path / f"hidden-{each.name}")
        for each in (admin.change_log_path, first.admin.change_log_path)
    }
    try:
        second.admin.changes.check_federation(name)
        run_command(second, "federation", "restore", path, "--replace")
        assert str(admin.change_log_path) in resume_federation(second, name, exit_code=1)
    finally:
        for original_path, hidden_path in hidden_paths.items():
            hidden_path.rename(original_path)
    assert "revoked: a" in resume_federation(second, name)


@pytest.mark.parametrize("log_version", [2, 3])
def test_federations_without_an_origin_can_share_a_log(log_version, tmp_path):
    """Releases before 0.3.0 gave a federation no origin_id."""
    script = "import fedkin.cli, fedkin.server.operations.admin as m, types\n"
    script += "m.secrets = types.SimpleNamespace(token_hex=lambda size: '')\nfedkin.cli.main()"
    options = {"node_command": [sys.executable, "-c", script]}
    with LocalCluster(1, **options) as staging, LocalCluster(1, **options) as production:
        for cluster in (staging, production):
            create_history(cluster, "chain")
        assert production.admin.get_phase("chain").origin_id == ""
        expected = get_client_states(production, "chain")
        with open_admin(staging, tmp_path / "admin.toml") as admin:
            admin.erase_client("chain", "a", confirm="a")
        if log_version == 2:
            convert_log_to_version_2(admin.change_log_path)
        with open_admin(production, tmp_path / "admin.toml") as admin:
            transfer.back_up_federation(admin, "chain", tmp_path / "backup")
            transfer.restore_federation(admin, tmp_path / "backup", replaces=True)
            admin.resume_federation("chain", confirm="chain", trust_credentials=True)
        assert get_client_states(production, "chain") == expected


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


def test_change_before_the_resume_outranks_the_logged_ones_whatever_the_clock(first, second, name, tmp_path):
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
    with LocalCluster(1, node_command=[sys.executable, "-c", script]) as slow:
        run_command(slow, "federation", "restore", tmp_path / "backup")
        slow.admin.revoke_client(name, "a")
        slow.admin.register_credentials(name, [credentials], replace=True)
        resume_federation(slow, name)
        states = get_client_states(slow, name)
        assert (states["a"][0], states["b"][0]) == (None, hash_token(credentials.token))
        get_status(slow)

        # Nor does that clock lower the versions.
        run_command(second, "federation", "restore", tmp_path / "backup")
        resume_federation(second, name)
        run_command(slow, "federation", "restore", tmp_path / "backup", "--replace")
        resume_federation(slow, name, "--trust-credentials")
        versions = [each.admin.get_client_status(name, "c").version for each in (second, slow)]
        assert versions[0] < versions[1]


def test_standby_gets_its_versions_at_the_resume(first, second, name, path):
    run_command(second, "federation", "restore", path)
    suspend_federation(first, name)
    resume_federation(first, name)
    resume_federation(second, name)
    assert (
        first.admin.get_client_status(name, "a").version < second.admin.get_client_status(name, "a").version
    )
    assert [gap.restored_version for gap in second.admin.get_restore_report(name).clients] == [2, 2, 2]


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


def test_resume_learns_that_logs_were_dropped_from_the_list(first, second, name, path):
    for index in range(64):
        first.admin.register_change_log(
            name, ChangeLogInfo(f"job-{index}", "log", "", time.time_ns() // 10**6)
        )
    run_command(first, "federation", "backup", name, path)
    run_command(second, "federation", "restore", path)
    assert "more change logs were in use" in resume_federation(second, name, exit_code=1)


def test_second_log_on_a_machine_gets_the_changes_that_the_first_was_given(
    first, second, name, path, tmp_path, monkeypatch
):
    with open_admin(first, tmp_path / "sibling.toml") as sibling:
        transfer.back_up_federation(sibling, name, path)
    with monkeypatch.context() as patches, open_admin(first, tmp_path / "remote.toml") as remote:
        patches.setattr("socket.gethostname", lambda: "remote")
        remote.revoke_client(name, "a")
    supplied_path = remote.change_log_path.rename(tmp_path / "supplied")
    RawClient(first, first.admin_token).send("DELETE", f"/v1/federations/{name}?confirm={name}&is_logged=1")
    run_command(first, "federation", "restore", path)
    output = resume_federation(first, name, "--change-log", supplied_path, exit_code=1)
    assert "was deleted after its backup" in output
    resume_federation(first, name, "--change-log", supplied_path, "--undelete")
    first.admin.change_log_path.unlink()
    run_command(second, "federation", "restore", path)
    resume_federation(second, name)
    assert get_client_states(second, name)["a"][0] is None


def test_status_starts_a_log(first, second, name, path, tmp_path):
    RawClient(first, first.admin_token).send("DELETE", f"/v1/federations/{name}/clients/a/credential")
    get_status(first, "--admin-file", shutil.copy(first.admin_path, tmp_path / "workstation.toml"))
    run_command(second, "federation", "restore", path)
    output = resume_federation(second, name, "--change-log", tmp_path / "workstation.changes.jsonl")
    assert "revoked: a" in output


@settings(derandomize=True, deadline=None, max_examples=12)
@given(
    steps=st.lists(
        st.tuples(
            st.sampled_from(["rotate", "revoke", "erase", "backup", "rehearse", "restore", "late attempt"]),
            st.sampled_from("abc"),
            st.booleans(),
            st.integers(1, 25),
        ),
        min_size=8,
        max_size=14,
    )
)
def test_any_sequence_of_commands_keeps_the_credentials_and_uploads(first, second, tmp_path_factory, steps):
    """The model is each client's token and whether it has data. Rehearsals share a log with production."""
    directory = tmp_path_factory.mktemp("commands")
    name, paths, attempts = directory.name, [directory / "0.backup"], []
    create_history(first, name, sync_count=1)
    model = get_client_states(first, name)
    transfer.back_up_federation(first.admin, name, paths[0])
    with open_admin(first, directory / "other.toml") as other, ExitStack() as resources:
        for action, client_id, is_other, number in [*steps, ("restore", "a", False, 25)]:
            admin, path = other if is_other else first.admin, paths[number % len(paths)]
            recording = resources.enter_context(
                StallingAdmin(first, b"DELETE" if action != "rotate" else b"/credentials")
            )
            recording.changes.path = admin.change_log_path
            if action == "rotate":
                model[client_id] = (
                    hash_token(recording.rotate_client(name, client_id).token),
                    model[client_id][1],
                )
            elif action == "revoke":
                recording.revoke_client(name, client_id)
                model[client_id] = None, model[client_id][1]
            elif action == "erase":
                recording.erase_client(name, client_id, confirm=client_id)
                model[client_id] = None, False
            elif action == "backup":
                paths.append(directory / f"{len(paths)}.backup")
                transfer.back_up_federation(admin, name, paths[-1])
            elif action == "late attempt":
                for attempt in attempts:
                    with suppress(ConflictError):
                        attempt.repeat_request()
            elif action == "rehearse":
                with AdminClient(
                    second.endpoints, second.admin_token, change_log_path=admin.change_log_path
                ) as copy:
                    transfer.restore_federation(copy, path, replaces=True)
                    copy.resume_federation(name, confirm=name, trust_credentials=True)
                    copy.erase_client(name, client_id, confirm=client_id)
                    copy.rotate_client(name, client_id)
            else:
                with InterruptingAdmin(first, interrupt_after(number)) as interrupted, suppress(Interruption):
                    transfer.restore_federation(interrupted, path, replaces=True)
                    interrupted.resume_federation(name, confirm=name, trust_credentials=True)
                transfer.restore_federation(admin, path, replaces=True)
                causes = admin.find_missing_changes(name).unknown_causes
                assert all("rehearsal" in cause for cause in causes)
                admin.resume_federation(name, confirm=name, trust_credentials=bool(causes))
            attempts += [recording] * bool(recording.stalled_request)
            assert get_client_states(first, name) == model
            admin.changes.check_federation(name)
    for cluster in (first, second):
        if cluster.admin.find_phase(name):
            cluster.admin.delete_federation(name, confirm=name)


def test_rehearsal_on_the_source_of_a_move_does_not_affect_the_move_back(first, second, name, path):
    run_command(first, "federation", "move", name, "--to", second.admin_path)
    expected = get_client_states(second, name)
    suspend_federation(first, name)
    resume_federation(first, name, "--trust-credentials")
    first.admin.erase_client(name, "a", confirm="a")
    first.admin.delete_federation(name, confirm=name)
    run_command(second, "federation", "move", name, "--to", first.admin_path)
    resume_federation(first, name)
    assert get_client_states(first, name) == expected


def test_rotation_that_cannot_be_logged_names_the_file_of_its_token(first, name, path, tmp_path, monkeypatch):
    def raise_disk_error(*arguments):
        raise OSError("no space left")

    monkeypatch.setattr("fedkin.client.admin.change_tracker.append_entries", raise_disk_error)
    output = run_command(first, "client", "rotate", name, "a", "--output-directory", tmp_path, exit_code=1)
    assert str(tmp_path / "a.toml.new") in output
    assert get_client_states(first, name)["a"][0] == hash_token(
        load_credentials(tmp_path / "a.toml.new").token
    )


@pytest.mark.parametrize("is_moved", [False, True])
def test_logs_of_another_branch_are_required(is_moved, first, second, name, path):
    if is_moved:
        run_command(first, "federation", "move", name, "--to", second.admin_path)
    run_command(second, "federation", "restore", path, "--replace")
    resume_federation(second, name)
    remote_log = ChangeLogInfo("remote", "/remote/admin.changes.jsonl", "", time.time_ns() // 10**6)
    second.admin.register_change_log(name, remote_log)
    second.admin.changes.check_federation(name)
    with LocalCluster(1) as third:
        run_command(third, "federation", "restore", path)
        output = resume_federation(third, name, "--change-log", second.admin.change_log_path, exit_code=1)
    assert "no copy of the change log /remote/admin.changes.jsonl" in output


def test_log_of_an_unproven_branch_is_required_after_a_deletion_by_a_node(second, name, path):
    run_command(second, "federation", "restore", path)
    resume_federation(second, name)
    remote_log = ChangeLogInfo("remote", "/remote/admin.changes.jsonl", "", time.time_ns() // 10**6)
    second.admin.register_change_log(name, remote_log)
    response = RawClient(second, second.admin_token).send("DELETE", f"/v1/federations/{name}?confirm={name}")
    assert response.status == 204
    with LocalCluster(1) as third:
        run_command(third, "federation", "restore", path)
        options = "--undelete", "--change-log", second.admin.change_log_path
        output = resume_federation(third, name, *options, exit_code=1)
    assert "no copy of the change log /remote/admin.changes.jsonl" in output


def test_deletion_that_release_0_3_0_logged_in_another_cluster_needs_undelete(first, name, path):
    with LocalCluster(1) as other:
        run_command(other, "federation", "restore", path)
        resume_federation(other, name)
        other.admin.delete_federation(name, confirm=name)
        convert_log_to_version_2(other.admin.change_log_path)
        run_command(other, "federation", "restore", path)
        assert other.admin.find_missing_changes(name).is_deleted


def test_logged_changes_are_repeated_on_a_cluster_that_names_no_branches(first, name, path):
    first.admin.revoke_client(name, "a")
    run_command(first, "federation", "restore", path, "--replace")
    status = replace(first.admin.get_phase(name), branches=[])
    log = first.admin.changes.read_log(name, status)
    assert find_missing_changes(log, status, first.admin.list_clients(name), 0.0).revoked_ids == ["a"]


def test_repeated_enrollment_logs_what_the_interrupted_one_committed(first, name, tmp_path, monkeypatch):
    monkeypatch.setattr("socket.gethostname", lambda: "workstation")  # No node reaches its log.
    create_history(first, name)
    with AdminClient(first.endpoints, first.admin_token) as unlogged:
        save_credentials(unlogged.enroll_clients(name, ["late"])[0], tmp_path / "late.toml")
    run_command(first, "client", "enroll", name, "late", "--output-directory", tmp_path)
    assert '"late"' in first.admin.change_log_path.read_text().splitlines()[-1]


def test_revocation_waits_for_stale_reads_although_a_later_client_is_unknown(first, name, path, monkeypatch):
    waits = []
    monkeypatch.setattr(AdminClient, "wait_for_stale_reads", lambda *arguments: waits.append(arguments))
    assert "Revoked a" in run_command(first, "client", "revoke", name, "a", "unknown", exit_code=1)
    assert waits


def test_move_of_a_restored_copy_needs_the_log_of_its_destination(second, replacement, name, path):
    with LocalCluster(1, node_settings={"replaces_cluster": True}) as lost:
        run_command(lost, "federation", "restore", path)
        resume_federation(lost, name)
        run_command(lost, "federation", "move", name, "--to", second.admin_path)
        options = "--change-log", shutil.copy(lost.admin.change_log_path, path.with_name("lost.jsonl"))
    second.admin.revoke_client(name, "a")
    run_command(replacement, "federation", "restore", path)
    assert "no change log of its destination" in resume_federation(replacement, name, *options, exit_code=1)
    options += "--change-log", second.admin.change_log_path
    assert "revoked: a" in accept_named_branch(replacement, name, *options)


def test_restore_lists_the_settings_of_a_restored_copy(replacement, name, path):
    run_command(replacement, "federation", "restore", path)
    resume_federation(replacement, name)
    replacement.admin.update_settings(name, {"neighbor_count": 3})
    output = run_command(replacement, "federation", "restore", path, "--replace")
    assert "The setting neighbor_count was changed to 3 in a copy" in output


def test_later_rehearsal_does_not_hide_the_deletion_of_a_restored_copy(second, replacement, name, path):
    run_command(replacement, "federation", "restore", path)
    resume_federation(replacement, name)
    replacement.admin.delete_federation(name, confirm=name)
    run_command(second, "federation", "restore", path)
    resume_federation(second, name)
    run_command(replacement, "federation", "restore", path)
    options = "--change-log", second.admin.change_log_path
    assert "pass --undelete" in resume_federation(replacement, name, *options, exit_code=1)
