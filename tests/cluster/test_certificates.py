"""The lifetime of certificates, the warnings before its end, and renewal after it."""

import itertools
import os
import re
import shutil
import signal
import ssl
import sys
import urllib.request
from contextlib import closing
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pytest
from cryptography import x509

from fedkin.cluster.network.tls import ContextLoader, issue_certificate
from fedkin.cluster.provision import ClusterDirectory, create_member
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until

METRIC_NAME = "fedkin_certificate_expiry_timestamp_seconds"


def load_certificate(config):
    return x509.load_pem_x509_certificate(Path(config.tls.certificate_file).read_bytes())


def create_cluster(monkeypatch, node_count, validity):
    with monkeypatch.context() as patches:
        patches.setattr("fedkin.cluster.network.tls.NODE_VALIDITY", validity)
        patches.setattr("fedkin.cluster.network.tls._CLOCK_SKEW_MARGIN", timedelta(days=100))
        return LocalCluster(node_count, tls=True)


def read_remaining_days(cluster, index):
    context = ssl.create_default_context(cadata=cluster.ca_certificate)
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    with opener.open(f"{cluster.endpoints[index]}/metrics", timeout=30) as response:
        (value,) = re.findall(rf'{METRIC_NAME}{{certificate="node"}} (\S+)', response.read().decode())
    return (datetime.fromtimestamp(float(value), UTC) - datetime.now(UTC)) / timedelta(days=1)


def test_certificates_span_at_most_825_days_and_expire_on_different_days(tmp_path):
    files = ClusterDirectory(tmp_path)
    files.create([create_member(f"node-{index}.example", 7400) for index in range(31)], tls=True)
    certificates = list(map(load_certificate, files.load_configs()))
    for certificate in certificates:
        span = certificate.not_valid_after_utc - certificate.not_valid_before_utc
        assert timedelta(days=550) < span < timedelta(days=825)
    expiry_times = sorted(certificate.not_valid_after_utc for certificate in certificates)
    assert all(second - first > timedelta(days=6) for first, second in itertools.pairwise(expiry_times))


def test_approaching_expiry_is_logged_measured_and_alerted(monkeypatch):
    with create_cluster(monkeypatch, 1, timedelta(days=30)) as cluster:
        assert read_remaining_days(cluster, 0) == pytest.approx(30, abs=0.1)
        assert "certificate_expiring" in cluster.get_log_path(0).read_text()
    assert METRIC_NAME in (Path(__file__).parents[2] / "deploy" / "alerts.yml").read_text()


def start_listening_nodes(cluster):
    """Nodes with expired certificates listen, but do not become ready."""
    for index in range(3):
        cluster.start_node(index, wait=False)
    for path in map(cluster.get_log_path, range(3)):
        wait_until(lambda path=path: "http_listening" in path.read_text(), "the node has started", 120)


def test_expired_certificates_are_renewed_with_a_rolling_restart(monkeypatch):
    with closing(create_cluster(monkeypatch, 3, timedelta(days=-1))) as cluster:
        start_listening_nodes(cluster)
        ClusterDirectory(cluster.directory).renew_certificates()
        for index in range(3):
            cluster.stop_node(index)
            cluster.start_node(index)
            assert read_remaining_days(cluster, index) > 700
            assert cluster.get_log_path(index).read_text().count("certificate_expired") == 1
        parameters = {"weight": np.ones(64, np.float32)}
        cluster.create_federation("demand", parameters)
        assert cluster.create_client("demand", "a").sync(parameters).version == 1


def test_running_nodes_reload_their_certificates_also_after_the_expiry(monkeypatch):
    with closing(create_cluster(monkeypatch, 3, timedelta(days=-1))) as cluster:
        start_listening_nodes(cluster)
        ClusterDirectory(cluster.directory).renew_certificates()
        wait_until(lambda: all(map(cluster.is_node_ready, range(3))), "all nodes are ready", 120)
        assert all(read_remaining_days(cluster, index) > 700 for index in range(3))


def test_nodes_without_tls_notice_the_renewal_of_their_etcd_certificates():
    name = 'fedkin_certificate_expiry_timestamp_seconds{certificate="node"}'
    with LocalCluster(3) as cluster:

        def read_expiry_line():
            return next(
                line for line in cluster._fetch_page(0, "/metrics").decode().splitlines() if name in line
            )

        first_line = read_expiry_line()
        ClusterDirectory(cluster.directory).renew_certificates()
        wait_until(lambda: read_expiry_line() != first_line, "the node has the new expiry time", 30)


def test_node_whose_certificate_expires_is_no_longer_ready():
    program = """
import datetime, sys
from pathlib import Path
from fedkin.cli import main
from fedkin.server import node
class ShiftedTime(datetime.datetime):
    @classmethod
    def now(cls, zone):
        return super().now(zone) + datetime.timedelta(900 * Path(sys.argv[-1]).with_name("later").exists())
node.datetime = ShiftedTime
main()
"""
    with LocalCluster(1, tls=True, node_command=[sys.executable, "-c", program]) as cluster:
        cluster.get_log_path(0).with_name("later").touch()
        wait_until(
            lambda: cluster.admin.get_cluster_status().nodes[0].state == "certificate_expired", "it shows", 15
        )
        wait_until(lambda: not cluster.is_node_ready(0), "the probe fails", 15)


def test_node_survives_a_restart_of_etcd_while_its_certificate_is_being_copied():
    with LocalCluster(3, tls=True) as cluster:
        path = Path(cluster.configs[0].tls.certificate_file)
        content = path.read_bytes()
        path.write_bytes(content[:100])
        os.kill(cluster.get_etcd_pid(0), signal.SIGKILL)
        wait_until(
            lambda: "etcd_supervision_failed" in cluster.get_log_tail(0) or not cluster.is_node_running(0),
            "the start of etcd fails",
            120,
        )
        assert cluster.is_node_running(0)
        path.write_bytes(content)
        wait_until(lambda: cluster.get_etcd_pid(0) and cluster.is_node_ready(0), "node 0 is ready", 120)


@pytest.mark.parametrize("source", ["other_ca", "other_cluster_of_the_ca", "other_node"])
def test_node_keeps_its_certificate_if_the_files_are_no_renewal(tmp_path, source):
    with LocalCluster(1, tls=True, directory=tmp_path / "cluster") as cluster:
        files, other = ClusterDirectory(cluster.directory), ClusterDirectory(tmp_path / "other")
        authority = None if source == "other_ca" else files.load_authority()
        other.create([create_member("127.0.0.1", 7400)], tls=True, authority=authority)
        own_files, other_files = cluster.configs[0].tls, other.load_configs()[0].tls
        if source == "other_node":
            key_pair = issue_certificate(authority, 1, ["node-1.example"])
            Path(other_files.certificate_file).write_text(key_pair.certificate)
            Path(other_files.key_file).write_text(key_pair.key)
        expected = load_certificate(cluster.configs[0])
        for name in ("ca_file", "certificate_file", "key_file"):
            shutil.copy(getattr(other_files, name), getattr(own_files, name))
        wait_until(lambda: "certificate_re" in cluster.get_log_path(0).read_text(), "the node has read them")
        assert "certificate_reloaded" not in cluster.get_log_path(0).read_text()
        wait_until(lambda: cluster.admin.get_cluster_status().nodes[0].state == "partitioned", "it shows")
        served = ssl.get_server_certificate(("127.0.0.1", cluster.configs[0].member.http_port))
        assert x509.load_pem_x509_certificate(served.encode()) == expected

        shutil.copy(cluster.directory / "ca.pem", own_files.ca_file)
        files._write_certificate(cluster.configs[0], ["added.invalid"])
        wait_until(lambda: "certificate_reloaded" in cluster.get_log_path(0).read_text(), "it is renewed")
        cluster.wait_until_ready()


def test_expiry_is_that_of_the_served_certificate_while_the_key_does_not_match(tmp_path):
    files = ClusterDirectory(tmp_path)
    files.create([create_member("127.0.0.1", 7400)], tls=True)
    (config,) = files.load_configs()
    loader = ContextLoader(config, lambda _: load_certificate(config))
    expected, key_path = loader.get_context(), Path(config.tls.key_file)
    old_key = key_path.read_text()
    files._write_certificate(config, [])
    new_key = key_path.read_text()
    key_path.write_text(old_key)
    assert loader.get_context() == expected
    key_path.write_text(new_key)
    assert loader.get_context() != expected


@pytest.mark.parametrize("content", ["other_key", "no_file"])
def test_node_reports_a_key_file_that_etcd_cannot_use(content):
    with LocalCluster(1, tls=True) as cluster:
        key = (path := Path(cluster.configs[0].tls.key_file)).read_text()
        path.unlink()
        if content == "other_key":
            path.write_text(
                issue_certificate(ClusterDirectory(cluster.directory).load_authority(), 1, ["a"]).key
            )
        wait_until(lambda: cluster.admin.get_cluster_status().nodes[0].state == "partitioned", "it shows")
        wait_until(lambda: "certificate_rejected" in cluster.get_log_path(0).read_text(), "it is logged")
        path.write_text(key)
        cluster.wait_until_ready()
