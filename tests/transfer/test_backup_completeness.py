"""No backup replaces an upload's only copy, every federation can be copied, and reports list each gap."""

import json
import sys

import numpy as np
import pytest

from fedkin import Client
from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.client.transfer.backup_file import read_backup
from fedkin.protocol.errors import ConflictError, ExpiredError
from fedkin.protocol.transfer import PageRows
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.transfer.backups import create_history, sync_client
from tests.transfer.commands import copy_data_directory, resume_federation, run_command, suspend_federation
from tests.transfer.test_backup_files import is_expired, overwrite_payload

NODE_SCRIPT = """
from fedkin.cli import main
from fedkin.server.transfer import exporter
exporter.ROWS_PER_PAGE = 4
main()
"""


@pytest.fixture(scope="module")
def paging():
    with LocalCluster(
        1, node_command=[sys.executable, "-c", NODE_SCRIPT], node_settings={"client_rate_per_s": 10_000}
    ) as cluster:
        yield cluster


def list_kept_files(path):
    return [each.read_bytes() for each in path.parent.glob(f"{path.name}.*")]


@pytest.mark.parametrize("rollback", ["copied directory", "older file"])
def test_backup_of_an_older_state_keeps_the_newer_file(rollback, tmp_path):
    path = tmp_path / "backup"
    with LocalCluster(1) as cluster:
        client = create_history(cluster, "chain", "a")["a"]
        run_command(cluster, "federation", "backup", "chain", tmp_path / "older")
        copy_data_directory(cluster, cluster.get_data_directory(0), tmp_path / "copy")
        sync_client(client, 10)
        run_command(cluster, "federation", "backup", "chain", path)
        content, (_, summary) = path.read_bytes(), transfer.verify_backup(path)
        if rollback == "older file":
            run_command(cluster, "federation", "restore", tmp_path / "older", "--replace")
            resume_federation(cluster, "chain")
            sync_client(client, 11)
        else:
            copy_data_directory(cluster, tmp_path / "copy", cluster.get_data_directory(0))
        for _ in range(2):
            run_command(cluster, "federation", "backup", "chain", path)
            assert list_kept_files(path) == [content]
        # A suspended federation is as old as what it was restored from.
        assert (transfer.verify_backup(path)[1].time_s < summary.time_s) == (rollback == "copied directory")


def test_backup_after_a_move_keeps_the_file_that_has_a_lost_upload(second, name, tmp_path):
    path = tmp_path / "backup"
    with LocalCluster(1) as source:
        create_history(source, name)
        run_command(source, "federation", "backup", name, path)
        content = path.read_bytes()
        overwrite_payload(source, source.admin.get_upload(name, "b", 2).popitem()[1].tobytes()[:1000])
        run_command(source, "federation", "move", name, "--to", second.admin_path)
    assert "is kept as" in run_command(second, "federation", "backup", name, path)
    assert list_kept_files(path) == [content]


def test_lost_upload_of_a_readmitted_client_erases_none_of_its_lineages(second, name):
    with LocalCluster(1) as source:
        create_history(source, name)
        source.admin.erase_client(name, "b", confirm="b")
        with Client(source.admin.rotate_client(name, "b"), source.directory / "readmitted") as client:
            client.get_model()
            model, latest = (sync_client(client, nonce) for nonce in (10, 11))
        expected = source.admin.get_lineage(name, "b", model.version)
        payload = source.admin.get_upload(name, "b", latest.lineage[0].sequence).popitem()[1].tobytes()
        overwrite_payload(source, payload[:1000])
        run_command(source, "federation", "move", name, "--to", second.admin_path)
    assert second.admin.get_client_status(name, "b").version == latest.version + 1
    suspend_federation(second, name)
    resume_federation(second, name)
    assert second.admin.get_lineage(name, "b", model.version) == expected
    with pytest.raises(ExpiredError, match="erased"):
        second.admin.get_lineage(name, "b", 1)
    second.admin.erase_client(name, "b", confirm="b")
    with pytest.raises(ExpiredError, match="erased"):
        second.admin.get_lineage(name, "b", model.version)


def test_backup_replaces_a_file_whose_uploads_have_expired_or_are_erased(first, name, tmp_path):
    path = tmp_path / "backup"
    clients = create_history(first, name, "ab", sync_count=1, upload_retention_s=0, history_retention_s=0)
    run_command(first, "federation", "backup", name, path)
    first.admin.erase_client(name, "b", confirm="b")
    sync_client(clients["a"], 10)
    wait_until(lambda: is_expired(lambda: first.admin.get_upload(name, "a", 1)), "the upload has expired")
    run_command(first, "federation", "backup", name, path)
    assert list_kept_files(path) == []


def test_models_of_a_restore_span_several_pages(paging, second, name, tmp_path):
    client_ids = list("abcdefghijk")
    create_history(paging, name, client_ids, sync_count=1)
    suspend_federation(paging, name)
    resume_federation(paging, name)
    run_command(paging, "federation", "backup", name, tmp_path / "backup")
    rows = [frame.models for frame in read_backup(tmp_path / "backup") if isinstance(frame, PageRows)]
    assert max(map(len, rows)) == 4
    assert sum(map(len, rows)) == len({row for page in rows for row in page}) == 3 * len(client_ids)
    run_command(paging, "federation", "move", name, "--to", second.admin_path)
    for client in paging.admin.list_clients(name):
        assert second.admin.get_lineage(name, client.client_id, client.version) == paging.admin.get_lineage(
            name, client.client_id, client.version
        )


class BusyAdmin(AdminClient):
    """Before each page, a client uploads more than a page holds, unless the federation is paused."""

    def __init__(self, cluster, name):
        super().__init__(cluster.endpoints, cluster.admin_token)
        cluster.create_federation(name, create_parameters(size=4))
        self.client, self.sequence = RawClient.enroll(cluster, name), 0

    def send_transfer_message(self, method, name, route, *arguments):
        if route == "export/pages" and self.get_phase(name).phase == "active":
            assert self.sequence < 500, "the command neither pauses nor gives up"
            for self.sequence in range(self.sequence + 1, self.sequence + 6):  # noqa: B020
                assert (
                    self.client.send("PUT", f"/uploads/{self.sequence}", create_body(1.0, size=4)).status
                    == 200
                )
        return super().send_transfer_message(method, name, route, *arguments)


def test_copy_that_cannot_catch_up_ends(paging, second, name, tmp_path, monkeypatch):
    with BusyAdmin(paging, name) as admin:
        with pytest.raises(ConflictError, match="changes faster than it is copied"):
            transfer.back_up_federation(admin, name, tmp_path / "backup")
        assert list(tmp_path.iterdir()) == []
        with monkeypatch.context() as patches, pytest.raises(ConflictError, match="did not reduce"):
            patches.setattr("fedkin.client.transfer.move.PAUSE_TIMEOUT_S", 0)
            transfer.move_federation(admin, second.admin, name, second.endpoints, None)
        assert admin.get_phase(name).generation == 0
        # The result must not depend on this machine's speed.
        monkeypatch.setattr("fedkin.client.transfer.move.PAUSE_TIMEOUT_S", 10**6)
        result = transfer.move_federation(admin, second.admin, name, second.endpoints, None)
    assert result.summary.upload_count == admin.sequence == second.admin.list_clients(name)[0].sequence


def test_federation_with_the_longest_tensor_names_is_restored(first, second, name, tmp_path):
    parameters = {f"{index:04}{'層' * 196}": np.ones(1, np.float32) for index in range(2048)}
    first.create_federation(name, parameters)
    first.create_client(name, "a").sync(parameters)
    run_command(first, "federation", "backup", name, tmp_path / "backup")
    run_command(second, "federation", "restore", tmp_path / "backup")
    assert second.admin.get_upload(name, "a", 1).keys() == parameters.keys()


@pytest.mark.parametrize(
    ("before", "lost", "after", "expected"),
    [([1, 2], [3, 4, 5, 6], [3, 7], " 4 to 6"), ([1, 3], [2], range(4, 136, 2), " 2, 5, 7, 9, ")],
)
def test_report_lists_every_gap(before, lost, after, expected, paging, name, tmp_path):
    paging.create_federation(name, create_parameters(size=4))
    client = RawClient.enroll(paging, name, "a")

    def send_uploads(sequences):
        assert all(
            client.send("PUT", f"/uploads/{each}", create_body(1.0, size=4)).status == 200
            for each in sequences
        )

    send_uploads(before)
    run_command(paging, "federation", "backup", name, tmp_path / "backup")
    send_uploads(lost)
    run_command(paging, "federation", "restore", tmp_path / "backup", "--replace")
    resume_federation(paging, name)
    send_uploads(after)
    assert expected in run_command(paging, "federation", "restore-report", name)


def test_clients_have_not_followed_a_restore_in_place_until_they_upload(first, name):
    clients = create_history(first, name, "ab")
    suspend_federation(first, name)
    resume_federation(first, name)
    sync_client(clients["a"], 10)
    output = run_command(first, "client", "list", name, "--not-followed", "--json")
    assert [each["client_id"] for each in json.loads(output)] == ["b"]


def test_library_without_state_reuses_no_lost_sequence_after_an_old_retry(first, name, tmp_path):
    first.create_federation(name, create_parameters(size=4))
    (credentials,) = first.create_credentials(name, ["a"])
    transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    with Client(credentials, tmp_path / "state") as client:
        for sequence in (1, 2, 3):
            client.upload(create_parameters(sequence, size=4), key=f"key-{sequence}")
        transfer.restore_federation(first.admin, tmp_path / "backup", replaces=True)
        first.admin.resume_federation(name, confirm=name, keep_training=True)
        assert client.upload(create_parameters(1, size=4), key="key-1").sequence == 1
        assert client.get_status().highest_sequence == 1
    with Client(credentials, tmp_path / "empty") as client:
        assert client.upload(create_parameters(4, size=4)).sequence > 3


def test_status_keeps_a_floor_above_the_lost_sequences_after_an_old_retry(first, name, tmp_path):
    first.create_federation(name, create_parameters(size=4))
    client, body = RawClient.enroll(first, name, "a"), create_body(1.0, size=4)
    transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    for sequence in (1, 2, 3):
        assert client.send("PUT", f"/uploads/{sequence}", body).status == 200
    transfer.restore_federation(first.admin, tmp_path / "backup", replaces=True)
    first.admin.resume_federation(name, confirm=name, keep_training=True)
    assert client.send("PUT", "/uploads/1", body).status == 200
    assert (floor := client.send("GET").json.get("sequence_floor", 0)) >= 3
    assert client.send("PUT", f"/uploads/{floor + 1}", body).status == 200
    assert "sequence_floor" not in client.send("GET").json
