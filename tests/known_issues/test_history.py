"""Open bugs of rollbacks and replacements. journal/bugs/ has the attempts."""

import pytest

from fedkin import Client
from fedkin.testing import LocalCluster
from tests.cluster.test_rollbacks import roll_back_one_sync
from tests.http.raw_client import create_parameters


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a rollback of all file systems looks like a restart"
)
def test_rollback_of_every_file_system_reuses_no_version(tmp_path):
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        client = cluster.create_client("chain", "store", timeout_s=60)
        version = roll_back_one_sync(cluster, client, tmp_path / "snapshot")
        is_suspended = cluster.admin.get_phase("chain").phase == "suspended"
        (credentials,) = cluster.create_credentials("chain", ["store"])
        with Client(credentials, tmp_path / "state", timeout_s=60) as client:
            assert is_suspended or client.sync(create_parameters(3, size=4)).version > version
