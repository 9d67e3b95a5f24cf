"""What a restore cannot know."""

from contextlib import suppress

import pytest

from fedkin.client import transfer
from fedkin.client.admin.change_log import LogContent
from fedkin.client.transfer.backup_check import check_backup
from fedkin.protocol.errors import ConflictError
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_parameters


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
