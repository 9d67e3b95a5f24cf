"""Rollbacks of whole file systems, which keep the disk marker."""

import shutil

import pytest

from fedkin.protocol.errors import ConflictError
from fedkin.testing import LocalCluster
from tests.http.raw_client import create_parameters
from tests.transfer.test_credentials import replace_files


def test_client_that_has_received_a_lost_version_gets_it_for_no_other_model(tmp_path):
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        client, other_client = (cluster.create_client("chain", name, timeout_s=10) for name in "ab")
        client.sync(create_parameters(1, size=4))
        cluster.stop_node(0)
        shutil.copytree(cluster.get_data_directory(0), tmp_path / "snapshot")
        cluster.start_node(0)
        lost_version = client.sync(create_parameters(2, size=4)).version
        cluster.stop_node(0)
        replace_files(tmp_path / "snapshot", cluster.get_data_directory(0))
        cluster.start_node(0)

        with pytest.raises(ConflictError, match="rolled back"):
            client.sync(create_parameters(3, size=4))
        assert client.get_status().version == lost_version - 1
        assert "rollback_suspected" in cluster.get_log_path(0).read_text()
        assert other_client.sync(create_parameters(4, size=4)).version == 1

        cluster.admin.suspend_federation("chain")
        cluster.admin.resume_federation("chain", confirm="chain", trust_credentials=True)
        assert client.sync(create_parameters(3, size=4)).version > lost_version
