"""Without an archive, `resume` repeats the saved state and never takes it for complete."""

import shutil
import sys
import time
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.client.admin.missing_changes import compute_missing_changes
from fedkin.client.admin.saved_states import SavedState
from fedkin.client.credentials import save_credentials
from fedkin.protocol.admin import ClientSummary, RestoreReport
from fedkin.protocol.archive import TakeOverPlan, TakeOverRequest
from fedkin.protocol.errors import ConflictError, PermissionDeniedError
from fedkin.protocol.transfer import PhaseStatus
from fedkin.testing import LocalCluster
from tests.known_issues.marks import check_behavior, mark_known_issue
from tests.transfer.backups import create_history, sync_client
from tests.transfer.commands import (
    get_client_states,
    get_status,
    resume_federation,
    roll_back_cluster,
    run_command,
    suspend_federation,
    take_snapshot,
)
from tests.transfer.interruptions import InterruptingAdmin, Interruption, StallingAdmin


@pytest.fixture(scope="module")
def archive():
    return None


@pytest.fixture
def path(first, name, tmp_path):
    """A backup of the clients a, b and c in `first`."""
    create_history(first, name)
    run_command(first, "federation", "backup", name, tmp_path / "backup")
    return tmp_path / "backup"


@pytest.mark.parametrize("is_copy_current", [False, True])
def test_resume_needs_trust_and_says_from_when_changes_are_unknown(
    is_copy_current, first, second, name, path, tmp_path
):
    def copy_saved_states():
        directory = tmp_path / "replacement"
        run_command(
            None,
            "cluster",
            "init",
            "--no-archive",
            "localhost",
            "--directory",
            directory,
            "--replaces",
            first.directory,
        )
        shutil.copytree(
            directory / "admin.federations", second.directory / "admin.federations", dirs_exist_ok=True
        )

    first.admin.update_settings(name, {"neighbor_count": 7})
    if not is_copy_current:
        copy_saved_states()
    first.admin.erase_client(name, "a", confirm="a")
    if is_copy_current:
        copy_saved_states()
    get_status(second)
    run_command(second, "federation", "restore", path)
    output = resume_federation(second, name, exit_code=1)
    assert (
        f"erased: {'a' if is_copy_current else 'unknown'}" in output and "set neighbor_count to: 7" in output
    )
    assert "UTC are unknown: the cluster has no archive" in output and "--trust-credentials" in output
    with pytest.raises(ConflictError, match="stays suspended"):
        second.admin.resume_federation(name, confirm=name, take_over=True)
    if not is_copy_current:
        run_command(second, "client", "erase", name, "a", "--confirm=a")
    resume_federation(second, name, "--trust-credentials")
    assert get_client_states(second, name) == get_client_states(first, name)


@pytest.mark.parametrize("observer", ["status", "backup", "enroll"])
def test_command_saves_the_changes_of_other_callers(observer, first, name, path, tmp_path):
    with AdminClient(first.endpoints, first.admin_token) as other:
        other.revoke_client(name, "a")
        save_credentials(other.enroll_clients(name, ["late"])[0], tmp_path / "late.toml")
        expected = get_client_states(first, name)
        if observer == "status":
            assert "Archive: none" in get_status(first)
        elif observer == "backup":
            run_command(first, "federation", "backup", name, tmp_path / "later")
        else:
            run_command(first, "client", "enroll", name, "late", "--output-directory", tmp_path)
        transfer.restore_federation(other, path, replaces=True)
    resume_federation(first, name, "--trust-credentials")
    assert get_client_states(first, name) == expected


def test_later_backup_supplies_its_changes(first, second, name, path, tmp_path):
    first.admin.erase_client(name, "a", confirm="a")
    first.admin.rotate_client(name, "b")
    run_command(first, "federation", "backup", name, tmp_path / "later")
    run_command(second, "federation", "restore", path)
    assert "no change log or backup" in resume_federation(
        second, name, "--change-log", first.admin_path, exit_code=1
    )
    option = f"--change-log={tmp_path / 'later'}"
    assert "--trust-credentials" in resume_federation(second, name, option, exit_code=1)
    resume_federation(second, name, "--trust-credentials")
    assert "'suspend' it first" in resume_federation(second, name, option, exit_code=1)
    suspend_federation(second, name)
    assert "erased: a" in resume_federation(second, name, option, "--trust-credentials")
    resume_federation(second, name, option)
    assert get_client_states(second, name) == get_client_states(first, name)


def test_skipped_erasure_is_no_rollback(first, name, path):
    first.admin.erase_client(name, "a", confirm="a")
    run_command(first, "federation", "restore", path, "--replace")
    resume_federation(first, name, "--trust-credentials", "--skip-erasure=a")
    assert get_client_states(first, name)["a"] == (None, True)
    get_status(first)


@pytest.mark.parametrize("circumstance", ["suspended", "interrupted"])
def test_deletion_needs_undelete(circumstance, first, name, path):
    if circumstance == "suspended":
        suspend_federation(first, name)
    else:
        with InterruptingAdmin(first, b"?confirm=") as admin, pytest.raises(Interruption):
            admin.delete_federation(name, confirm=name)
    first.admin.delete_federation(name, confirm=name)
    get_status(first)
    run_command(first, "federation", "restore", path)
    assert "--undelete" in resume_federation(first, name, "--trust-credentials", exit_code=1)


def remove_federation(admin, operation, name, path):
    if operation == "replace":
        transfer.restore_federation(admin, path, replaces=True)
    else:
        admin.delete_federation(name, confirm=name)


def revoke_without_saving(cluster, name, client_id):
    with AdminClient(cluster.endpoints, cluster.admin_token) as other:
        other.revoke_client(name, client_id)


@pytest.mark.parametrize(("operation", "trigger"), [("replace", b"/import?"), ("delete", b"?confirm=")])
def test_concurrent_revocation_fails_the_removal_and_its_repetition_keeps_it(
    operation, trigger, first, name, path
):
    history_id = first.admin.get_phase(name).history_id
    with (
        StallingAdmin(first, trigger, lambda: revoke_without_saving(first, name, "a")) as admin,
        pytest.raises(ConflictError, match="credentials have changed meanwhile: repeat the command"),
    ):
        remove_federation(admin, operation, name, path)
    status = first.admin.get_phase(name)
    assert (status.phase, status.history_id) == ("active", history_id)
    get_status(first)  # It fails if the saved state has the refused deletion.
    remove_federation(first.admin, operation, name, path)
    transfer.restore_federation(first.admin, path)
    resume_federation(first, name, "--trust-credentials", *["--undelete"] * (operation == "delete"))
    assert first.admin.find_client(name, "a").token_hash is None


@pytest.mark.parametrize("operation", ["replace", "delete"])
def test_removal_of_a_suspended_federation_keeps_its_revocations(operation, first, name, path):
    revoke_without_saving(first, name, "a")
    suspend_federation(first, name)
    first.admin.revoke_client(name, "b")
    remove_federation(first.admin, operation, name, path)
    transfer.restore_federation(first.admin, path)
    resume_federation(first, name, "--trust-credentials", *["--undelete"] * (operation == "delete"))
    assert [each.client_id for each in first.admin.list_clients(name) if each.token_hash] == ["c"]


@pytest.mark.parametrize("operation", ["replace", "delete"])
@pytest.mark.parametrize("has_saved_state", [False, True])
def test_removal_of_a_never_resumed_federation_keeps_its_revocations(
    operation, has_saved_state, first, second, name, path, tmp_path
):
    run_command(first, "federation", "backup", name, tmp_path / "other")
    cluster = first if has_saved_state else second
    transfer.restore_federation(cluster.admin, tmp_path / "other", replaces=True)
    cluster.admin.revoke_client(name, "a")
    revoke_without_saving(cluster, name, "b")
    remove_federation(cluster.admin, operation, name, path)
    get_status(cluster)
    transfer.restore_federation(cluster.admin, path)
    resume_federation(cluster, name, "--trust-credentials")
    assert [each.client_id for each in cluster.admin.list_clients(name) if each.token_hash] == ["c"]


def test_refused_deletion_does_not_clear_a_concurrent_deletion(first, name, path):
    def delete_concurrently():
        """The second request is applied after the first one's refusal, and its sender is interrupted."""
        revoke_without_saving(first, name, "a")
        marks.enter_context(first.admin.local_files.mark_deletion(name, first.admin.get_phase(name)))

    with pytest.raises(Interruption), ExitStack() as marks:
        with StallingAdmin(first, b"?confirm=", delete_concurrently) as admin, pytest.raises(ConflictError):
            admin.delete_federation(name, confirm=name)
        with AdminClient(first.endpoints, first.admin_token) as other:
            other.delete_federation(name, confirm=name)
        raise Interruption
    run_command(first, "federation", "restore", path)
    assert "--undelete" in resume_federation(first, name, "--trust-credentials", exit_code=1)
    resume_federation(first, name, "--trust-credentials", "--undelete")
    run_command(first, "federation", "restore", path, "--replace")
    resume_federation(first, name, "--trust-credentials")


def test_deletion_that_was_never_applied_is_no_rollback(first, name, path, tmp_path):
    def interrupt_request():
        raise Interruption

    with StallingAdmin(first, b"?confirm=", interrupt_request) as admin, pytest.raises(Interruption):
        admin.delete_federation(name, confirm=name)
    staff_path = tmp_path / "helpdesk.toml"
    run_command(first, "token", "create", f"{name}-helpdesk", "--role", "operator", "--output", staff_path)
    deletion = "federation", "delete", name, "--confirm", name, "--admin-file", staff_path
    run_command(None, *deletion, exit_code=1)
    run_command(first, "federation", "backup", name, path)
    get_status(first)
    get_status(first, "--admin-file", staff_path)
    assert not list(tmp_path.rglob("*.deleting"))


def test_restore_repeats_the_changes_of_every_admin_file_in_the_directory(
    first, second, name, path, tmp_path
):
    staff_path = first.directory / f"{name}-staff.toml"
    run_command(first, "token", "create", f"{name}-staff", "--role", "owner", "--output", staff_path)
    run_command(None, "client", "revoke", name, "a", "--admin-file", staff_path)
    run_command(None, "client", "erase", name, "b", "--confirm", "b", "--admin-file", staff_path)
    options = "--no-archive", "--directory", tmp_path / "new", "--replaces", first.directory
    assert name in run_command(None, "cluster", "init", "localhost", *options)
    first.admin.suspend_federation(name)
    with AdminClient.from_file(shutil.copy(second.admin_path, tmp_path / "new")) as admin:
        for skipped_ids, has_upload in (["b"], True), ([], True):  # The second restore keeps that decision.
            transfer.restore_federation(admin, path, replaces=True)
            options = {"take_over": True, "trust_credentials": True, "skipped_erasure_ids": skipped_ids}
            admin.resume_federation(name, confirm=name, keep_training=True, **options)
            states = get_client_states(second, name)
            assert (states["a"], states["b"]) == ((None, True), (None, has_upload))


@pytest.mark.parametrize("is_rehearsal", [False, True])
def test_revocation_before_a_resume_is_saved_unless_the_copy_becomes_a_rehearsal(
    is_rehearsal, first, second, name, path, tmp_path
):
    with AdminClient.from_file(shutil.copy(second.admin_path, tmp_path)) as admin:
        transfer.restore_federation(admin, path)
        admin.revoke_client(name, "a")
        if is_rehearsal:
            admin.resume_federation(name, confirm=name, rehearsal=True)
    with AdminClient.from_file(shutil.copy(first.admin_path, tmp_path)) as admin:
        transfer.restore_federation(admin, path, replaces=True)
        admin.resume_federation(name, confirm=name, trust_credentials=True, keep_training=True)
    assert bool(first.admin.find_client(name, "a").token_hash) == is_rehearsal


def test_status_reports_a_named_token_that_a_disk_rollback_has_revived(tmp_path):
    with LocalCluster(1, archive=None) as cluster:
        cluster.admin.create_token("former", "owner", lifetime_s=None)
        take_snapshot(cluster, tmp_path / "snapshot")
        cluster.admin.revoke_token("former")
        get_status(cluster)
        roll_back_cluster(cluster, tmp_path / "snapshot")
        assert "Run 'fedkin token revoke former'" in get_status(cluster, exit_code=5)
        run_command(cluster, "token", "revoke", "former")
        get_status(cluster)


def test_status_during_a_replacement_reports_no_rollback(first, name, path):
    first.admin.revoke_client(name, "a")
    with StallingAdmin(
        first, b"/clients", lambda: transfer.restore_federation(first.admin, path, replaces=True)
    ) as admin:
        admin.local_files.check_federation(name)
    assert "revoked: a" in resume_federation(first, name, "--trust-credentials")


def test_revocation_that_cannot_be_saved_takes_effect_and_fails_its_command(first, name, path, tmp_path):
    (tmp_path / "admin.federations").touch()
    option = "--admin-file", shutil.copy(first.admin_path, tmp_path)
    first.admin.create_token(f"{name}-former", "viewer")
    for arguments in [
        ("client", "revoke", name, "a"),
        ("client", "erase", name, "b", "--confirm", "b"),
        ("token", "revoke", f"{name}-former"),
    ]:
        assert "a restore would undo it" in run_command(None, *arguments, *option, exit_code=1)
    assert [each.client_id for each in first.admin.list_clients(name) if each.token_hash] == ["c"]
    (tmp_path / "admin.federations").unlink()
    run_command(None, "client", "revoke", name, "a", *option)


def test_federations_without_an_origin_can_share_an_admin_path(tmp_path):
    """Releases before 0.3.0 gave a federation no origin_id."""
    script = "import fedkin.cli, fedkin.server.operations.admin as m, types\n"
    script += "m.secrets = types.SimpleNamespace(token_hex=lambda size: '')\nfedkin.cli.main()"
    options = {"archive": None, "node_command": [sys.executable, "-c", script]}
    with LocalCluster(1, **options) as staging, LocalCluster(1, **options) as production:
        for cluster in (staging, production):
            create_history(cluster, "chain")
        assert production.admin.get_phase("chain").origin_id == ""
        expected = get_client_states(production, "chain")
        with AdminClient.from_file(shutil.copy(staging.admin_path, tmp_path)) as admin:
            admin.erase_client("chain", "a", confirm="a")
        with AdminClient.from_file(shutil.copy(production.admin_path, tmp_path)) as admin:
            transfer.back_up_federation(admin, "chain", tmp_path / "backup")
            transfer.restore_federation(admin, tmp_path / "backup", replaces=True)
            admin.resume_federation(
                "chain", confirm="chain", take_over=True, trust_credentials=True, keep_training=True
            )
        assert get_client_states(production, "chain") == expected

        # The last restore finds the revocation in the file of a cluster that is not the backup's.
        production.admin.delete_federation("chain", confirm="chain")
        for cluster in staging, production:
            cluster.admin.delete_federation("chain", confirm="chain")
            with AdminClient.from_file(shutil.copy(cluster.admin_path, tmp_path)) as admin:
                transfer.restore_federation(admin, tmp_path / "backup")
                admin.resume_federation(
                    "chain", confirm="chain", take_over=True, trust_credentials=True, keep_training=True
                )
                if cluster is staging:
                    admin.revoke_client("chain", "b")
        assert production.admin.find_client("chain", "b").token_hash is None


@pytest.mark.parametrize("erased_sequence", [0, 2])
def test_saved_state_has_an_undated_erasure_of_release_0_2_0(erased_sequence):
    status = PhaseStatus("cluster", "suspended", 1, None, None)
    saved = SavedState.from_clients(
        2000, "f", status, [ClientSummary("a", None, 0, 2, None, 0, 3, erased_sequence=2)]
    )
    clients = [ClientSummary("a", "1", 2, 2, 1.0, 0, 1, erased_sequence=erased_sequence)]
    missing = compute_missing_changes(
        status, RestoreReport(1, 1000, []), clients, TakeOverPlan("no_archive"), saved.create_changes(clients)
    )
    assert (missing.revoked_ids, missing.erased_ids) == (["a"], ["a"] * (not erased_sequence))


def test_federation_token_cannot_change_its_quotas_by_a_resumption(first, name, path):
    token, _ = first.admin.create_token("tenant", "owner", federation=name)
    suspend_federation(first, name)
    status = first.admin.get_phase(name)
    with AdminClient(first.endpoints, token) as tenant:
        for change in {"share": 1000.0}, {"max_storage_bytes": 1}:
            settings = replace(status.settings, **change)
            request = TakeOverRequest(status.generation, trusts_credentials=True, later_settings=settings)
            with pytest.raises(PermissionDeniedError):
                tenant.take_over_federation(name, request)
        tenant.take_over_federation(
            name, replace(request, later_settings=replace(status.settings, neighbor_count=3))
        )
    assert first.admin.get_federation(name).settings == replace(status.settings, neighbor_count=3)


def test_saved_settings_of_an_earlier_import_are_not_repeated(first, name, path, tmp_path):
    with AdminClient.from_file(shutil.copy(first.admin_path, tmp_path)) as outdated:
        for neighbor_count in 3, 4, 5, 6:
            outdated.update_settings(name, {"neighbor_count": neighbor_count})
        transfer.restore_federation(first.admin, path, replaces=True)
        resume_federation(first, name, "--trust-credentials")
        first.admin.update_settings(name, {"neighbor_count": 9})
        outdated.suspend_federation(name)
        outdated.resume_federation(name, confirm=name, trust_credentials=True)
    assert first.admin.get_federation(name).settings.neighbor_count == 9


@pytest.mark.parametrize("is_rehearsal", [True, False])
def test_erasure_in_an_unresumed_test_copy_does_not_reach_the_real_one(
    is_rehearsal, first, second, name, path, tmp_path
):
    real_path = shutil.copy(first.admin_path, tmp_path / "real.toml")
    with AdminClient.from_file(shutil.copy(second.admin_path, tmp_path / "test.toml")) as test:
        transfer.restore_federation(test, path)
        test.erase_client(name, "a", confirm="a")
        transfer.restore_federation(test, path, replaces=True)
        if is_rehearsal:
            test.resume_federation(name, confirm=name, rehearsal=True)
    suspend_federation(first, name)
    output = resume_federation(
        first, name, "--trust-credentials", "--admin-file", real_path, exit_code=not is_rehearsal
    )
    assert is_rehearsal or "--skip-erasure" in output
    assert all(get_client_states(first, name)["a"])


def test_refused_resumption_repeats_no_saved_change(first, name, path):
    first.admin.erase_client(name, "a", confirm="a")
    transfer.restore_federation(first.admin, path, replaces=True)
    with pytest.raises(ConflictError, match="--keep-training"):
        first.admin.resume_federation(name, confirm=name, trust_credentials=True)
    assert all(get_client_states(first, name)["a"])


@pytest.mark.parametrize("option", ["--confirm", "--skip-erasure"])
def test_changes_of_an_abandoned_test_copy_need_a_decision(option, first, second, name, path, tmp_path):
    expected = get_client_states(first, name)
    real_option = "--admin-file", shutil.copy(first.admin_path, tmp_path / "real.toml")
    with AdminClient.from_file(shutil.copy(second.admin_path, tmp_path / "test.toml")) as test:
        transfer.restore_federation(test, path)
        test.rollback_federation(name, confirm=name, to=time.time())
        test.revoke_client(name, "a")
        test.rotate_client(name, "b")
    if option == "--confirm":
        expected = get_client_states(second, name)
    suspend_federation(first, name)
    output = resume_federation(first, name, "--trust-credentials", *real_option, exit_code=1)
    assert "--confirm a --confirm b" in output
    resume_federation(first, name, "--trust-credentials", *real_option, option, "a", option, "b")
    assert get_client_states(first, name) == expected
    assert not first.admin.get_phase(name).rollback_log


def test_state_that_is_added_during_the_prompt_is_not_overwritten(first, second, name, path, tmp_path):
    def copy_saved_states(missing, is_permitted):
        shutil.copytree(first.admin_path.with_suffix(".federations"), tmp_path / "staff.federations")

    first.admin.revoke_client(name, "a")
    options = {"confirm": name, "take_over": True, "trust_credentials": True}
    with AdminClient.from_file(shutil.copy(second.admin_path, tmp_path)) as admin:
        transfer.restore_federation(admin, path)
        with pytest.raises(ConflictError, match="changed meanwhile"):
            admin.resume_federation(name, confirm_changes=copy_saved_states, **options)
        admin.resume_federation(name, **options)
    assert second.admin.find_client(name, "a").token_hash is None


@pytest.mark.parametrize("revoking_file", ["admin.toml", "staff.toml"])
def test_rotation_of_a_list_on_rolled_back_disks_readmits_no_client(revoking_file, tmp_path):
    with LocalCluster(1, archive=None) as cluster:
        create_history(cluster, "chain")
        take_snapshot(cluster, tmp_path / "snapshot")
        shutil.copy(cluster.admin_path, cluster.directory / "staff.toml")
        run_command(None, "client", "revoke", "chain", "a", "--admin-file", cluster.directory / revoking_file)
        roll_back_cluster(cluster, tmp_path / "snapshot")
        rotation = "client", "rotate", "chain", *"abc", "--output-directory", tmp_path / "credentials"
        assert "is older than the state" in run_command(cluster, *rotation, exit_code=1)
        assert "ROLLED BACK" in get_status(cluster, exit_code=5)
        resume_federation(cluster, "chain", "--trust-credentials")
        assert "Left revoked" in run_command(cluster, *rotation)
        get_status(cluster)


def test_source_of_a_move_repeats_the_saved_settings_of_its_destination(first, second, name, path, tmp_path):
    paths = [
        shutil.copy(each.admin_path, tmp_path / f"{index}.toml") for index, each in enumerate((first, second))
    ]
    with AdminClient.from_file(paths[0]) as source, AdminClient.from_file(paths[1]) as destination:
        transfer.move_federation(source, destination, name, second.endpoints, None)
        destination.update_settings(name, {"token_lifetime_s": 86_400})
        for admin in destination, source:
            admin.suspend_federation(name)
        source.resume_federation(name, confirm=name, take_over=True, trust_credentials=True)
    assert first.admin.get_federation(name).settings.token_lifetime_s == 86_400


def test_rollback_of_only_uploads_is_reported_after_the_rounds_have_caught_up(tmp_path):
    with LocalCluster(1, archive=None) as cluster:
        client = create_history(cluster, "chain")["a"]
        other_client = create_history(cluster, "other", "a")["a"]
        take_snapshot(cluster, tmp_path / "snapshot")
        client.transport.timeout_s = other_client.transport.timeout_s = 60
        sync_client(client, 10)
        get_status(cluster)
        round_id = cluster.admin.get_phase("chain").round_id
        roll_back_cluster(cluster, tmp_path / "snapshot")
        while cluster.admin.get_phase("chain").round_id <= round_id:
            sync_client(other_client, 10)
        assert "'chain' is older than the state" in get_status(cluster, exit_code=5)
        resume_federation(cluster, "chain", "--trust-credentials")
        get_status(cluster)


@mark_known_issue("--skip-erasure declines every saved change of its client")
def test_declining_the_rotation_in_a_test_copy_keeps_the_real_erasure(first, second, name, path, tmp_path):
    real_option = "--admin-file", shutil.copy(first.admin_path, tmp_path / "real.toml")
    run_command(first, "client", "erase", name, "a", "--confirm", "a", *real_option)
    with AdminClient.from_file(shutil.copy(second.admin_path, tmp_path / "test.toml")) as test:
        transfer.restore_federation(test, path)
        test.rotate_client(name, "a")
    run_command(first, "federation", "restore", path, "--replace", *real_option)
    resume_federation(first, name, "--trust-credentials", *real_option, "--skip-erasure", "a")
    check_behavior(not get_client_states(first, name)["a"][1], "the erased upload is served again")
