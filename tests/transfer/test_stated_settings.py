"""The settings with which an operator states facts keep their effect in another cluster."""

import numpy as np
import pytest

from tests.transfer.commands import resume_federation, run_command

INITIAL = {"kernel": np.zeros(500, np.float32), "norm.sigma2": np.ones(32, np.float32)}
SETTINGS = {
    "client_sizes": {"hub-*": 100},
    "running_statistics": ["*.sigma2"],
    "rule_parameters": {"isolation": 0},
}


@pytest.mark.parametrize("command", ["move", "restore"])
def test_stated_settings_apply_to_transferred_uploads(first, second, replacement, name, tmp_path, command):
    generator = np.random.default_rng(0)

    def sync_new_client(cluster, client_id, mean):
        kernel, variances = 1e-3 * generator.normal(mean, 0.3, 500), generator.uniform(1, 2, 32)
        upload = {"kernel": np.float32(kernel), "norm.sigma2": np.float32(variances)}
        lineage = cluster.create_client(name, client_id).sync(upload).lineage
        return {entry.client_id: entry.weight for entry in lineage}

    expected = first.create_federation(name, INITIAL, **SETTINGS).settings
    for client_id, mean in [("a", 1), ("b", 1), ("hub-1", 1), ("c", 1), ("unlike", -1)]:
        sync_new_client(first, client_id, mean)
    if command == "move":
        target = second
        run_command(first, "federation", "move", name, "--to", target.admin_path)
    else:
        target = replacement
        run_command(first, "federation", "backup", name, tmp_path / "backup")
        first.stop_node(0)
        run_command(target, "federation", "restore", tmp_path / "backup")
        resume_federation(target, name)
        first.start_node(0)
    assert target.admin.get_federation(name).settings == expected
    weights = sync_new_client(target, "d", 1)
    assert weights["hub-1"] > 5 * weights["c"] > 0 and "unlike" not in weights
