"""`fedkin cluster`, as an operator uses it."""

import contextlib
import json
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import numpy as np
import psutil
import pytest
from click.testing import CliRunner

from fedkin.cli import main
from fedkin.client.admin import AdminClient
from fedkin.cluster.config import load_config
from fedkin.cluster.network.tls import get_host_names
from fedkin.cluster.provision import ClusterDirectory, create_member
from fedkin.protocol.errors import ConfigurationError
from fedkin.testing import LocalCluster
from fedkin.testing.local_cluster import NodeStartError
from fedkin.testing.node_process import wait_until

HOSTS = ["a.example", "192.0.2.2:443", "[2001:db8::3]"]
PARAMETERS = {"weight": np.zeros(64, np.float32)}


def run_command(*arguments, exit_code: int = 0) -> str:
    result = CliRunner().invoke(main, ["cluster", *map(str, arguments)], catch_exceptions=False)
    assert result.exit_code == exit_code, result.output
    return result.output


def read_host_names(directory: Path, node_index: int) -> list[str]:
    return get_host_names((directory / f"node-{node_index}" / "certificate.pem").read_text())


def test_default_directory_is_refused_if_the_admin_file_names_another_cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in ("fedkin-cluster", "new"):
        ClusterDirectory(Path(name)).create([create_member("a.example", 7400)], tls=True)
    monkeypatch.setenv("FEDKIN_ADMIN_FILE", "new/admin.toml")
    assert "name the cluster with --directory" in run_command("renew", exit_code=2)
    assert "in new " in run_command("renew", "--directory", "new")
    monkeypatch.setenv("FEDKIN_ADMIN_FILE", "fedkin-cluster/admin.toml")
    assert "in fedkin-cluster " in run_command("renew")


def test_init_turns_tls_on_and_keeps_secrets_private(tmp_path):
    output = run_command(
        "init", "--no-archive", *HOSTS, "--directory", tmp_path, "--load-balancer", "https://fleet.example"
    )
    files = ClusterDirectory(tmp_path)
    configs, admin = files.load_configs(), files.load_admin_file()
    assert [configs[0].get_endpoint(index) for index in range(3)] == [
        "https://a.example:7400",
        "https://192.0.2.2:443",
        "https://[2001:db8::3]:7400",
    ]
    assert admin["endpoints"] == ["https://fleet.example"]
    assert read_host_names(tmp_path, 2) == ["2001:db8::3", "fleet.example"]
    assert all(path.stat().st_mode & 0o077 == 0 for path in tmp_path.rglob("*"))
    node_files = "".join(path.read_text() for path in tmp_path.glob("node-*/*"))
    assert admin["admin_token"] not in output + node_files
    assert (tmp_path / "ca-key.pem").read_text() not in node_files
    assert "already holds a cluster" in run_command(
        "init", "--no-archive", *HOSTS, "--directory", tmp_path, exit_code=1
    )
    assert files.load_admin_file() == admin


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["a", "b"], "odd number"),
        (["a", "a", "b"], "a:7400 more than once"),
        (["a:port"], "is not HOST"),
        (["https://a"], "is not HOST"),
        (["a@x", "b@y", "c"], "node 2 has no zone"),
        (["a@x", "b@y", "c@x"], "zone 'x' has 2 of 3 nodes"),
        (["a@x"], "zone 'x' has 1 of 1 nodes"),
        (["a@", "b@y", "c@z"], "zone"),
        (["a@x@x", "b@y", "c@z"], "zone"),
        (["a,b"], "invalid address"),
        (["a:65535"], "invalid address"),
        (["a", "--extra-name", "bücher.example"], "bücher.example"),
        (["a", "--load-balancer", "fleet.example"], "public_endpoint"),
        (["a", "--load-balancer", "http://fleet.example"], "https"),
    ],
)
def test_init_names_bad_input_and_writes_nothing(tmp_path, arguments, message):
    result = CliRunner().invoke(
        main, ["cluster", "init", "--no-archive", *arguments, "--directory", tmp_path], catch_exceptions=False
    )
    assert result.exit_code != 0
    assert message in result.output
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("change", [{"host": "192.0.2.1"}, {"listen_host": "0.0.0.0"}])
def test_a_configuration_beyond_loopback_without_tls_is_refused(tmp_path, change):
    run_command("init", "--no-archive", "127.0.0.1", "--directory", tmp_path)
    path = tmp_path / "node-0" / "node.toml"
    text = path.read_text().replace("127.0.0.1", change.get("host", "127.0.0.1"))
    path.write_text(f'listen_host = "{change.get("listen_host", "127.0.0.1")}"\n{text}')
    with pytest.raises(ConfigurationError, match="tls table is required"):
        load_config(path)


def test_bootstrap_refuses_a_directory_with_data(tmp_path):
    run_command("init", "--no-archive", "127.0.0.1", "--directory", tmp_path)
    arguments = ["bootstrap", "--config", tmp_path / "node-0" / "node.toml"]
    run_command(*arguments)
    assert "is not empty" in run_command(*arguments, exit_code=1)


def test_renew_and_move_keep_the_ca_and_the_extra_names(tmp_path):
    run_command("init", "--no-archive", *HOSTS, "--directory", tmp_path, "--extra-name", "old.example")
    authority, key = (tmp_path / "ca.pem").read_text(), (tmp_path / "node-0" / "key.pem").read_text()
    run_command("renew", "--directory", tmp_path, "--extra-name", "new.example")
    run_command("move", 1, "b.example:8000", "--directory", tmp_path)
    assert (tmp_path / "node-1" / "ca.pem").read_text() == authority
    assert (tmp_path / "node-0" / "key.pem").read_text() != key
    assert read_host_names(tmp_path, 1) == ["b.example", "old.example", "new.example"]
    files = ClusterDirectory(tmp_path)
    assert {config.get_endpoint(1) for config in files.load_configs()} == {"https://b.example:8000"}
    assert files.load_admin_file()["endpoints"][1] == "https://b.example:8000"


@contextlib.contextmanager
def run_cluster_up(directory: Path, stop_signal: int):
    command = [sys.executable, "-m", "fedkin", "cluster", "up", "--directory", directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert any(line.startswith("Ready") for line in process.stdout)
            descendants = psutil.Process(process.pid).children(recursive=True)
            yield
        finally:
            process.send_signal(stop_signal)
        assert process.wait(60) == (-signal.SIGKILL if stop_signal == signal.SIGKILL else 0)

    def has_exited(descendant: psutil.Process) -> bool:
        with contextlib.suppress(psutil.NoSuchProcess):
            return descendant.status() == psutil.STATUS_ZOMBIE and descendant.num_threads() == 1
        return True

    wait_until(lambda: all(map(has_exited, descendants)), "the nodes and etcd exit")


def test_up_resumes_its_directory_and_leaves_no_process(tmp_path):
    # The object only provisions the directory and reserves its ports.
    with contextlib.closing(LocalCluster(3, directory=tmp_path)) as cluster:
        with run_cluster_up(tmp_path, signal.SIGKILL), AdminClient.from_file(cluster.admin_path) as admin:
            admin.create_federation("demand", PARAMETERS)
        with run_cluster_up(tmp_path, signal.SIGTERM), AdminClient.from_file(cluster.admin_path) as admin:
            assert [federation.name for federation in admin.list_federations()] == ["demand"]
            arguments = ["status", "--admin-file", cluster.admin_path]
            wait_until(lambda: "can be lost now: 1." in run_command(*arguments), "all nodes are ready")
            assert json.loads(run_command(*arguments, "--json"))["has_quorum"]
        logs = "".join(cluster.get_log_path(index).read_text() for index in range(3))
        assert logs.count("node_stopped") == 3
        assert cluster.admin_token not in logs and cluster.configs[0].peer_secret not in logs


def test_up_names_a_busy_port_and_writes_nothing(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        command = [
            sys.executable,
            "-m",
            "fedkin",
            "cluster",
            "up",
            "--directory",
            tmp_path,
            "--port",
            str(port),
        ]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert f"cannot listen on 127.0.0.1:{port}" in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_a_node_that_cannot_start_is_reported_with_its_log():
    cluster = LocalCluster(1)
    member = cluster.configs[0].member
    expected_error = pytest.raises(NodeStartError, match=r"(?s)node 0 exited.*cannot listen on peer_port")
    with socket.create_server((member.host, member.peer_port)), expected_error:
        cluster.__enter__()
    assert not cluster.directory.exists()


@pytest.mark.parametrize("cause", ["needs etcd", "cannot open data_directory", "cannot listen on peer_port"])
def test_serve_names_the_cause_without_a_traceback(tmp_path, monkeypatch, cause):
    with contextlib.closing(LocalCluster(3, directory=tmp_path)) as cluster, contextlib.ExitStack() as stack:
        config = cluster.configs[0]
        if cause == "needs etcd":
            monkeypatch.setenv("FEDKIN_ETCD", "missing-etcd")
        elif cause == "cannot open data_directory":
            shutil.rmtree(config.data_path, ignore_errors=True)
            config.data_path.touch()
        else:
            stack.enter_context(socket.create_server((config.member.host, config.member.peer_port)))
        command = [sys.executable, "-m", "fedkin", "serve", "--config", tmp_path / "node-0" / "node.toml"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.returncode == 1 and cause in result.stderr and "Traceback" not in result.stderr
    assert cause != "needs etcd" or not (config.data_path / "ledger.sqlite").exists()
