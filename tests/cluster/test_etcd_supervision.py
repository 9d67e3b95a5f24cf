"""etcd releases that must not meet, and exits that must or must not cost a member its data.

A wrapper script reports another version and runs the real etcd, so that one installed release is enough.
"""

import json
import os
import shutil
import signal
import socket
import zlib
from contextlib import closing

import msgspec
import pytest

from fedkin import ConfigurationError
from fedkin.cluster.etcd.process import get_member_directory
from fedkin.cluster.etcd.version import EtcdVersion, check_version, find_etcd
from fedkin.testing.local_cluster import NodeStartError
from fedkin.testing.node_process import wait_until
from tests.cluster.log_cluster import LogCluster


@pytest.fixture
def install_etcd(tmp_path, monkeypatch):
    """Return a function that chooses the etcd of the nodes that start from then on."""
    real_path = shutil.which(os.environ.get("FEDKIN_ETCD", "etcd"))

    def install_wrapper(version="3.4", preamble="", patch=30):
        path = tmp_path / f"etcd-{len(list(tmp_path.glob('etcd-*')))}"
        path.write_text(
            f'#!/bin/sh\n[ "$1" = --version ] && echo "etcd Version: {version}.{patch}" && exit\n'
            # The name of this flag depends on the release, and loopback does not need it.
            'for flag; do shift; case $flag in *client-san*) ;; *) set -- "$@" "$flag";; esac; done\n'
            f'{preamble}\nexec {real_path} "$@"\n'
        )
        path.chmod(0o700)
        monkeypatch.setenv("FEDKIN_ETCD", str(path))

    return install_wrapper


def read_member_files(cluster, index):
    directory = cluster.get_data_directory(index) / "etcd" / "member"
    return {path: path.stat().st_mtime_ns for path in directory.rglob("*")}


def assert_refused(cluster, index, message):
    expected_files = read_member_files(cluster, index)
    with pytest.raises(NodeStartError, match=f"(?s)exited.*{message}"):
        cluster.start_node(index)
    assert read_member_files(cluster, index) == expected_files


def test_releases_are_upgraded_one_at_a_time_and_never_downgraded(install_etcd):
    install_etcd("3.4")
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        member_ids = [cluster.get_member_id(index) for index in range(3)]
        cluster.stop_node(0)
        install_etcd("3.6")
        assert_refused(cluster, 0, "install etcd 3.4 or 3.5")
        # While another member has the old release, a node can return to it.
        for index, version in [(0, "3.5"), (0, "3.4"), (0, "3.5"), (1, "3.5"), (2, "3.5")]:
            cluster.kill_node(index)
            install_etcd(version)
            cluster.start_node(index)
            cluster.commit_entries(index, 1)
        cluster.stop_node(0)
        install_etcd("3.4")
        assert_refused(cluster, 0, "cannot be downgraded: install etcd 3.5")
        install_etcd("3.6")
        cluster.start_node(0)
        assert [cluster.get_member_id(index) for index in range(3)] == member_ids

        cluster.wipe_node(1)
        install_etcd("3.4")
        assert_refused(cluster, 1, "cannot be downgraded: install etcd 3.5")
        install_etcd("3.5")
        cluster.start_node(1)
        cluster.assert_consistent()


def test_release_3_6_needs_every_member_to_have_run_3_5_26(install_etcd):
    install_etcd("3.5", patch=25)
    with LogCluster() as cluster:
        for index in range(3):
            cluster.stop_node(0)
            install_etcd("3.6")
            assert_refused(cluster, 0, rf"to have run etcd 3\.5\.26.*node {index}: 3\.5\.25")
            install_etcd("3.5", patch=26)
            cluster.start_node(0)
            cluster.kill_node(index)
            cluster.start_node(index)
        cluster.stop_node(0)
        install_etcd("3.6")
        cluster.start_node(0)
        cluster.commit_entries(0)


@pytest.mark.parametrize(("version", "started"), [((3, 6, 5), [3, 5]), ((3, 6, 0), [3, 5, 25])])
def test_upgrade_from_an_unknown_or_early_patch_release_is_refused(version, started):
    """State files of 0.2.0 record no patch release."""
    with pytest.raises(ConfigurationError, match="needs every member to have run"):
        check_version(EtcdVersion(*version), {0: msgspec.convert(started, EtcdVersion)}, is_complete=True)


def test_new_cluster_starts_without_the_node_whose_release_is_too_new(install_etcd):
    with closing(LogCluster()) as cluster:
        for index, version in enumerate(["3.6", "3.4", "3.4"]):
            install_etcd(version)
            cluster.start_node(index, wait=False)
        with pytest.raises(NodeStartError, match=r"install etcd 3\.4 or 3\.5"):
            cluster.wait_until_ready([0])
        cluster.wait_until_ready([1, 2])
        cluster.commit_entries(1)


def test_new_cluster_with_3_6_starts_beside_a_founder_that_has_the_prerequisite(install_etcd):
    """Node 0 has not voted when node 2 starts, since the etcd of node 1 does not run."""
    with closing(LogCluster()) as cluster:
        for index, preamble in enumerate(["", "exec sleep 600"]):
            install_etcd("3.5", preamble=preamble)
            cluster.start_node(index, wait=False)
        wait_until(lambda: get_member_directory(cluster.configs[0]).exists(), "etcd runs on node 0", 120)
        install_etcd("3.6")
        cluster.start_node(2, wait=False)
        cluster.wait_until_ready([2, 0])
        cluster.commit_entries(0)


def test_data_of_an_unrecorded_newer_release_is_kept(install_etcd):
    """State files of 0.1.0 name no version, so the older etcd may start. It must not pass for corruption."""
    install_etcd("3.5")
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        member_id = cluster.get_member_id(0)
        for index in range(3):
            cluster.kill_node(index)
            path = cluster.get_data_directory(index) / "etcd" / "membership"
            state = json.loads(path.read_bytes().partition(b" ")[2])
            state.pop("etcd_versions", None)
            body = json.dumps(state).encode()
            path.write_bytes(b"%08x %s" % (zlib.crc32(body), body))
        install_etcd("3.4", preamble="[ -d member ] && exit 1")
        cluster.start_node(0, wait=False)
        install_etcd("3.5")
        cluster.start_node(1, wait=False)
        cluster.wait_for_log_event(0, "etcd_exited")
        cluster.start_node(2, wait=False)
        with pytest.raises(NodeStartError, match=r"install etcd 3\.5"):
            cluster.wait_until_ready([0])
        cluster.start_node(0)
        assert cluster.get_member_id(0) == member_id
        cluster.assert_consistent()


def test_release_before_the_minimum_is_refused(install_etcd):
    install_etcd("3.3")
    with pytest.raises(ConfigurationError, match=r"needs etcd 3\.4 or later, but .* is etcd 3\.3"):
        LogCluster().close()


def test_exit_causes_are_told_apart_without_etcds_messages(install_etcd, tmp_path):
    marker_path = tmp_path / "is-broken"
    install_etcd(preamble=f"exec >/dev/null 2>&1; [ -e {marker_path} ] && exit 1")
    with LogCluster() as cluster:
        cluster.commit_entries(0)
        member_id, member = cluster.get_member_id(1), cluster.configs[1].member
        cluster.kill_node(1)
        with socket.create_server((member.host, member.etcd_peer_port)):
            cluster.start_node(1, wait=False)
            cluster.wait_for_log_event(1, "etcd_exited", 4)
            marker_path.touch()
        cluster.wait_for_log_event(1, "etcd_exited", 8)
        marker_path.unlink()
        cluster.wait_until_ready([1])
        assert cluster.get_member_id(1) == member_id
        log = cluster.get_log_path(1).read_text()
        assert "Address already in use" in log and "fails on an empty data directory too" in log

        program_path, moved_path = tmp_path / "etcd-0", tmp_path / "uninstalled"
        program_path.rename(moved_path)
        os.kill(cluster.get_etcd_pid(1), signal.SIGKILL)
        cluster.wait_for_log_event(1, "is not an executable")
        moved_path.rename(program_path)
        cluster.assert_consistent()


def test_member_that_lost_acknowledged_entries_is_replaced():
    """Only etcd's data is rolled back, so the disk check passes. TLS makes the probe use the certificates."""
    with LogCluster(tls=True) as cluster:
        cluster.commit_entries(0)
        index = (cluster.get_leader_index() + 1) % 3
        member_id = cluster.get_member_id(index)
        cluster.kill_node(index)
        old_disk = cluster.copy_disk(index)
        cluster.start_node(index)
        cluster.commit_entries(index, 20)
        cluster.kill_node(index)
        directory = cluster.get_data_directory(index) / "etcd"
        shutil.rmtree(directory / "member")
        shutil.copytree(old_disk / "etcd" / "member", directory / "member")
        cluster.start_node(index)
        cluster.assert_consistent()
        assert cluster.get_member_id(index) != member_id
        assert not (directory / "probe").exists()


def test_release_that_loses_writes_in_a_crash_is_refused(install_etcd):
    install_etcd("3.5", patch=2)
    with pytest.raises(ConfigurationError, match="can lose committed writes"):
        LogCluster()


def test_frozen_etcd_is_restarted_but_not_an_idle_wrapper(install_etcd):
    with LogCluster() as cluster:
        install_etcd(
            "{}.{}".format(*find_etcd().version), f'setpriv --pdeathsig KILL {find_etcd().path} "$@"; exit'
        )
        cluster.kill_node(2)
        cluster.start_node(2)
        cluster.commit_entries(0)
        member_id, etcd_pids = cluster.get_member_id(1), list(map(cluster.get_etcd_pid, range(3)))
        os.kill(etcd_pids[1], signal.SIGSTOP)
        cluster.wait_for_log_event(1, "etcd_member_voting", 2)
        assert cluster.get_member_id(1) == member_id
        assert [cluster.get_etcd_pid(index) == etcd_pids[index] for index in range(3)] == [True, False, True]
        cluster.assert_consistent()


@pytest.mark.parametrize("version", ["3.8", "4.0"])
def test_untested_series_is_refused(install_etcd, version):
    install_etcd(version)
    with pytest.raises(ConfigurationError, match=rf"is etcd {version}\.30, which is untested.* is 3\.6"):
        find_etcd()


def test_series_3_7_runs_only_in_a_cluster_that_has_its_data():
    version = EtcdVersion(3, 7, 5)
    for started_versions in ({}, {0: EtcdVersion(3, 6, 10)}, {0: EtcdVersion(3, 6, 18)}):
        with pytest.raises(ConfigurationError, match=r"etcd 3\.7\.5 is untested"):
            check_version(version, started_versions, is_complete=True)
    check_version(version, {0: version, 1: EtcdVersion(3, 6, 18)}, is_complete=True)


def test_new_log_is_not_founded_beside_a_release_that_lacks_the_prerequisite():
    version = EtcdVersion(3, 6, 18)
    with pytest.raises(ConfigurationError, match=r"to have run etcd 3\.5\.26"):
        check_version(version, {}, is_complete=False, waiting_versions=[EtcdVersion(3, 5, 16)])
    check_version(version, {}, is_complete=False, waiting_versions=[EtcdVersion(3, 5, 30)])
