"""Open bugs of the continuous backup and the backfill. A failed set-up raises another error."""

import pytest

from fedkin.client import transfer
from fedkin.cluster.local.node_process import wait_until
from fedkin.testing import LocalCluster
from tests.transfer.long_histories import SYNC_COUNT, create_long_history
from tests.transfer.test_backfill import restore_until_it_serves
from tests.transfer.test_open_limits import mark_open


@mark_open("the destination does not know how many uploads of the backfill are retained")
def test_storage_usage_includes_a_pending_backfill(tmp_path):
    with LocalCluster(1, archive=None) as source:
        clients = create_long_history(source, "chain")
        transfer.back_up_federation(source.admin, "chain", tmp_path / "file")
    with LocalCluster(1) as cluster:
        restore_until_it_serves(cluster, tmp_path / "file")
        wait_until(lambda: cluster.admin.list_usage()[0].storage_bytes, "the uploads are counted")
        if (size_bytes := cluster.admin.list_usage()[0].storage_bytes) < len(clients) * SYNC_COUNT * 7 * 4:
            pytest.fail(f"only {size_bytes} bytes count toward max_storage_bytes")
