"""`verify-backup` accepts a file exactly if it restores, and `backup` writes no other."""

import errno
import math
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from fedkin import save_parameters
from fedkin.client import transfer
from fedkin.client.admin.audit import audit_model, audit_uploads
from fedkin.client.credentials import load_credentials
from fedkin.client.transfer.backup_file import read_backup, write_backup
from fedkin.client.transfer.page_streams import ExportStream, ImportStream
from fedkin.protocol.errors import ConflictError, ExpiredError, FedkinError, InvalidRequestError
from fedkin.protocol.names import hash_token
from fedkin.protocol.transfer import ExportDefinition, PageRows, PhaseChange, UploadBatch
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, read_metrics
from tests.transfer.backups import (
    WORKLOAD,
    change_rows,
    create_history,
    remove_payloads,
    rename_client,
    rewrite_backup,
    sync_client,
)
from tests.transfer.commands import run_command
from tests.transfer.interruptions import StallingAdmin

# While the file exists, a page waits between its clients and its uploads. Each row has its own page.
NODE_SCRIPT = """
import asyncio, pathlib
from fedkin.cli import main
from fedkin.ledger.replica import Replica
from fedkin.server.transfer import exporter
exporter.ROWS_PER_PAGE = {row_count}
sync_history, path = Replica.sync_history, pathlib.Path({path!r})
async def wait_and_sync(replica):
    while path.exists():
        path.with_suffix(".waiting").touch()
        await asyncio.sleep(0.05)
    await sync_history(replica)
Replica.sync_history = wait_and_sync
main()
"""


def change_clients(**fields):
    return change_rows("clients", lambda _, row: replace(row, **fields))


def change_frames(frame_type, change_frame):
    return lambda frame: change_frame(frame) if isinstance(frame, frame_type) else frame


def change_summary(**fields):
    return change_frames(PageRows, lambda rows: replace(rows, summary=replace(rows.summary, **fields)))


FAULTS = {
    "duplicate id": change_rows("clients", lambda index, row: rename_client(row, "aab"[index])),
    "reused index": change_clients(index=0),
    "lineage version": change_rows("models", lambda _, row: replace(row, version=2**64 - 1)),
    "current version": change_rows(
        "clients", lambda _, row: replace(row, model=replace(row.model, version=2**63))
    ),
    "base version": change_clients(base_version=2**64 - 1),
    "generation": change_clients(credential_generation=2**64 - 1),
    "token hash": change_clients(token_hash="é"),
    "profile": change_clients(profile=b"\2\0"),
    "sequences": change_clients(used_sequences=(5, 1, 3)),
    "erased inputs": change_clients(erased_sequence=2),
    "weights": change_rows("models", lambda _, row: replace(row, blend=replace(row.blend, weights=b"1"))),
    "client count": change_summary(client_count=4),
    "time": change_summary(time_s=math.nan),
    "initial parameters": change_frames(
        ExportDefinition, lambda frame: replace(frame, initial_payload=b"1234")
    ),
    "encoding": change_frames(
        PageRows,
        lambda rows: change_summary(settings=replace(rows.summary.settings, encoding="int8"))(rows),
    ),
    "no uploads": change_frames(UploadBatch, lambda frame: None),
    "no payloads": change_frames(UploadBatch, lambda frame: replace(frame, payloads={})),
    "expired payloads": remove_payloads(lambda receipt: True),
    "expired input": remove_payloads(lambda receipt: (receipt.client_id, receipt.sequence) == ("c", 1)),
    "other bytes": change_frames(
        UploadBatch, lambda frame: replace(frame, payloads=dict.fromkeys(frame.payloads, bytes(8000)))
    ),
}


@pytest.fixture(scope="module")
def backup_path(first, tmp_path_factory):
    path = tmp_path_factory.mktemp("backups") / "chain.backup"
    create_history(first, "chain")
    run_command(first, "federation", "backup", "chain", path)
    return path


def import_unverified(admin, path):
    """Send the frames as a program would that skips the check of the file."""
    definition = next(read_backup(path))
    ImportStream(admin, definition).write_frames(read_backup(path))
    admin.change_phase(definition.name, PhaseChange(0, "active"))


def restore_and_audit(cluster, name, path, *options):
    output = run_command(cluster, "federation", "restore", path, *options)
    run_command(cluster, "federation", "resume", name, "--confirm", name, "--rehearsal")
    for client in cluster.admin.list_clients(name):
        prefix = f"/v1/federations/{name}/clients/{client.client_id}"
        assert RawClient(cluster, cluster.admin_token, prefix).send("GET", "/model").status == 200
        assert audit_model(cluster.admin, name, client.client_id).problems == []
    return output


def is_expired(read):
    try:
        read()
    except ExpiredError:
        return True
    return False


@pytest.mark.parametrize("fault", FAULTS)
def test_malformed_backup_is_refused_by_the_command_and_by_the_nodes(fault, backup_path, second, tmp_path):
    path = rewrite_backup(backup_path, tmp_path / "bad.backup", FAULTS[fault])
    assert "is invalid" in run_command(None, "federation", "verify-backup", path, exit_code=1)
    assert "is invalid" in run_command(second, "federation", "restore", path, exit_code=1)
    assert second.admin.list_federations() == []
    with pytest.raises(InvalidRequestError):
        import_unverified(second.admin, path)
    for federation in second.admin.list_federations():
        with pytest.raises(FedkinError, match="is importing"):
            second.admin.change_phase(federation.name, PhaseChange(0, "active"))
        second.admin.delete_federation(federation.name, confirm=federation.name)
    assert "record_rejected" not in second.get_log_path(0).read_text()


def test_backup_that_lacks_an_input_restores_on_request(backup_path, tmp_path):
    """Release 0.2.0 wrote such files."""
    path = rewrite_backup(backup_path, tmp_path / "old.backup", FAULTS["expired input"])
    with LocalCluster(1) as cluster:
        assert "2 clients: a, b" in run_command(cluster, "federation", "restore", path, exit_code=1)
        assert "upload 1 of client c is lost" in restore_and_audit(cluster, "chain", path, "--accept-missing")


def create_stalling_cluster(path, row_count=4096):
    script = NODE_SCRIPT.format(path=str(path), row_count=row_count)
    return LocalCluster(1, node_command=[sys.executable, "-c", script])


def test_removal_of_any_frame_is_detected(tmp_path):
    path = tmp_path / "chain.backup"
    with create_stalling_cluster(tmp_path / "stall", row_count=2) as cluster:
        create_history(cluster, "chain")
        run_command(cluster, "federation", "backup", "chain", path)
    frames = list(read_backup(path))
    assert len(frames) > 8
    for removed in frames:
        invalid_path = rewrite_backup(
            path, tmp_path / "bad", lambda frame, removed=removed: None if frame == removed else frame
        )
        run_command(None, "federation", "verify-backup", invalid_path, exit_code=1)


def test_input_that_expires_while_its_page_is_read_is_not_needed(name, tmp_path):
    path, stall_path = tmp_path / "chain.backup", tmp_path / "stall"
    with create_stalling_cluster(stall_path) as cluster, ThreadPoolExecutor() as executor:
        clients = create_history(cluster, name, upload_retention_s=0)
        stall_path.touch()
        backup = executor.submit(transfer.back_up_federation, cluster.admin, name, path)
        try:
            wait_until(stall_path.with_suffix(".waiting").exists, "the page has its clients")
            for nonce, client in enumerate([*clients.values()] * 2, 10):
                sync_client(client, nonce)
            wait_until(lambda: is_expired(lambda: cluster.admin.get_upload(name, "a", 2)), "it has expired")
        finally:
            stall_path.unlink()
        backup.result()
        cluster.admin.delete_federation(name, confirm=name)
        transfer.restore_federation(cluster.admin, path)
        assert [audit_model(cluster.admin, name, client_id).problems for client_id in clients] == [[]] * 3


@pytest.mark.parametrize("erased_id", ["a", "b"])
def test_erasure_whose_receipts_have_expired_is_restored_and_moved(erased_id, first, name, tmp_path):
    path, prefix = tmp_path / "chain.backup", f"/v1/federations/{name}/clients/"
    clients = create_history(first, name, sync_count=1, upload_retention_s=0, history_retention_s=0)
    # Unlike the command, the request does not rebuild the models that have the erased input.
    raw_admin = RawClient(first, first.admin_token, prefix)
    assert "c" in raw_admin.send("DELETE", f"{erased_id}/data?confirm={erased_id}").json
    wait_until(lambda: is_expired(lambda: first.admin.get_lineage(name, "c", 1)), "the receipts have expired")
    run_command(first, "federation", "backup", name, path)
    with LocalCluster(1) as cluster:
        restore_and_audit(cluster, name, path)
        cluster.admin.delete_federation(name, confirm=name)
        run_command(first, "federation", "move", name, "--to", cluster.admin_path)
        assert is_expired(lambda: cluster.admin.get_lineage(name, "c", 1))
        model = clients["c"].get_model()
        assert model.version == 2 and erased_id not in [entry.client_id for entry in model.lineage]


def overwrite_payload(cluster, payload):
    cluster.stop_node(0)
    paths = [path for path in cluster.get_data_directory(0).rglob("*") if path.is_file()]
    (path,) = [path for path in paths if payload in path.read_bytes()]
    with path.open("r+b") as file:
        file.seek(file.read().index(payload))
        file.write(bytes(len(payload)))
    cluster.start_node(0)


def test_lost_upload_is_named_and_blocks_no_backup_or_move(second, tmp_path):
    path = tmp_path / "chain.backup"
    with LocalCluster(1) as cluster:
        clients = create_history(cluster, "lost")
        run_command(cluster, "federation", "backup", "lost", path)
        whole_backup = path.read_bytes()
        overwrite_payload(cluster, cluster.admin.get_upload("lost", "b", 2).popitem()[1].tobytes()[:1000])
        for _ in range(2):
            assert "upload 2 of client b is lost" in run_command(
                cluster, "federation", "backup", "lost", path
            )
        assert [each.read_bytes() for each in tmp_path.glob("chain.backup.*")] == [whole_backup]
        assert "upload 2 of client b is lost" in run_command(None, "federation", "verify-backup", path)
        with LocalCluster(1) as replacement:
            restore_and_audit(replacement, "lost", path)

        output = run_command(cluster, "federation", "move", "lost", "--to", second.admin_path)
        assert "upload 2 of client b is lost" in output
        models = {client_id: client.get_model() for client_id, client in clients.items()}
        assert [(model.version, len(model.lineage)) for model in models.values()] == [(2, 3), (3, 0), (3, 2)]
        assert sync_client(clients["b"], 20).receipt.sequence == 3
    assert audit_uploads(second.admin).failures == []
    second.admin.delete_federation("lost", confirm="lost")


def test_backup_replaces_only_a_backup_of_the_same_federation(first, backup_path, name, tmp_path):
    first.create_federation(name, WORKLOAD.initial_parameters)
    metric_name = ("fedkin_backup_timestamp_seconds", name)
    for path in (first.admin_path, backup_path):
        content = path.read_bytes()
        assert "choose another file" in run_command(first, "federation", "backup", name, path, exit_code=1)
        assert path.read_bytes() == content
    assert read_metrics(first)[metric_name] == 0
    (path := tmp_path / "empty").touch()
    for _ in range(2):
        run_command(first, "federation", "backup", name, path)
    assert read_metrics(first)[metric_name] == pytest.approx(transfer.verify_backup(path)[1].time_s, abs=1e-3)


def test_backup_and_rotation_replace_the_target_of_a_symbolic_link(first, name, tmp_path):
    create_history(first, name)
    (volume := tmp_path / "volume").mkdir()
    for file_name in ("backup", "a.toml", "initial"):
        (tmp_path / file_name).symlink_to(volume / file_name)
    for _ in range(2):
        run_command(first, "client", "rotate", name, "a", "--output-directory", tmp_path)
        summary = transfer.back_up_federation(first.admin, name, tmp_path / "backup")
        assert transfer.verify_backup(volume / "backup")[1] == summary
        token = load_credentials(volume / "a.toml").token
        assert first.admin.find_client(name, "a").token_hash == hash_token(token)
    save_parameters(WORKLOAD.initial_parameters, tmp_path / "initial")
    assert sorted(path.name for path in volume.iterdir()) == ["a.toml", "backup", "initial"]
    volume.rename(tmp_path / "unmounted")
    assert "cannot write" in run_command(
        first, "federation", "backup", name, tmp_path / "backup", exit_code=1
    )


def test_restore_refuses_a_file_that_is_replaced_after_its_check(first, second, name, tmp_path):
    create_history(first, name)
    transfer.back_up_federation(first.admin, name, path := tmp_path / "backup")
    with (
        StallingAdmin(
            second, b"/import", lambda: transfer.back_up_federation(first.admin, name, path)
        ) as admin,
        pytest.raises(ConflictError, match="was replaced"),
    ):
        transfer.restore_federation(admin, path)
    transfer.restore_federation(second.admin, path, replaces=True)


def test_restore_replaces_nothing_in_a_cluster_of_an_earlier_release(first, name, tmp_path, monkeypatch):
    create_history(first, name)
    transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    old_status = replace(first.admin.get_phase(name), archive_state=None)
    monkeypatch.setattr(first.admin, "find_phase", lambda name: old_status)
    with pytest.raises(ConflictError, match="upgrade the cluster"):
        transfer.restore_federation(first.admin, tmp_path / "backup", replaces=True)
    assert first.admin.get_phase(name).phase == "active"


def test_overlapping_backup_to_the_same_file_is_refused_and_the_first_completes(
    first, name, tmp_path, monkeypatch
):
    create_history(first, name)
    path, outputs, read_page = tmp_path / "backup", [], ExportStream.read_page

    def run_other_backups(export):
        monkeypatch.setattr(ExportStream, "read_page", read_page)
        transfer.back_up_federation(first.admin, name, tmp_path / "other")
        for _ in range(2):
            try:
                transfer.back_up_federation(first.admin, name, path)
            except ConflictError as error:
                outputs.append(str(error))
        return read_page(export)

    monkeypatch.setattr(ExportStream, "read_page", run_other_backups)
    assert transfer.back_up_federation(first.admin, name, path) == transfer.verify_backup(path)[1]
    assert ["another backup is writing" in output for output in outputs] == [True, True]
    assert sorted(each.name for each in tmp_path.iterdir()) == ["backup", "other"]


def test_backup_needs_no_file_locks(first, name, tmp_path, monkeypatch):
    def set_lock(descriptor, is_locked):
        raise OSError(errno.ENOLCK, "No locks available")

    create_history(first, name)
    summary = transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    with monkeypatch.context() as patches:
        patches.setattr("fedkin.protocol.file_lock._set_lock", set_lock)
        write_backup(tmp_path / "copy", read_backup(tmp_path / "backup"))
    assert transfer.verify_backup(tmp_path / "copy")[1] == summary
