"""An admin file changes nothing in another cluster to which its load balancer leads."""

import shutil

import pytest

from fedkin.client.admin import AdminClient
from fedkin.protocol.errors import UnavailableError
from fedkin.testing import LocalCluster
from tests.client.tcp_proxy import TcpProxy
from tests.transfer.backups import create_history
from tests.transfer.commands import run_command


@pytest.mark.parametrize("node_count", [1, 3])
def test_rehearsal_behind_a_load_balancer_erases_no_real_client(node_count, tmp_path):
    """While a minority has new addresses, the directory equals that of a real move of nodes."""
    with (
        TcpProxy(None) as proxy,
        LocalCluster(node_count, node_settings={"public_endpoint": proxy.endpoint}) as real,
    ):
        proxy.target_port = real.configs[0].member.http_port
        create_history(real, "chain", "a")
        copy = shutil.copytree(
            real.directory, tmp_path / "copy", ignore=shutil.ignore_patterns("data", "*.tmp")
        )
        admin_option = f"--admin-file={copy / 'admin.toml'}"
        for index in range(node_count // 2 + 1):
            assert "chain" in run_command(None, "federation", "list", admin_option)
            run_command(None, "cluster", "move", index, f"127.0.0.1:{22000 + 4 * index}", "--directory", copy)
        output = run_command(None, "client", "erase", "chain", "a", "--confirm=a", admin_option, exit_code=1)
        assert f"{proxy.endpoint} leads to another cluster" in output
        assert real.admin.find_client("chain", "a").erased_sequence == 0


def test_load_balancer_that_still_leads_to_the_old_cluster_is_named(tmp_path):
    with LocalCluster(1, tls=True) as old:
        arguments = "cluster", "init", "127.0.0.1:22000", "--tls", "--load-balancer", old.endpoints[0]
        run_command(None, *arguments, "--directory", tmp_path / "same-ca", "--replaces", old.directory)
        output = run_command(
            None, "cluster", "status", "--admin-file", tmp_path / "same-ca/admin.toml", exit_code=1
        )
        assert f"{old.endpoints[0]} may lead to another cluster" in output and "load balancer" in output

        run_command(None, *arguments, "--directory", tmp_path / "new-ca", "--no-archive")
        with (
            AdminClient.from_file(tmp_path / "new-ca/admin.toml", timeout_s=2) as admin,
            pytest.raises(UnavailableError, match="may lead to another cluster"),
        ):
            admin.get_cluster_status()
