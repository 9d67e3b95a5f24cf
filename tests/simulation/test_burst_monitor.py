"""The server figures of `fedkin bench burst` cover every node."""

import json

from click.testing import CliRunner
from msgspec import toml

from fedkin.cli import main
from fedkin.testing import LocalCluster
from tests.client.tcp_proxy import TcpProxy


def test_figures_behind_a_load_balancer_cover_all_nodes(tmp_path):
    with LocalCluster(3) as cluster, TcpProxy(cluster.endpoints[0]) as proxy:
        fields = toml.decode(cluster.admin_path.read_bytes()) | {"endpoints": [proxy.endpoint]}
        (admin_path := tmp_path / "admin.toml").write_bytes(toml.encode(fields))
        arguments = "bench burst --clients 20 --parameters 2000 --syncs 40 --duration 1 --processes 1 --json"
        result = CliRunner().invoke(
            main, [*arguments.split(), str(tmp_path / "report.json"), "--admin-file", str(admin_path)]
        )
        assert result.exit_code == 0, result.output
        nodes = json.loads((tmp_path / "report.json").read_text())["nodes"]
        assert [node["endpoint"] for node in nodes] == cluster.endpoints
        assert all(node["peer_sent_mb"] > 0 for node in nodes)
