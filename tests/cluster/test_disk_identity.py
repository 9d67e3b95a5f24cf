"""Data directories that are started with the node.toml of another cluster, node or machine."""

import contextlib
import itertools
import random
import resource
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from fedkin.cluster.config import load_config
from fedkin.cluster.membership.disk_identity import IDENTITY_FILE_NAME, verify_disk_identity
from fedkin.cluster.membership.log_directories import erase_data_directory, prepare_data_directory
from fedkin.cluster.provision import ClusterDirectory, create_member
from fedkin.protocol.errors import ConfigurationError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.cluster.test_cluster_commands import run_command
from tests.cluster.test_resize_takeover import Takeover
from tests.server.test_grid import TIMEOUT_S


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def save_node(process, source, directory):
    """Return the identity and the directory of a copy of a running node."""
    process.pause()
    shutil.copytree(source, directory, ignore=shutil.ignore_patterns("*.sock", "node.log"))
    process.send_signal(signal.SIGCONT)
    config = load_config(directory / "node.toml")
    return (config.cluster_id, config.node_index, config.member.first_generation), directory


def save_nodes_during_replacement(directory):
    saved, numbers = [], itertools.count()

    def save_nodes(cluster, indexes):
        for index in indexes:
            source = cluster.directory / f"node-{index}"
            saved.append(save_node(cluster._get_process(index), source, directory / f"{next(numbers)}"))

    with LocalCluster(1, directory=directory / "other") as other:
        save_nodes(other, [0])
    with contextlib.ExitStack() as resources:
        takeover = Takeover(resources, directory / "cluster", "joining")
        source = takeover.directory / "replacement-0-1"
        save_nodes(takeover.cluster, [0, 1])
        saved.append(save_node(takeover.process, source, directory / "standby"))
        takeover.hold.close()
        takeover.wait_until_finished()
        run_command("resize", "--directory", takeover.directory, *takeover.addresses)
        wait_until(lambda: not list(takeover.directory.glob("node-[12]/data/etcd")), "the old log", TIMEOUT_S)
        save_nodes(takeover.cluster, [1, 2])
        saved.append(save_node(takeover.process, source, directory / "replacement"))
        saved.append(save_node(takeover.process, source, directory / "replacement-of-0.5.0"))
        (directory / "replacement-of-0.5.0/data" / IDENTITY_FILE_NAME).unlink()
    return saved


def test_each_saved_disk_is_refused_unchanged_with_each_file_of_another_node(tmp_path):
    saved, refused_pairs = save_nodes_during_replacement(tmp_path), []
    for (disk_identity, disk), (file_identity, files) in itertools.product(saved, saved):
        config = msgspec.structs.replace(load_config(files / "node.toml"), data_directory=str(disk / "data"))
        if disk_identity[:2] == file_identity[:2] and disk_identity <= file_identity:
            verify_disk_identity(config)
        else:
            with pytest.raises(ConfigurationError, match="belongs to another node"):
                verify_disk_identity(config)
            refused_pairs.append((disk_identity[:2] == file_identity[:2], config))

    def start_node(number, config):
        data_path = shutil.copytree(config.data_path, tmp_path / f"data-{number}")
        path, expected_files = tmp_path / f"node-{number}.toml", read_files(data_path)
        path.write_bytes(msgspec.toml.encode(msgspec.structs.replace(config, data_directory=str(data_path))))
        command = [sys.executable, "-m", "fedkin", "serve", "--config", path]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert result.returncode == 1 and "belongs to another node" in result.stderr
        assert read_files(data_path) == expected_files

    random.Random(0).shuffle(refused_pairs)
    refused_pairs.sort(key=lambda pair: not pair[0])  # Those that differ only in the machine come first.
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(start_node, itertools.count(), [config for _, config in refused_pairs[:8]]))


@pytest.fixture
def config(tmp_path):
    (files := ClusterDirectory(tmp_path)).create([create_member("127.0.0.1", 7400)], tls=False)
    (config,) = files.load_configs()
    for name in ("segments/1", "etcd/log.sqlite", "ledger-history/1", "ledger.sqlite", "ledger.sqlite-wal"):
        (config.data_path / name).parent.mkdir(parents=True, exist_ok=True)
        (config.data_path / name).write_bytes(b"data")
    return config


def test_erasure_keeps_the_operators_files(config):
    names = {"etcd-backup.tar", "ledger-notes.txt", "snapshots-of-2026", "members.csv"}
    for name in names:
        (config.data_path / name).touch()
    erase_data_directory(config)
    assert {path.name for path in config.data_path.iterdir()} == {*names, "removed.1"}


def test_erasure_deletes_the_data_before_it_needs_space(config):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        with pytest.raises(OSError, match="too large"):
            erase_data_directory(config)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert not any(read_files(config.data_path).values())
    with pytest.raises(ConfigurationError, match="a resize has removed node 0"):
        prepare_data_directory(config)


def test_copy_that_is_restored_into_an_erased_directory_is_not_erased(config):
    (config.data_path / "removed.1").write_bytes(b"0")
    expected_files = read_files(config.data_path)
    with pytest.raises(ConfigurationError, match="delete the marker"):
        prepare_data_directory(config)
    assert read_files(config.data_path) == expected_files
