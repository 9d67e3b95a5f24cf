import re
import sys
from collections import Counter

from fedkin.client.admin.audit import audit_model
from fedkin.testing import LocalCluster
from tests.server.test_sync_service import Fleet


def test_nodes_that_start_together_compile_each_kernel_once_and_before_they_serve(tmp_path):
    variables = [f"NUMBA_CACHE_DIR={tmp_path}", "NUMBA_DEBUG_CACHE=1", "PYTHONUNBUFFERED=1"]
    with LocalCluster(3, node_command=["env", *variables, sys.executable, "-m", "fedkin"]) as cluster:
        cluster.kill_node(2)
        Fleet(cluster, "float32").sync_all()
        cluster.start_node(2)
        fleet = Fleet(cluster, "int8", encoding="int8")
        for client in [*fleet.clients.values()] * 2:
            client.upload(client.sync(client.get_model().parameters).parameters)
        assert audit_model(cluster.admin, "int8", "c0").problems == []
        logs = [cluster.get_log_path(index).read_text() for index in range(3)]
    saved_counts = Counter(re.findall(r"\[cache\] data saved to (.*)", "".join(logs)))
    assert any("_sum_symbols" in path for path in saved_counts)
    assert set(saved_counts.values()) == {1}
    assert sum("data saved" in log for log in logs) == 1
    for log in logs:
        assert "[cache]" not in log[log.rindex('"node_serving"') :]
