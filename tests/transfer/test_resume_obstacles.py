"""`resume` is not blocked by a model that cannot be rebuilt."""

import pytest

from fedkin.protocol.errors import ExpiredError
from fedkin.testing import LocalCluster
from tests.transfer.backups import create_history, sync_client
from tests.transfer.commands import resume_federation, suspend_federation
from tests.transfer.test_backup_files import overwrite_payload


def test_lost_upload_blocks_no_erasure_or_resume(name):
    with LocalCluster(1) as cluster:
        admin, clients = cluster.admin, create_history(cluster, name)
        overwrite_payload(cluster, admin.get_upload(name, "b", 2).popitem()[1].tobytes()[:1000])
        assert admin.erase_client(name, "a", confirm="a") == ["c"]
        suspend_federation(cluster, name)
        resume_federation(cluster, name)
        with pytest.raises(ExpiredError):
            clients["b"].get_model()
        assert {entry.client_id for entry in sync_client(clients["b"], 10).lineage} == {"b", "c"}
