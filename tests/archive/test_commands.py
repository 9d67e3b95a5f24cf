"""The commands and arguments that configure the archive."""

import shutil
import signal
import subprocess
import sys

import pytest

from fedkin.cluster.provision import ClusterDirectory
from fedkin.testing import LocalCluster
from tests.archive.clusters import create_federation, get_read_status, wait_until_archived
from tests.cluster.test_cluster_commands import run_command
from tests.object_store.s3_servers import run_rclone


def get_archive_url(directory):
    return ClusterDirectory(directory).load_configs()[0].archive


def test_init_stores_an_absolute_path_which_a_replacement_inherits(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    run_command("init", "127.0.0.1", "--directory", "old", "--archive", "archive")
    run_command("init", "127.0.0.1", "--directory", "new", "--replaces", "old")
    assert get_archive_url(tmp_path / "new") == str(tmp_path / "archive")
    assert (tmp_path / "archive").is_dir()


def test_mount_of_other_machines_is_not_created_on_the_workstation(tmp_path):
    assert "no archive" in run_command("init", "node.example", "--directory", tmp_path, "--no-archive")
    assert "unchecked" in run_command("archive", "set", tmp_path / "mount", "--directory", tmp_path)
    assert get_archive_url(tmp_path) == str(tmp_path / "mount")
    assert not (tmp_path / "mount").exists()


@pytest.mark.parametrize("url", ["", "ftp://host/path", "s3://"])
def test_init_with_an_invalid_url_writes_nothing(url, tmp_path):
    run_command("init", "127.0.0.1", "--directory", tmp_path, "--archive", url, exit_code=1)
    assert not list(tmp_path.iterdir())


def test_init_refuses_a_store_that_ignores_conditional_writes(tmp_path):
    with run_rclone(tmp_path) as url:
        output = run_command(
            "init", "127.0.0.1", "--directory", tmp_path / "new", "--archive", url, exit_code=1
        )
    assert "ignores conditional writes" in output
    assert not (tmp_path / "new").exists()


def test_local_cluster_keeps_its_choice(tmp_path):
    for options, expected_url in [({"archive": None}, None), ({"archive": tmp_path}, str(tmp_path))]:
        for arguments in (options, {}):
            cluster = LocalCluster(1, directory=tmp_path / "cluster", **arguments)
            cluster.close()
            assert cluster.archive == expected_url


def test_up_without_its_archive_says_so_and_serves_after_the_override(tmp_path):
    with LocalCluster(1, directory=tmp_path) as cluster:
        client, _ = create_federation(cluster)
    shutil.rmtree(tmp_path / "archive")
    command = [sys.executable, "-m", "fedkin", "cluster", "up", "--directory", tmp_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert "wait for the archive" in process.stderr.readline()
            run_command("archive", "skip-check", "--admin-file", cluster.admin_path)
            assert any(line.startswith("Ready") for line in process.stdout)
            assert get_read_status(cluster, client) == 200
            (tmp_path / "archive").mkdir()
            run_command("archive", "reset", "--admin-file", cluster.admin_path)
            wait_until_archived(cluster)
        finally:
            process.send_signal(signal.SIGTERM)
            process.communicate()
