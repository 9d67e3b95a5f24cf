"""Settings and machines on which a node or an operator's command must start, or refuse with the cause."""

import os
import shutil
import socket
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np
import pytest

import fedkin
from fedkin.cluster.config import Member, load_config
from fedkin.cluster.provision import ClusterDirectory, create_member
from fedkin.protocol.errors import ConfigurationError
from fedkin.testing import LocalCluster

RUN_COMMAND = "from fedkin.cli import main; main()"
MAP_NAMES_TO_LOOPBACK = """
import socket
resolve = socket.getaddrinfo
socket.getaddrinfo = lambda host, *arguments, **options: resolve(
    "127.0.1.1" if host == "own.test" else host, *arguments, **options
)
"""
WITHOUT_POSIX = "import os, sys; sys.modules['fcntl'] = None; del os.sync\n"


def run_python(script, *arguments, **options):
    command = [sys.executable, "-c", script, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=300, **options)


def create_config_file(directory, hosts=("127.0.0.1",), tls=False) -> Path:
    files = ClusterDirectory(directory)
    files.create([create_member(host, 7400 + 4 * index) for index, host in enumerate(hosts)], tls=tls)
    return files.get_config_path(0)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("cache_bytes", -1),
        ("cache_bytes", 0),
        ("scrub_bytes_per_s", 0),
        ("disk_reserve_bytes", -1),
        ("max_fragment_bytes", 0),
        ("client_rate_per_s", float("inf")),
        ("etcd_quota_bytes", 2**63),
        ("admin_token_hash", "fk1_the-token-instead-of-its-hash"),
        ("peer_secret", ""),
        ("data_directory", ""),
    ],
)
def test_unusable_setting_is_refused_by_name(tmp_path, name, value):
    path = create_config_file(tmp_path)
    path.write_bytes(msgspec.toml.encode(msgspec.toml.decode(path.read_bytes()) | {name: value}))
    with pytest.raises(ConfigurationError, match=rf"\$\.{name}"):
        load_config(path)


def test_configuration_with_a_byte_order_mark_loads(tmp_path):
    path = create_config_file(tmp_path)
    expected = load_config(path)
    path.write_text(path.read_text(), "utf-8-sig", newline="\r\n")
    assert load_config(path) == expected


def test_node_whose_name_maps_to_loopback_listens_on_all_interfaces(tmp_path):
    node_command = [sys.executable, "-c", MAP_NAMES_TO_LOOPBACK + RUN_COMMAND]
    with closing(LocalCluster(1, directory=tmp_path, tls=True, node_command=node_command)) as cluster:
        member = cluster.configs[0].member
        renamed_member = msgspec.to_builtins(Member("own.test", *member.ports))
        ClusterDirectory(tmp_path).update_settings({"members": [renamed_member]})
        cluster.start_node(0, wait=False)
        cluster.wait_until_ready(timeout_s=90)  # Connects to 127.0.0.1.
        socket.create_connection(("127.0.0.2", member.peer_port), 5).close()


@pytest.mark.parametrize(
    ("addresses", "expected_hosts"),
    [
        ({"a.test": "127.0.1.1", "b.test": "192.0.2.2", "c.test": "192.0.2.3"}, {"::", "0.0.0.0"}),
        ({"a.test": "192.0.2.1", "b.test": "192.0.2.2", "c.test": "192.0.2.3"}, {"a.test"}),
        ({"a.test": "127.0.0.2", "b.test": "127.0.0.3", "c.test": "127.0.0.4"}, {"a.test"}),
    ],
)
def test_only_an_unreachable_name_is_replaced(tmp_path, monkeypatch, addresses, expected_hosts):
    from fedkin.cluster.config import choose_listen_host

    config = load_config(create_config_file(tmp_path, addresses, tls=True))
    monkeypatch.setattr(socket, "getaddrinfo", lambda host, port: [(0, 0, 0, "", (addresses[host], 0))])
    assert choose_listen_host(config) in expected_hosts
    assert choose_listen_host(msgspec.structs.replace(config, listen_host="192.0.2.9")) == "192.0.2.9"


def test_node_and_commands_work_without_a_writable_numba_cache(tmp_path):
    """Files in the position of the cache directories stop root too, which permissions would not."""
    package_directory = tmp_path / "site" / "fedkin"
    shutil.copytree(Path(fedkin.__file__).parent, package_directory, ignore=lambda *_: ["__pycache__"])
    for path in list(package_directory.rglob("__init__.py")):
        path.with_name("__pycache__").touch()
    variables = {
        "PYTHONPATH": str(package_directory.parent),
        **dict.fromkeys(["HOME", "XDG_CACHE_HOME", "NUMBA_CACHE_DIR"], "/dev/null/cache"),
    }
    result = run_python(RUN_COMMAND, "client", "--help", env=os.environ | variables)
    assert result.returncode == 0, result.stderr
    result = run_python(RUN_COMMAND, "compile", env=os.environ | variables)
    assert result.returncode == 1
    assert "set NUMBA_CACHE_DIR" in result.stderr
    node_command = ["env", *map("=".join, variables.items()), sys.executable, "-m", "fedkin"]
    with LocalCluster(1, node_command=node_command) as cluster:
        parameters = {"weight": np.ones(64, np.float32)}
        cluster.create_federation("demand", parameters)
        assert cluster.create_client("demand", "a").sync(parameters).version == 1
        assert "kernel_cache_unwritable" in cluster.get_log_path(0).read_text()


@pytest.mark.parametrize("name", ["client", "cluster", "federation", "audit"])
def test_operator_command_imports_neither_posix_modules_nor_test_code(name):
    script = WITHOUT_POSIX + "sys.modules['fedkin.testing'] = None\n" + RUN_COMMAND
    result = run_python(script, name, "--help")
    assert result.returncode == 0, result.stderr


def test_missing_standard_module_is_not_blamed_on_an_extra(tmp_path):
    result = run_python(
        "import sys; sys.modules['resource'] = None; " + RUN_COMMAND,
        "serve",
        "--config",
        create_config_file(tmp_path),
    )
    assert "run the command on Linux" in result.stderr
    assert "extra" not in result.stderr and "Traceback" not in result.stderr


def test_enrollment_works_with_the_system_calls_of_windows(tmp_path):
    """`msvcrt` is a mock, and only the lock module sees the other platform."""
    script = WITHOUT_POSIX + (
        "import unittest.mock, fedkin.cli.client, fedkin.protocol.file_lock as file_lock\n"
        "file_lock.sys, sys.modules['msvcrt'] = unittest.mock.Mock(platform='win32'), unittest.mock.Mock()\n"
    )
    with LocalCluster(1) as cluster:
        cluster.create_federation("demand", {"weight": np.ones(4, np.float32)})
        arguments = ["client", "enroll", "demand", "a", "--admin-file", cluster.admin_path]
        result = run_python(script + RUN_COMMAND, *arguments, cwd=tmp_path)
        assert result.returncode == 0, result.stderr
        with fedkin.Client.from_credentials(tmp_path / "credentials" / "a.toml", tmp_path / "a") as client:
            assert client.get_model().version == 0


def test_exit_with_a_locked_data_directory_prints_no_traceback(tmp_path):
    script = (
        "import pathlib, sys; from fedkin.cluster import config\n"
        "from fedkin.cluster.etcd import member_state\n"
        "member_state.lock_data_directory(config.load_config(pathlib.Path(sys.argv[1])))"
    )
    result = run_python(script, create_config_file(tmp_path))
    assert (result.returncode, result.stderr) == (0, "")


def test_worker_count_is_accepted_only_in_a_file_of_format_version_1(tmp_path):
    with closing(LocalCluster(1, directory=tmp_path)):
        path = tmp_path / "node-0" / "node.toml"
    path.write_text(text := "worker_count = 2\n" + path.read_text())
    with pytest.raises(ConfigurationError, match="unknown field `worker_count`"):
        load_config(path)
    path.write_text(text.replace("format_version = 3", "format_version = 1"))
    assert load_config(path).node_count == 1
