"""Federations from before release 0.3.0, which have no `origin_id`."""

from msgspec.structs import replace

from fedkin.client import transfer
from fedkin.client.transfer.backup_file import read_backup, write_backup
from fedkin.testing import LocalCluster
from tests.archive.clusters import (
    create_federation,
    get_read_status,
    resume_federation,
    revoke_client,
)
from tests.http.raw_client import RawClient


def create_legacy_federation(cluster, path):
    clients = create_federation(cluster)
    transfer.back_up_federation(cluster.admin, "chain", path)
    definition, *frames = read_backup(path)
    write_backup(path, [replace(definition, origin_id=""), *frames])
    transfer.restore_federation(cluster.admin, path, replaces=True)
    assert resume_federation(cluster, trusts_credentials=True).status == 200
    return clients


def test_unrelated_federations_of_one_name_have_separate_chains(tmp_path):
    with LocalCluster(1) as first, LocalCluster(1, archive=first.archive) as second:
        first_clients = create_legacy_federation(first, tmp_path / "first")
        second_clients = create_legacy_federation(second, tmp_path / "second")
        assert revoke_client(first, "a").status == revoke_client(second, "b").status == 204
        assert [get_read_status(second, each) for each in second_clients] == [200, 401]
        # The second backup names another cluster than the chain, so only its tokens lead there.
        for owner, successor in (first, second), (second, first):
            owner.admin.suspend_federation("chain")
            transfer.restore_federation(successor.admin, tmp_path / "first", replaces=True)
            assert successor.admin.get_take_over_plan("chain", checks_owner=False).head.history_id == (
                owner.admin.get_phase("chain").history_id
            )
            assert resume_federation(successor, trusts_credentials=True).status == 200
            assert [get_read_status(successor, each) for each in first_clients] == [401, 200]
            transfer.back_up_federation(successor.admin, "chain", tmp_path / "first")


def test_named_token_does_not_open_an_unrelated_federation_without_an_origin(tmp_path):
    with LocalCluster(1) as cluster, LocalCluster(1) as other:
        create_legacy_federation(cluster, tmp_path / "own")
        create_legacy_federation(other, tmp_path / "other")
        token, _ = cluster.admin.create_token("tenant", "owner", federation="chain")
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "own")
        for file_name, expected_status in ("own", 200), ("other", 401):
            transfer.restore_federation(cluster.admin, tmp_path / file_name, replaces=True)
            assert (
                RawClient(cluster, token).send("GET", "/v1/federations/chain/clients").status
                == expected_status
            )


def test_backup_of_an_unrelated_federation_without_an_origin_is_not_overwritten(tmp_path):
    """The erasures in the second federation would explain why its backup lacks the first one's uploads."""
    with LocalCluster(1) as first, LocalCluster(1) as second:
        create_legacy_federation(first, path := tmp_path / "scheduled")
        create_legacy_federation(second, tmp_path / "second")
        content = path.read_bytes()
        for client_id in "ab":
            second.admin.erase_client("chain", client_id, confirm=client_id)
        for _ in range(2):
            transfer.back_up_federation(second.admin, "chain", path)
        assert [each.read_bytes() for each in tmp_path.glob("scheduled.*")] == [content]
