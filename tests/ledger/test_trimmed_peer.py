"""See journal/bugs/peer-behind-the-trim-point-counts-as-whole.md."""

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.ledger.stored_history import count_models
from tests.ledger.test_database_damage import create_synced_client
from tests.ledger.test_ledger_read_errors import start_with_intermittent_read_errors
from tests.server.test_slow_blends import create_patched_command

TRIM_AT_ONCE = """
import structlog
from fedkin.ledger.etcd.log import EtcdLog
from fedkin.server.maintenance import trimming

async def trim(log, position, original=EtcdLog.trim):
    await original(log, position)
    if position > 300:
        structlog.get_logger().info("trimmed_beyond_node_2")

EtcdLog.trim, trimming._LAGGING_TRIM_COUNT = trim, 1
"""


def test_ledger_is_kept_if_the_only_peer_is_behind_the_trim_point():
    with LocalCluster(3, node_command=create_patched_command(TRIM_AT_ONCE)) as cluster:
        create_synced_client(cluster)
        path = cluster.get_data_directory(2) / "ledger.sqlite"
        wait_until(lambda: count_models(path) == 2, "node 2 has a checkpoint")
        cluster.stop_node(2)
        for index in range(300):
            cluster.admin.update_settings("f", {"upload_retention_s": 1000 + index})
        wait_until(
            lambda: "trimmed_beyond_node_2" in cluster.get_log_path(0).read_text(), "the log is trimmed"
        )
        for index in 0, 1:
            cluster.stop_node(index)
        cluster.start_node(2, wait=False)
        start_with_intermittent_read_errors(directory := cluster.get_data_directory(0))
        assert not (directory / "damaged").exists()
