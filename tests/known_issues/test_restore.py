"""What a restore cannot know."""

import shutil
from contextlib import suppress

import pytest
from click.testing import CliRunner

from fedkin.cli import main
from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.client.admin.change_log import LogContent
from fedkin.client.transfer.backup_check import check_backup
from fedkin.protocol.errors import ConflictError
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.transfer.test_credentials import replace_files


@pytest.fixture
def cluster():
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        yield cluster


def send_checked_request(client, method, path, body=b""):
    """A failure of the set-up must not count as the expected one."""
    if (response := client.send(method, path, body)).status >= 300:
        raise RuntimeError(f"{method} {path} got the status {response.status}")
    return response


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing that survives has seen the request")
@pytest.mark.parametrize("path", ["/clients/a/credential", "?confirm=chain"])
def test_restore_keeps_a_revocation_that_no_change_log_has_seen(path, cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("socket.gethostname", lambda: "workstation")  # No node reaches its log.
    client = RawClient.enroll(cluster, "chain", "a")
    transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
    send_checked_request(RawClient(cluster, cluster.admin_token, "/v1/federations/chain"), "DELETE", path)
    cluster.kill_node(0)
    with LocalCluster(1) as replacement:
        transfer.restore_federation(replacement.admin, tmp_path / "backup")
        with suppress(ConflictError):
            replacement.admin.resume_federation("chain", confirm="chain")
        assert RawClient(replacement, client.token, client.prefix).send("GET", "/model").status != 200


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an old retry looks like the client's next upload"
)
def test_status_stays_above_the_lost_sequences_after_an_old_retry(cluster, tmp_path):
    client, body = RawClient.enroll(cluster, "chain", "a"), create_body(1.0, size=4)
    transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
    for sequence in (1, 2, 3):
        send_checked_request(client, "PUT", f"/uploads/{sequence}", body)
    transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
    cluster.admin.resume_federation("chain", confirm="chain")
    send_checked_request(client, "PUT", "/uploads/1", body)
    assert client.get_highest_sequence() >= 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy equals a new request")
def test_delayed_copy_of_a_plain_http_change_of_settings_is_refused(cluster):
    admin = RawClient(cluster, cluster.admin_token, "/v1/federations/chain")
    for retention_s in (60, 86_400):
        send_checked_request(admin, "PATCH", "/settings", b'{"upload_retention_s": %d}' % retention_s)
    admin.send("PATCH", "/settings", b'{"upload_retention_s": 60}')  # The first attempt, which a proxy held.
    assert cluster.admin.get_federation("chain").settings.upload_retention_s == 86_400


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a command may have followed the later backup")
def test_later_backup_replaces_a_lost_log_that_has_no_later_change(cluster, tmp_path):
    for file_name in ("old", "new"):
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / file_name)
    cluster.admin.change_log_path.unlink()
    with LocalCluster(1) as replacement:
        transfer.restore_federation(replacement.admin, tmp_path / "old")
        replacement.admin.changes.add_log(
            "chain", LogContent([check_backup(tmp_path / "new").create_log_entry()])
        )
        assert replacement.admin.find_missing_changes("chain").unknown_causes == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore and a rollback log the same entries")
def test_rehearsal_from_copies_with_the_real_admin_file_erases_no_real_client(cluster, tmp_path):
    send_checked_request(RawClient.enroll(cluster, "chain", "a"), "PUT", "/uploads/1", create_body(size=4))
    data_directory = cluster.get_data_directory(0)
    cluster.stop_node(0)
    shutil.copytree(data_directory.rename(tmp_path / "original"), data_directory)
    cluster.start_node(0)
    cluster.admin.resume_federation("chain", confirm="chain")
    cluster.admin.erase_client("chain", "a", confirm="a")
    cluster.stop_node(0)
    shutil.rmtree(data_directory)
    (tmp_path / "original").rename(data_directory)
    cluster.start_node(0)
    with suppress(ConflictError):
        cluster.admin.resume_federation("chain", confirm="chain")
    assert cluster.admin.find_client("chain", "a").erased_sequence == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the status checks only existing federations")
def test_status_reports_a_rollback_to_before_a_federation_existed(cluster, tmp_path):
    cluster.stop_node(0)
    shutil.copytree(cluster.get_data_directory(0), tmp_path / "snapshot")
    cluster.start_node(0)
    cluster.create_federation("later", create_parameters(size=4))
    cluster.admin.enroll_clients("later", ["a"])
    cluster.stop_node(0)
    replace_files(tmp_path / "snapshot", cluster.get_data_directory(0))
    cluster.start_node(0)
    arguments = ["cluster", "status", "--admin-file", str(cluster.admin_path)]
    assert "ROLLED BACK" in CliRunner().invoke(main, arguments, catch_exceptions=False).output


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the source keeps no entry of a moved copy")
def test_status_logs_a_move_whose_source_is_deleted(cluster, tmp_path):
    cluster.admin.enroll_clients("chain", ["a"])
    transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
    other_path = shutil.copy(cluster.admin_path, tmp_path / "other.toml")
    with AdminClient.from_file(other_path) as other_admin, LocalCluster(1) as destination:
        transfer.move_federation(other_admin, destination.admin, "chain", destination.endpoints, None)
        destination.admin.revoke_client("chain", "a")
        other_admin.delete_federation("chain", confirm="chain")
    arguments = ["cluster", "status", "--admin-file", str(cluster.admin_path)]
    CliRunner().invoke(main, arguments, catch_exceptions=False)
    with LocalCluster(1) as replacement:
        transfer.restore_federation(replacement.admin, tmp_path / "backup")
        with suppress(ConflictError):
            replacement.admin.resume_federation("chain", confirm="chain")
        assert replacement.admin.get_phase("chain").phase == "suspended"
