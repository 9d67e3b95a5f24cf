"""A cluster with an archive takes a federation back from one without."""

import shutil

import pytest

from fedkin.client import transfer
from fedkin.testing import LocalCluster
from tests.archive.clusters import create_federation, get_read_status, restore_backup
from tests.transfer.commands import resume_federation, run_command


@pytest.mark.parametrize(("was_test", "is_deleted"), [(False, False), (True, False), (False, True)])
def test_failback_names_the_saved_changes_of_a_cluster_without_an_archive(tmp_path, was_test, is_deleted):
    commands = [
        ("client", "revoke", "chain", "a"),
        ("client", "rotate", "chain", "b", "--output-directory", tmp_path / "credentials"),
        ("client", "erase", "chain", "c", "--confirm", "c"),
    ]
    with LocalCluster(1) as first:
        clients = create_federation(first, "abcde")
        transfer.back_up_federation(first.admin, "chain", tmp_path / "backup")
        first.admin.revoke_client("chain", "e")
        first.admin.suspend_federation("chain")
        with restore_backup(tmp_path / "backup", None) as second:
            resume_federation(second, "chain", "--trust-credentials")
            admin_path = shutil.copy(second.admin_path, first.admin_path.with_name("second.toml"))
            for command in commands + [("federation", "delete", "chain", "--confirm", "chain")] * is_deleted:
                run_command(None, *command, "--admin-file", admin_path)
        assert "erased a b c: repeat" in resume_federation(first, "chain", exit_code=1)
        for command in commands * (not was_test):
            run_command(first, *command)
        resume_federation(first, "chain", *["--trust-credentials"] * was_test)
        assert [get_read_status(first, each) for each in clients] == [
            *[200 if was_test else 401] * 3,
            200,
            401,
        ]
        first.admin.wait_for_changes("chain")
        first.admin.suspend_federation("chain")
        resume_federation(first, "chain")
