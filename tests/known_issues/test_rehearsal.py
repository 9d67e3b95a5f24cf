"""A copy of a cluster directory keeps the real load balancer."""

import shutil

import pytest
from click.testing import CliRunner

from fedkin.cli import main
from fedkin.testing import LocalCluster
from tests.client.tcp_proxy import TcpProxy
from tests.http.raw_client import create_parameters


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a real node's move keeps the load balancer")
def test_rehearsal_behind_a_load_balancer_erases_no_real_client(tmp_path):
    with TcpProxy(None) as proxy, LocalCluster(1, node_settings={"public_endpoint": proxy.endpoint}) as real:
        proxy.target_port = real.configs[0].member.ports[0]
        real.create_federation("chain", create_parameters(size=4))
        with real.create_client("chain", "a") as client:
            client.sync(create_parameters(size=4))
        real.stop_node(0)
        copy_path = shutil.copytree(real.directory, tmp_path / "copy")
        real.start_node(0)
        address = f"127.0.0.1:{real._reserve_member().ports[0]}"
        result = CliRunner().invoke(main, ["cluster", "move", "0", address, "--directory", str(copy_path)])
        if result.exit_code:
            raise RuntimeError(result.output)
        admin_path = copy_path / real.admin_path.name
        options = ["--confirm=a", f"--admin-file={admin_path}"]
        CliRunner().invoke(main, ["client", "erase", "chain", "a", *options])
        assert real.admin.find_client("chain", "a").erased_sequence == 0
