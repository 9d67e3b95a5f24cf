"""Damage from earlier releases that an upgrade does not repair. journal/bugs/ has the details."""

import pytest
from msgspec.structs import replace

from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient
from tests.transfer.backups import change_rows, create_history, rewrite_backup
from tests.transfer.commands import resume_federation, run_command
from tests.transfer.test_change_log import compare_logs, create_client, create_reported_entry


def replace_first_neighbor(index, client):
    """Let the model of client c list upload 1, as a node with other upload ids would."""
    if client.client_id != "c":
        return client
    upload_ids = (1).to_bytes(8, "little") + client.model.blend.neighbor_upload_ids[8:]
    blend = replace(client.model.blend, neighbor_upload_ids=upload_ids)
    return replace(client, model=replace(client.model, blend=blend))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a read replaces no committed model")
def test_model_that_a_diverged_node_has_committed_is_rebuilt(tmp_path):
    with LocalCluster(1) as cluster:
        create_history(cluster, "chain")
        run_command(cluster, "federation", "backup", "chain", path := tmp_path / "backup")
        path = rewrite_backup(path, tmp_path / "diverged", change_rows("clients", replace_first_neighbor))
        run_command(cluster, "federation", "restore", path, "--replace")
        resume_federation(cluster, "chain")
        client = RawClient(cluster, cluster.admin_token, "/v1/federations/chain/clients/c")
        if b"recomputed with another digest" in client.send("GET", "/model").body:
            pytest.fail("the model of client c is unavailable")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an erasure of release 0.2.0 has no time")
def test_status_logs_an_erasure_of_release_0_2_0(tmp_path):
    changes = [(100, "enroll", "1"), create_reported_entry(2000, [0, 3, None, 0])]
    _, is_erased, is_refused = compare_logs(tmp_path, [changes], create_client("1"))
    assert is_erased or is_refused
