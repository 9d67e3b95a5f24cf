"""Power cuts and read errors in the files from which a starting node decides whether its member may vote."""

import errno
import fcntl
import math
import os
import shutil
import struct
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from fedkin.cluster.membership import disk_marker
from fedkin.cluster.membership.disk_marker import get_copy_time_s, read_copy_id, write_marker
from fedkin.testing.node_process import wait_until
from tests.cluster.log_cluster import LogCluster
from tests.cluster.test_timelines import start_nodes


@pytest.mark.parametrize(("file_system_type", "is_copy"), [(0x9123683E, False), (0xEF53, True)])
def test_other_birth_time_shows_a_copy_except_on_btrfs(file_system_type, is_copy, monkeypatch, tmp_path):
    """btrfs may lose a birth time in a power cut, and ext4 may give a copy the original's inode number."""
    monkeypatch.setattr(disk_marker, "_get_file_system_type", lambda path: file_system_type, raising=False)
    (original := tmp_path / "original").mkdir()
    write_marker(original)
    assert read_copy_id(shutil.copytree(original, tmp_path / "copy"))
    path = original / "disk-marker.1"
    path.write_text(f"{path.stat().st_ino} 1.000000000\n")
    assert bool(read_copy_id(original)) == is_copy


def test_file_system_type_is_that_of_stat(tmp_path):
    expected = subprocess.check_output(["stat", "--file-system", "--format=%t", tmp_path])
    assert disk_marker._get_file_system_type(tmp_path) == int(expected, 16)


def start_with_read_errors(cluster, index, name, monkeypatch, wait):
    # With -D the node stays the child process, so that signals reach it.
    command = ["strace", "-D", "-qq", "-o", os.devnull, "-e", "trace=read", "-e", "inject=read:error=EIO"]
    command.append(f"-P{cluster.get_data_directory(index) / name}")
    with monkeypatch.context() as patch:
        patch.setattr(cluster, "_node_command", [*command, *cluster._node_command])
        cluster.start_node(index, wait=wait)


@pytest.mark.parametrize("name", ["disk-marker.1", "etcd/membership"])
def test_node_with_an_unreadable_file_rejoins_with_a_new_member(name, monkeypatch):
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        member_id = cluster.get_member_id(1)
        cluster.stop_node(1)
        start_with_read_errors(cluster, 1, name, monkeypatch, wait=True)
        assert cluster.get_member_id(1) != member_id
        cluster.stop_node(1)
        cluster.start_node(1)
        cluster.commit_entries(1)
        cluster.assert_consistent()


def test_node_keeps_an_unreadable_membership_state_while_the_others_have_no_quorum(monkeypatch):
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        for index in range(3):
            cluster.stop_node(index)
        cluster.wipe_node(0)
        path = cluster.get_data_directory(1) / "etcd/membership"
        content = path.read_bytes()
        for index in (0, 2):
            cluster.start_node(index, wait=False)
        start_with_read_errors(cluster, 1, "etcd/membership", monkeypatch, wait=False)
        wait_until(lambda: not cluster.is_node_running(1), "the node exits", 60)
        assert "Input/output error" in cluster.get_log_tail(1)
        assert path.read_bytes() == content
        cluster.kill_node(1)
        start_nodes(cluster, [1])
        cluster.wait_until_ready()
        cluster.assert_consistent()


@pytest.fixture
def without_birth_times(monkeypatch):
    """As on ext4 with 128-byte inodes, which also gives a new marker the inode number of an earlier one."""
    fields = SimpleNamespace(size=256, unpack=lambda data: (13, 0, 0))
    monkeypatch.setattr(disk_marker, "_STATX_FIELDS", fields)
    monkeypatch.setattr(disk_marker, "_get_file_system_type", lambda path: 0xEF53)
    # The real inode number stands for the generation, which not every file system of a test run has.
    monkeypatch.setattr(fcntl, "ioctl", lambda file, *_: struct.pack("@L", os.fstat(file.fileno()).st_ino))


def test_restore_in_place_is_recognized_without_birth_times(without_birth_times, tmp_path):
    write_marker(tmp_path)
    content = (path := tmp_path / "disk-marker.1").read_bytes()
    write_marker(tmp_path)
    assert not read_copy_id(tmp_path)
    path.write_bytes(content)
    assert (copy_id := read_copy_id(tmp_path))
    assert get_copy_time_s(copy_id) == math.inf


def test_earlier_marker_without_a_birth_time_shows_no_copy(without_birth_times, tmp_path):
    (tmp_path / "disk-marker.1").write_bytes(b"13 0.000000000\n")
    assert not read_copy_id(tmp_path)


@pytest.mark.parametrize("write_count", [1, 2, 3])
def test_restore_in_place_is_recognized_without_generations(
    without_birth_times, tmp_path, monkeypatch, write_count
):
    monkeypatch.setattr(fcntl, "ioctl", Mock(side_effect=OSError(errno.ENOTTY, "as on NFS")))
    (original := tmp_path / "original").mkdir()
    write_marker(original)
    shutil.copytree(original, tmp_path / "copy")
    for _ in range(write_count):
        time.sleep(0.02)  # Longer than a tick of the kernel's clock.
        write_marker(original)
        assert not read_copy_id(original)
    with monkeypatch.context() as patch, pytest.raises(OSError, match="crash"):
        patch.setattr(Path, "replace", Mock(side_effect=OSError("crash")))
        write_marker(original)
    assert not read_copy_id(original)
    shutil.copytree(tmp_path / "copy", original, dirs_exist_ok=True)
    assert get_copy_time_s(read_copy_id(original)) == math.inf


def test_marker_without_generations_stays_valid_for_and_after_the_previous_release(
    without_birth_times, tmp_path, monkeypatch
):
    """Release 0.5.0 writes and expects the inode number with the time 0."""
    monkeypatch.setattr(fcntl, "ioctl", Mock(side_effect=OSError(errno.ENOTTY, "as on NFS")))
    write_marker(tmp_path)
    path = tmp_path / "disk-marker.1"
    assert path.read_bytes() == b"13 0.000000000\n"
    path.unlink()
    path.write_bytes(b"13 0.000000000\n")
    assert not read_copy_id(tmp_path)
