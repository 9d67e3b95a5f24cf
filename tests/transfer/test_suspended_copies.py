"""What happens between `restore` and `resume`, and what a copy may take from its chain."""

import json
import shutil
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from fedkin import Client
from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.client.credentials import load_credentials
from fedkin.protocol.archive import TakeOverRequest
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.messages import Location
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient
from tests.object_store.s3_servers import run_minio
from tests.transfer.backups import WORKLOAD, create_history, sync_client
from tests.transfer.commands import (
    get_client_states,
    resume_federation,
    roll_back_cluster,
    run_command,
    suspend_federation,
    take_snapshot,
    unmount_archive,
)
from tests.transfer.interruptions import move_until

DAY_S = 24 * 3600.0


@pytest.fixture
def path(first, name, tmp_path):
    """A backup of the clients a, b and c in `first`."""
    create_history(first, name)
    run_command(first, "federation", "backup", name, tmp_path / "backup")
    return tmp_path / "backup"


@pytest.fixture(scope="module")
def separate():
    """A cluster with an archive of its own."""
    with LocalCluster(1) as cluster:
        yield cluster


def delete_federation(cluster, name, exit_code=0):
    return run_command(cluster, "federation", "delete", name, "--confirm", name, exit_code=exit_code)


def open_admin(cluster, name):
    return RawClient(cluster, cluster.admin_token, f"/v1/federations/{name}")


def test_deletion_of_an_unowned_copy_is_refused_unless_its_owner_serves(first, second, name, path):
    transfer.restore_federation(second.admin, path)
    delete_federation(second, name)
    transfer.restore_federation(first.admin, path, replaces=True)
    assert "cannot record its deletion" in delete_federation(first, name, exit_code=1)
    query = f"?confirm={name}&history_id={first.admin.get_phase(name).history_id}"
    open_admin(first, name).send("DELETE", query).assert_error(409, "conflict", "--rehearsal")
    resume_federation(first, name)
    delete_federation(first, name)
    transfer.restore_federation(first.admin, path)
    assert "--undelete" in resume_federation(first, name, exit_code=1)
    delete_federation(first, name)


@pytest.mark.parametrize("change", ["revoke", "erase", "rotate", "enroll"])
def test_second_restore_discards_no_change_since_the_first(change, first, name, path, tmp_path):
    transfer.restore_federation(first.admin, path, replaces=True)
    transfer.restore_federation(first.admin, path, replaces=True)
    client_id = "d" if change == "enroll" else "a"
    options = {"revoke": [], "erase": ["--confirm", "a"]}.get(change, ["--output-directory", tmp_path])
    run_command(first, "client", change, name, client_id, *options)
    expected = get_client_states(first, name)
    run_command(first, "federation", "backup", name, other_path := tmp_path / "other")
    output = run_command(first, "federation", "restore", other_path, "--replace", exit_code=1)
    assert f"only this copy has the changes of 1 clients, such as {client_id}" in output
    delete_federation(first, name, exit_code=1)
    resume_federation(first, name)
    transfer.restore_federation(first.admin, path, replaces=True)
    resume_federation(first, name)
    assert get_client_states(first, name) == expected


def test_partition_and_setting_from_before_the_resume_are_kept(first, name, path, tmp_path):
    first.admin.enroll_clients(name, ["d", "e"])
    first.admin.set_partition(name, ["a", "e"], "east")
    transfer.restore_federation(first.admin, path, replaces=True)
    first.admin.update_settings(name, {"share": 2.0})
    replacement = "federation", "restore", tmp_path / "other", "--replace"
    run_command(first, "federation", "backup", name, tmp_path / "other")
    assert "change of share" in run_command(first, *replacement, exit_code=1)
    run_command(first, "client", "enroll", name, "a", "e", "--partition=", "--output-directory", tmp_path)
    assert "such as a" in run_command(first, *replacement, exit_code=1)
    resume_federation(first, name)
    partitions = [(each.client_id, each.partition) for each in first.admin.list_clients(name)]
    assert partitions == [(client_id, "") for client_id in "abcde"]


def test_list_with_one_revoked_client_does_not_readmit_it(first, name, path, tmp_path):
    first.admin.revoke_client(name, "a")
    (tmp_path / "stores.csv").write_text("client_id\na\n")
    options = "--list", tmp_path / "stores.csv", "--output-directory", tmp_path
    assert "Left revoked" in run_command(first, "client", "rotate", name, *options)
    assert first.admin.find_client(name, "a").token_hash is None


def test_chain_that_lacks_the_history_of_the_backup_is_incomplete(first, separate, name, path):
    first.admin.update_settings(name, {"share": 2.0})
    suspend_federation(first, name)
    transfer.restore_federation(separate.admin, path)
    resume_federation(separate, name, "--trust-credentials")
    separate.admin.update_settings(name, {"share": 3.0})
    transfer.back_up_federation(separate.admin, name, path)
    separate.admin.revoke_client(name, "a")
    transfer.restore_federation(first.admin, path, replaces=True)
    output = resume_federation(first, name, exit_code=1)
    assert "revoked: unknown" in output and "--trust-credentials" in output
    resume_federation(first, name, "--trust-credentials")
    assert first.admin.get_federation(name).settings.share == 3.0


def test_deleted_trial_copy_does_not_affect_a_move(first, separate, name, path):
    transfer.restore_federation(separate.admin, path)
    resume_federation(separate, name, "--trust-credentials")
    separate.admin.rotate_client(name, "a")
    separate.admin.erase_client(name, "b", confirm="b")
    delete_federation(separate, name)
    expected = get_client_states(first, name)
    run_command(first, "federation", "move", name, "--to", separate.admin_path)
    transfer.back_up_federation(separate.admin, name, path)
    transfer.restore_federation(separate.admin, path, replaces=True)
    resume_federation(separate, name)
    assert get_client_states(separate, name) == expected


def test_move_into_an_archive_with_unknown_changes_ends_before_the_hand_over(
    first, second, separate, name, path
):
    first.admin.revoke_client(name, "a")
    suspend_federation(first, name)
    transfer.restore_federation(separate.admin, path)
    resume_federation(separate, name, "--trust-credentials")
    move = "federation", "move", name, "--to", second.admin_path
    assert "stays in the source" in run_command(separate, *move, exit_code=1)
    assert separate.admin.get_phase(name).phase == "active"
    run_command(separate, *move, "--cancel")


@pytest.mark.parametrize("has_archive", [True, False])
@pytest.mark.parametrize("event", ["restore", "rollback"])
def test_resume_repeats_settings_and_keeps_the_longer_retention(event, has_archive, name, tmp_path):
    with LocalCluster(1, **({} if has_archive else {"archive": None})) as cluster:
        create_history(cluster, name)
        transfer.back_up_federation(cluster.admin, name, tmp_path / "backup")
        if event == "rollback":
            take_snapshot(cluster, tmp_path / "snapshot")
        later = {"upload_retention_s": 30 * DAY_S, "history_retention_s": DAY_S, "share": 2.0}
        for key, value in (later | {"neighbor_count": 7}).items():
            cluster.admin.update_settings(name, {key: value})
        if event == "rollback":
            roll_back_cluster(cluster, tmp_path / "snapshot")
            cluster.admin.suspend_federation(name)
        else:
            transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
        is_edited = has_archive or event == "restore"
        if is_edited:
            cluster.admin.update_settings(name, {"neighbor_count": 9})
        assert "set share to: 2.0" in resume_federation(cluster, name, "--trust-credentials")
        settings = cluster.admin.get_federation(name).settings
        assert (settings.upload_retention_s, settings.history_retention_s) == (30 * DAY_S, 90 * DAY_S)
        assert (settings.share, settings.neighbor_count) == (2.0, 9 if is_edited else 7)
        suspend_federation(cluster, name)
        cluster.admin.update_settings(name, {"share": 4.0})
        resume_federation(cluster, name, "--trust-credentials")
        assert cluster.admin.get_federation(name).settings.share == 4.0


def test_rotation_of_a_list_before_the_resume_readmits_no_client(first, name, path, tmp_path):
    first.admin.revoke_client(name, "a")
    first.admin.erase_client(name, "b", confirm="b")
    first.admin.enroll_clients(name, ["d"])
    transfer.restore_federation(first.admin, path, replaces=True)
    rotation = "client", "rotate", name, *"abcd", "--output-directory", tmp_path / "credentials"
    with unmount_archive(first):
        assert "revoked clients are unknown" in run_command(first, *rotation, exit_code=1)
    assert "Left revoked" in run_command(first, *rotation)
    resume_federation(first, name)
    assert [each.client_id for each in first.admin.list_clients(name) if each.token_hash] == ["c", "d"]
    with Client.from_credentials(tmp_path / "credentials/d.toml", state_directory=tmp_path / "d") as client:
        assert sync_client(client, 1).lineage


def test_rotation_of_a_list_does_not_undo_a_concurrent_revocation(first, name, path, tmp_path, monkeypatch):
    register_credentials = AdminClient.register_credentials

    def register_after_revocation(*arguments, **options):
        first.admin.revoke_client(name, "a")
        register_credentials(*arguments, **options)

    monkeypatch.setattr(AdminClient, "register_credentials", register_after_revocation)
    run_command(first, "client", "rotate", name, *"abc", "--output-directory", tmp_path, exit_code=1)
    assert first.admin.find_client(name, "a").token_hash is None


def test_rehearsal_admits_no_real_client_and_overwrites_no_real_file(first, second, name, path, tmp_path):
    real_directory, test_directory = tmp_path / "real", tmp_path / "test"
    run_command(first, "client", "rotate", name, "a", "--output-directory", real_directory)
    content, rotation = (real_directory / "a.toml").read_bytes(), ("client", "rotate", name, "a")
    transfer.restore_federation(second.admin, path)
    run_command(second, *rotation, "--output-directory", real_directory, exit_code=1)
    resume_federation(second, name, "--rehearsal")
    run_command(second, *rotation, "--output-directory", real_directory, exit_code=1)
    assert (real_directory / "a.toml").read_bytes() == content

    (later,) = first.admin.enroll_clients(name, ["later"])
    for each in load_credentials(real_directory / "a.toml"), later:
        caller = RawClient(second, each.token, f"/v1/federations/{name}/clients/{each.client_id}")
        caller.send("GET", "/model").assert_error(503, "upload_refused", "rehearsal")
        endpoints, state_directory = [*second.endpoints, *first.endpoints], tmp_path / each.client_id
        with Client(replace(each, endpoints=endpoints), state_directory) as client:
            receipt = client.upload(WORKLOAD.create_parameters("same-group", 100))
        assert first.admin.get_client_status(name, each.client_id).highest_sequence == receipt.sequence
    for _ in range(2):
        run_command(second, *rotation, "--output-directory", test_directory)
    with Client.from_credentials(test_directory / "a.toml", state_directory=tmp_path / "state") as client:
        assert sync_client(client, 1).lineage


@pytest.mark.parametrize("state", [[2**62, 1, None, 0], [1, 1, None, 2**62], [1, 1, None, 0, "east", 2**62]])
def test_logged_change_leaves_room_for_later_times(state, first, name, path):
    suspend_federation(first, name)
    response = open_admin(first, name).send(
        "POST", "/logged-changes", json.dumps({"states": {"a": state}}).encode()
    )
    response.assert_error(400, "invalid_request", str(2**62))
    assert first.admin.find_client(name, "a").token_hash


def test_replica_of_an_archive_in_s3_is_incomplete(name, tmp_path):
    """Like replication, a copy of the server's directory keeps each object's Last-Modified."""
    (tmp_path / "original").mkdir()
    with run_minio(tmp_path / "original") as url, LocalCluster(1, archive=url) as owner:
        create_history(owner, name)
        transfer.back_up_federation(owner.admin, name, tmp_path / "backup")
        wait_until(
            lambda: list((tmp_path / "original").rglob("progress/xl.meta")), "the owner writes its progress"
        )
        owner.kill_node(0)
    shutil.copytree(tmp_path / "original", tmp_path / "replica")
    with run_minio(tmp_path / "replica") as url, LocalCluster(1, archive=url) as standby:
        transfer.restore_federation(standby.admin, tmp_path / "backup")
        assert "may be an outdated copy" in resume_federation(standby, name, exit_code=1)
        resume_federation(standby, name, "--trust-credentials")


def test_refused_resumption_changes_nothing(first, name, path):
    first.admin.erase_client(name, "a", confirm="a")
    first.admin.update_settings(name, {"neighbor_count": 9})
    transfer.restore_federation(first.admin, path, replaces=True)
    expected = get_client_states(first, name), first.admin.get_federation(name).settings
    assert "--keep-training" in run_command(
        first, "federation", "resume", name, "--confirm", name, exit_code=1
    )
    assert (get_client_states(first, name), first.admin.get_federation(name).settings) == expected
    first.admin.update_settings(name, {"neighbor_count": 9})  # As an interrupted resumption does.
    transfer.restore_federation(first.admin, path, replaces=True)


def test_setting_that_is_set_to_its_value_in_the_backup_outranks_the_later_one(first, name, path):
    first.admin.update_settings(name, {"share": 2.0})
    transfer.restore_federation(first.admin, path, replaces=True)
    run_command(first, "federation", "configure", name, "--share=1")
    with pytest.raises(ConflictError, match="only this copy has the change of share"):
        transfer.restore_federation(first.admin, path, replaces=True)
    resume_federation(first, name)
    assert first.admin.get_federation(name).settings.share == 1


def test_kept_weighting_rule_does_not_get_the_parameters_of_a_later_one(first, name, path):
    first.admin.update_settings(name, {"rule_parameters": {"isolation": 0}})
    transfer.restore_federation(first.admin, path, replaces=True)
    expected = first.admin.update_settings(name, {"weighting_rule": "fedamp"}).settings
    resume_federation(first, name)
    assert first.admin.get_federation(name).settings == expected


def test_replacement_does_not_drop_a_rollback_of_the_suspended_copy(first, name, path):
    transfer.restore_federation(first.admin, path, replaces=True)
    first.admin.rollback_federation(
        name, confirm=name, to_round=first.admin.get_restore_report(name).round_id
    )
    with pytest.raises(ConflictError, match="only this copy has the rollback"):
        transfer.restore_federation(first.admin, path, replaces=True)
    resume_federation(first, name)
    transfer.restore_federation(first.admin, path, replaces=True)


@pytest.mark.parametrize("command", ["rotate", "revoke", "erase"])
def test_client_that_the_backup_lacks_can_be_changed_before_the_resumption(first, name, path, command):
    first.admin.enroll_clients(name, ["late"], partition="north")
    old_hash = first.admin.find_client(name, "late").token_hash
    transfer.restore_federation(first.admin, path, replaces=True)
    options = {"rotate": ["--output-directory", path.parent / "new"], "erase": ["--confirm", "late"]}
    run_command(first, "client", command, name, "late", *options.get(command, []))
    resume_federation(first, name)
    client = first.admin.find_client(name, "late")
    assert client.token_hash != old_hash and bool(client.token_hash) == (command == "rotate")
    assert (client.partition, bool(client.erased_time_ms)) == ("north", command == "erase")


def test_missing_extension_is_repeated_only_with_its_values(first, second, name, path):
    first.admin.enroll_clients(name, ["late"], partition="north")
    original, other = (
        WORKLOAD.initial_parameters | {"added": np.full(2, each, np.float32)} for each in (1, 2)
    )
    first.admin.extend_federation(name, original)
    suspend_federation(first, name)
    transfer.restore_federation(second.admin, path)
    with pytest.raises(ConflictError, match="other initial values"):
        second.admin.extend_federation(name, other)
    second.admin.extend_federation(name, original)
    resume_federation(second, name)


def test_later_client_gets_no_partition_before_the_missing_extension(first, second, name, path):
    first.admin.extend_federation(name, WORKLOAD.initial_parameters | {"added": np.zeros(2, np.float32)})
    first.admin.enroll_clients(name, ["late"])
    transfer.restore_federation(second.admin, path)
    with pytest.raises(ConflictError, match="extensions"):
        second.admin.set_partition(name, ["late"], "north")
    assert not second.admin.find_client(name, "late")


def test_backup_of_a_rehearsal_stays_a_rehearsal(second, name, path):
    transfer.restore_federation(second.admin, path)
    resume_federation(second, name, "--rehearsal")
    transfer.back_up_federation(second.admin, name, path := path.with_name("rehearsal"))
    delete_federation(second, name)
    transfer.restore_federation(second.admin, path)
    assert "REHEARSAL" in resume_federation(second, name, "--trust-credentials")
    assert len(list(Path(second.archive).glob(f"federations/{name}/*"))) == 1


def test_rehearsal_accepts_its_own_token_although_its_floor_is_ahead_of_the_clock(second, name, path):
    transfer.restore_federation(second.admin, path)
    status = second.admin.get_phase(name)
    floor = status.counter_floor + 3_600_000
    second.admin.take_over_federation(
        name, TakeOverRequest(status.generation, is_rehearsal=True, min_counter_floor=floor)
    )
    token = second.admin.rotate_client(name, "a").token
    assert RawClient(second, token, f"/v1/federations/{name}/clients/a").send("GET").status == 200


def test_repeated_catalog_does_not_discard_the_later_ones(first, name, path):
    fingerprints = "a" * 80, "b" * 80
    for count in 1, 2:
        first.admin.update_settings(name, {"catalog_fingerprints": fingerprints[:count]})
    transfer.restore_federation(first.admin, path, replaces=True)
    first.admin.update_settings(name, {"catalog_fingerprints": fingerprints[:1]})
    resume_federation(first, name)
    assert tuple(first.admin.get_federation(name).settings.catalog_fingerprints) == fingerprints


def test_no_statement_is_needed_where_no_other_cluster_can_serve(first, second, name, path):
    for cluster in first, second:
        if cluster is second:
            transfer.restore_federation(second.admin, path)
        suspend_federation(first, name)
        cluster.admin.resume_federation(name, confirm=name)
    delete_federation(first, name)
    move_until(second, first, None, b"import/rows", name)
    location = Location(first.admin.get_cluster_id(), first.endpoints, None)
    for phase, options in ("paused", {}), ("moved", {"location": location, "is_pending": True}):
        second.admin.change_phase(name, second.admin.get_phase(name).create_change(phase, **options))
    second.admin.wait_for_archive(name, invalidates_tokens=True)
    plan = first.admin.get_take_over_plan(name, checks_owner=False)
    assert (plan.head.phase, plan.other_owner) == ("moved", "")
    suspend_federation(first, name)
    first.admin.resume_federation(name, confirm=name)


@pytest.mark.parametrize("first_option", ["--keep-training", "--discard-training"])
def test_second_resumption_reports_discarded_training_only_if_it_was(first_option, first, name, path):
    transfer.restore_federation(first.admin, path, replaces=True)
    run_command(first, "federation", "resume", name, "--confirm", name, first_option)
    arguments = "federation", "resume", name, "--confirm", name, "--discard-training"
    output = run_command(first, *arguments, exit_code=first_option == "--keep-training")
    assert ("federation rollback" in output) == (first_option == "--keep-training")


def test_first_model_is_not_copied_before_the_resumption(first, name, path, tmp_path):
    first.admin.set_partition(name, ["a"], "canary")
    transfer.restore_federation(first.admin, path, replaces=True)
    enrollment = (
        "client",
        "enroll",
        name,
        "new",
        "--like",
        "a",
        "--output-directory",
        tmp_path / "credentials",
    )
    assert "after 'resume'" in run_command(first, *enrollment, exit_code=1)
    first.admin.enroll_clients(name, ["other"])
    with pytest.raises(ConflictError, match="after 'resume'"):
        first.admin.set_first_model(name, "other", like="a")
    resume_federation(first, name, "--keep-training")
    run_command(first, *enrollment)
    assert first.admin.find_client(name, "new").partition == "canary"


def test_resumption_names_the_failed_revocation_that_a_test_copy_has_kept(first, second, name, path):
    transfer.restore_federation(second.admin, path)
    assert "Only this suspended copy" in run_command(second, "client", "revoke", name, "a", exit_code=1)
    suspend_federation(first, name)
    output = run_command(second, "federation", "resume", name, input_text="no\n", exit_code=1)
    assert "which also stays: a." in output


@pytest.mark.parametrize("copy", ["restored", "former owner"])
def test_enrollment_before_an_earlier_resumption_blocks_no_replacement(copy, first, second, name, path):
    transfer.restore_federation(first.admin, path, replaces=True)
    first.admin.enroll_clients(name, ["new"])
    resume_federation(first, name, "--keep-training")
    transfer.back_up_federation(first.admin, name, path)
    suspend_federation(first, name)
    transfer.restore_federation(second.admin, path)
    if copy == "former owner":
        resume_federation(second, name)
        suspend_federation(second, name)
        wait_until(lambda: first.admin.get_phase(name).archive_state == "unowned", "the chain is lost")
    cluster = second if copy == "restored" else first
    transfer.restore_federation(cluster.admin, path, replaces=True)
    assert cluster.admin.find_client(name, "new").token_hash


def test_token_that_is_enrolled_during_a_suspension_has_its_lifetime(first, name, path):
    first.admin.update_settings(name, {"token_lifetime_s": DAY_S})
    suspend_federation(first, name)
    (credentials,) = first.admin.enroll_clients(name, ["new"])
    resume_federation(first, name)
    client = RawClient(first, credentials.token, f"/v1/federations/{name}/clients/new")
    assert client.send("GET", "/model").status == 200


def test_repeated_restore_into_an_empty_cluster_needs_no_training_statement(first, second, name, path):
    suspend_federation(first, name)
    for _ in range(2):
        transfer.restore_federation(second.admin, path, replaces=True)
    second.admin.resume_federation(name, confirm=name)
