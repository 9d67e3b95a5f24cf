"""The etcd of a released loopback cluster uses TLS, under `cluster up` and under `serve`."""

import asyncio
import shutil
import signal

import pytest

from fedkin.cluster.etcd.derived_certificates import add_derived_certificates
from fedkin.cluster.etcd.process import connect_to_members
from fedkin.cluster.provision import ClusterDirectory
from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError
from tests.cluster.test_cluster_commands import run_cluster_up
from tests.compatibility.test_released_histories import check_cluster
from tests.compatibility.test_upgrade import start_nodes


async def check_members(configs):
    for config, connection in zip(configs, connect_to_members(configs[0]), strict=True):
        for port in config.member.etcd_client_port, config.member.etcd_peer_port:
            plaintext = EtcdConnection(config.member.host, port)
            with pytest.raises(EtcdError):
                await plaintext.probe(5)
            plaintext.close()
        await connection.get_committed_revision(60)
        members = (await connection.call("Cluster/MemberList", 60)).members
        connection.close()
        assert sorted(list(member.peer_urls) for member in members) == [
            [f"https://127.0.0.1:{each.etcd_peer_port}"] for each in config.members
        ]


@pytest.mark.parametrize(("release", "node_count"), [("0.2.0", 3)])
def test_up_finishes_an_interrupted_conversion_with_a_wiped_node(cluster, histories, monkeypatch):
    write_config = ClusterDirectory._write_config

    def write_config_and_interrupt(files, config):
        write_config(files, config)
        raise InterruptedError

    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(ClusterDirectory, "_write_config", write_config_and_interrupt)
        cluster.__enter__()
    files = ClusterDirectory(cluster.directory)
    assert [bool(config.etcd_tls) for config in files.load_configs()] == [True, False, False]
    cluster.wipe_node(2)

    with run_cluster_up(cluster.directory, signal.SIGTERM):
        asyncio.run(check_members(files.load_configs()))
        monkeypatch.setattr(cluster, "is_node_running", lambda index: True)
        check_cluster(cluster, histories, "g")
    assert not any("etcd_member_abandoned" in cluster.get_log_path(index).read_text() for index in range(3))


@pytest.mark.parametrize(("release", "node_count"), [("0.2.0", 3)])
def test_conversion_leaves_node_toml_to_the_old_release_and_is_repeated_on_old_copies(
    cluster, tmp_path_factory
):
    files, copies = ClusterDirectory(cluster.directory), tmp_path_factory.mktemp("copies")
    expected_text = files.get_config_path(0).read_text()
    for index in range(3):
        shutil.copytree(cluster.get_data_directory(index), copies / str(index))
    for _ in range(2):
        with run_cluster_up(cluster.directory, signal.SIGTERM):
            asyncio.run(check_members(files.load_configs()))
        assert files.get_config_path(0).read_text() == expected_text
        for index in range(3):
            shutil.rmtree(cluster.get_data_directory(index))
            shutil.copytree(copies / str(index), cluster.get_data_directory(index))


@pytest.mark.parametrize(("release", "node_count"), [("0.2.0", 3)])
@pytest.mark.parametrize("third_node", ["present", "late", "wiped"])
def test_etcd_of_an_upgraded_loopback_cluster_requires_a_certificate(
    third_node, cluster, histories, monkeypatch
):
    monkeypatch.delattr("os.memfd_create", raising=False)  # As in conda-forge's Python.
    if third_node == "wiped":
        cluster.wipe_node(2)
    start_nodes(cluster, range(2 if third_node == "late" else 3))
    if third_node == "late":
        cluster.admin.list_federations()
        cluster.start_node(2)
    cluster.wait_until_ready()
    asyncio.run(check_members(list(map(add_derived_certificates, cluster.configs))))
    check_cluster(cluster, histories, "g")
    assert not any("etcd_member_abandoned" in cluster.get_log_path(index).read_text() for index in range(3))
    for index in range(3):
        cluster.kill_node(index)
    with run_cluster_up(cluster.directory, signal.SIGTERM):
        asyncio.run(check_members(ClusterDirectory(cluster.directory).load_configs()))
