"""A cluster that a malformed import has stopped under release 0.2.0 starts again, with its other data."""

import contextlib
import tarfile

import pytest

from fedkin.client.admin.audit import audit_model, audit_uploads
from fedkin.testing import LocalCluster
from tests.compatibility.fixed_ports import lock_fixed_ports
from tests.compatibility.write_stuck_fixture import ARCHIVE_PATH, FAULTS
from tests.transfer.backups import sync_client
from tests.transfer.commands import restart_nodes


@pytest.mark.parametrize("fault", FAULTS)
def test_stuck_cluster_starts_again(fault, tmp_path):
    with tarfile.open(ARCHIVE_PATH) as archive:
        members = [each for each in archive if each.name.startswith(f"./{fault}/")]
        archive.extractall(tmp_path, members, filter="data")
    node_count, _ = FAULTS[fault]
    with (
        lock_fixed_ports(fault),
        contextlib.closing(LocalCluster(node_count, directory=tmp_path / fault)) as cluster,
    ):
        restart_nodes(cluster)
        admin = cluster.admin
        assert [(each.sequence, each.version) for each in admin.list_clients("chain")] == [(2, 2)] * 3
        assert [audit_model(admin, "chain", client_id).problems for client_id in "abc"] == [[]] * 3
        assert admin.get_federation("bad").phase in ("importing", "suspended")
        admin.delete_federation("bad", confirm="bad")
        assert sync_client(cluster.create_client("chain", "new"), 7).version == 1
        audit = audit_uploads(admin)
        assert (audit.upload_count, audit.failures) == (7, [])
        for index in range(node_count):
            cluster.kill_node(index)
