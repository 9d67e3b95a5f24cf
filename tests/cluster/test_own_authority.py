"""`cluster init` with a company's CA."""

import socket
import ssl
import subprocess
from contextlib import suppress

import numpy as np
import pytest
from click.testing import CliRunner

from fedkin.cli import main
from fedkin.cluster.network.tls import issue_certificate, read_authority
from fedkin.cluster.provision import ClusterDirectory
from fedkin.testing import LocalCluster


@pytest.fixture(scope="module")
def ca_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("ca")
    signed = "-CA root.pem -CAkey root.key -addext basicConstraints=critical,CA:"
    usage = "-addext keyUsage=critical,keyCertSign"
    options_by_name = {"root": usage, "issuer": f"{signed}TRUE {usage}", "leaf": f"{signed}FALSE"}
    options_by_name["constrained"] = f"{usage} -addext nameConstraints=critical,permitted;DNS:example.com"
    options_by_name["server-only"] = f"{usage} -addext extendedKeyUsage=serverAuth"
    for name, options in options_by_name.items():
        command = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN={name} -days 900 {options}"
        subprocess.run(f"{command} -out {name}.pem -keyout {name}.key".split(), cwd=directory, check=True)
    names = ("issuer.pem", "root.pem", "issuer.key")
    (directory / "chain.pem").write_text("".join((directory / name).read_text() for name in names))
    return directory


def initialize_cluster(directory, ca_path, key_path):
    options = ["--directory", directory, "--ca-file", ca_path, "--ca-key-file", key_path]
    return CliRunner().invoke(main, ["cluster", "init", "--no-archive", "127.0.0.1", *map(str, options)])


@pytest.mark.parametrize(
    ("certificate", "key", "expected_error"),
    [
        ("issuer.pem", "issuer.key", "followed by its issuer"),
        ("leaf.pem", "leaf.key", "not a CA certificate"),
        ("chain.pem", "root.key", "does not belong"),
        ("root.key", "root.pem", "PEM certificate"),
        ("constrained.pem", "constrained.key", ".invalid: permitted subtree violation"),
        ("server-only.pem", "server-only.key", "certificate purpose"),
    ],
)
def test_unusable_ca_is_refused_before_any_write(ca_directory, tmp_path, certificate, key, expected_error):
    result = initialize_cluster(tmp_path, ca_directory / certificate, ca_directory / key)
    assert result.exit_code == 1
    assert expected_error in result.output
    assert not list(tmp_path.iterdir())


def test_key_in_the_certificate_file_is_not_distributed(ca_directory, tmp_path):
    assert initialize_cluster(tmp_path, *[ca_directory / "chain.pem"] * 2).exit_code == 0
    for name in ("admin.toml", "node-0/ca.pem", "node-0/certificate.pem"):
        assert "BEGIN CERTIFICATE" in (tmp_path / name).read_text()
        assert "PRIVATE" not in (tmp_path / name).read_text()


def is_accepted(root_path, port, certificate_path=None, key_path=None):
    context = ssl.create_default_context(cafile=root_path)
    if certificate_path:
        context.load_cert_chain(certificate_path, key_path)
    with (
        socket.create_connection(("127.0.0.1", port), 60) as connection,
        suppress(ssl.SSLError, ConnectionError),
        context.wrap_socket(connection, server_hostname="127.0.0.1") as stream,
    ):
        stream.sendall(b"GET /version HTTP/1.1\r\nHost: localhost\r\n\r\n")
        return stream.recv(4) == b"HTTP"
    return False


def test_cluster_serves_under_an_intermediate_ca_and_etcd_refuses_its_other_certificates(
    ca_directory, tmp_path, monkeypatch
):
    authority = read_authority(ca_directory / "chain.pem", ca_directory / "issuer.key")
    create = ClusterDirectory.create
    monkeypatch.setattr(
        ClusterDirectory,
        "create",
        lambda *arguments, **options: create(*arguments, **options | {"authority": authority}),
    )
    with LocalCluster(3, tls=True) as cluster:
        parameters = {"weight": np.ones(64, np.float32)}
        cluster.create_federation("demand", parameters)
        assert cluster.create_client("demand", "a").sync(parameters).version == 1
        root_path, member, files = (
            ca_directory / "root.pem",
            cluster.configs[0].member,
            cluster.configs[0].tls,
        )
        assert is_accepted(root_path, member.http_port)
        other = issue_certificate(authority, 0, ["127.0.0.1"])
        (tmp_path / "other.pem").write_text(other.certificate + other.key)
        for port in (member.etcd_client_port, member.etcd_peer_port):
            assert is_accepted(root_path, port, files.certificate_file, files.key_file)
            assert not is_accepted(root_path, port, tmp_path / "other.pem")
