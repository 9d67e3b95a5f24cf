"""A full cluster frees the space of uploads that only current models hold past their retention."""

import time

import pytest
from msgspec.structs import replace

from fedkin.client.admin.audit import audit_model, audit_uploads
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters

CLIENT_COUNT = 8
PARAMETER_COUNT = 900


def send_sync(client, sequence):
    return client.send("PUT", f"/uploads/{sequence}?return=model", create_body(1, PARAMETER_COUNT)).status


@pytest.mark.parametrize(("node_count", "is_revoked"), [(1, False), (3, True)])
def test_full_cluster_accepts_a_sync_after_its_retention_is_lowered(node_count, is_revoked):
    """Each upload takes one block, and there is room for two of each client but one."""
    settings = {"max_fragment_bytes": 4096 * (2 * CLIENT_COUNT - 1)}
    with LocalCluster(node_count, node_settings=settings) as cluster:
        admin = cluster.admin
        cluster.create_federation("f", create_parameters(size=PARAMETER_COUNT), weighting_rule="fedamp")
        clients = [RawClient.enroll(cluster, "f") for _ in range(CLIENT_COUNT)]
        # The last client's model has every first upload as an input.
        for sequence, group in ((1, clients), (2, clients[:-1])):
            for client in group:
                wait_until(
                    lambda client=client, sequence=sequence: send_sync(client, sequence) == 200, "it syncs"
                )
        if is_revoked:
            admin.revoke_client("f", clients[-1].client_id)

        def get_versions():
            return {each.client_id: each.version for each in admin.list_clients("f")}

        expected_versions = get_versions()
        time.sleep(15)  # Within the retention, a full cluster builds no version.
        assert get_versions() == expected_versions and send_sync(clients[0], 3) == 503

        admin.update_settings("f", replace(admin.get_federation("f").settings, upload_retention_s=1))
        wait_until(lambda: get_versions()[clients[-1].client_id] == 2, "the last model is rebuilt", 90)
        wait_until(lambda: send_sync(clients[0], 3) == 200, "a sync succeeds", 90)
        for client in clients:
            assert audit_model(admin, "f", client.client_id).problems == []
        wait_until(lambda: not audit_uploads(admin).failures, "all retained uploads are durable")


def test_federation_at_its_storage_limit_accepts_a_sync_after_the_retention():
    """The limit permits two uploads of each client but one, and a current model needs each of them."""
    with LocalCluster(3) as cluster:
        admin = cluster.admin
        for name in ("limited", "other"):
            cluster.create_federation(
                name, create_parameters(size=PARAMETER_COUNT), weighting_rule="fedamp", upload_retention_s=1
            )
            clients = [RawClient.enroll(cluster, name) for _ in range(CLIENT_COUNT)]
            for sequence, group in ((1, clients), (2, clients[:-1])):
                for client in group:
                    wait_until(
                        lambda client=client, sequence=sequence: send_sync(client, sequence) == 200,
                        "it syncs",
                    )
            if name == "limited":
                limited_clients = clients
        other_versions = [each.version for each in admin.list_clients("other")]
        (usage,) = (each for each in admin.list_usage() if each.name == "limited")
        assert usage.storage_bytes == usage.latest_bytes // CLIENT_COUNT * (2 * CLIENT_COUNT - 1)
        admin.update_settings("limited", {"max_storage_bytes": usage.storage_bytes})
        limited_clients[0].get_highest_sequence()  # The node has applied the limit.

        wait_until(lambda: send_sync(limited_clients[0], 3) == 200, "a sync succeeds", 80)
        assert admin.get_client_status("limited", limited_clients[-1].client_id).version == 2
        for client in limited_clients:
            assert audit_model(admin, "limited", client.client_id).problems == []
        assert [each.version for each in admin.list_clients("other")] == other_versions
