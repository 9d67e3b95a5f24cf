"""`resume` refuses for an incomplete change log, and not for a model that cannot be rebuilt."""

import pytest

from fedkin.protocol.errors import ExpiredError
from fedkin.testing import LocalCluster
from tests.transfer.backups import create_history, sync_client
from tests.transfer.commands import resume_federation, run_command, suspend_federation
from tests.transfer.test_backup_files import overwrite_payload


def test_lost_upload_blocks_no_erasure_or_resume(name):
    with LocalCluster(1) as cluster:
        admin, clients = cluster.admin, create_history(cluster, name)
        overwrite_payload(cluster, admin.get_upload(name, "b", 2).popitem()[1].tobytes()[:1000])
        assert admin.erase_client(name, "a", confirm="a") == ["c"]
        suspend_federation(cluster, name)
        resume_federation(cluster, name)
        with pytest.raises(ExpiredError):
            clients["b"].get_model()
        assert {entry.client_id for entry in sync_client(clients["b"], 10).lineage} == {"b", "c"}


def test_change_during_a_suspension_does_not_update_an_outdated_log(first, name, tmp_path):
    admin, backup_path = first.admin, tmp_path / "backup"
    create_history(first, name)
    outdated_content = admin.change_log_path.read_bytes()
    run_command(first, "federation", "backup", name, backup_path)
    admin.revoke_client(name, "a")
    (complete_path := tmp_path / "complete.jsonl").write_bytes(admin.change_log_path.read_bytes())
    run_command(first, "federation", "restore", backup_path, "--replace")
    admin.change_log_path.write_bytes(outdated_content)
    admin.revoke_client(name, "b")
    assert "only an outdated copy" in resume_federation(first, name, exit_code=1)
    resume_federation(first, name, "--change-log", complete_path)
    assert [each.client_id for each in admin.list_clients(name) if each.token_hash] == ["c"]
