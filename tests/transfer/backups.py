"""Builds federations with a history, and backups with valid checksums around wrong content."""

import msgspec
from msgspec.structs import replace

from faults.workload import Workload
from fedkin.client.transfer.backup_file import read_backup, write_backup
from fedkin.ledger.state import ClientRow, Model
from fedkin.protocol.transfer import PageRows, UploadBatch

WORKLOAD = Workload(2000)


def sync_client(client, nonce):
    return client.sync(WORKLOAD.create_parameters("same-group", nonce))


def create_history(cluster, name, client_ids="abc", sync_count=2, **settings):
    """Let similar clients sync in turn, so that the models have neighbors. Return the clients by id."""
    cluster.create_federation(name, WORKLOAD.initial_parameters, **settings)
    clients = {each: cluster.create_client(name, each, timeout_s=60) for each in client_ids}
    for nonce, client in enumerate([*clients.values()] * sync_count):
        sync_client(client, nonce)
    for client in clients.values():
        client.transport.timeout_s = 2  # For the calls that a test expects to fail.
    return clients


def rewrite_backup(path, new_path, change_frame):
    """`change_frame` returns None to remove a frame."""
    frames = [change_frame(frame) for frame in read_backup(path)]
    write_backup(new_path, [frame for frame in frames if frame is not None])
    return new_path


def change_rows(field, change_row):
    """Return a `change_frame` that calls `change_row` with the index and the value of each row of `field`."""
    row_type = {"clients": ClientRow, "models": Model}[field]

    def change_frame(frame):
        if not isinstance(frame, PageRows):
            return frame
        rows = [msgspec.msgpack.decode(row, type=row_type) for row in getattr(frame, field)]
        return replace(
            frame, **{field: [msgspec.msgpack.encode(change_row(*each)) for each in enumerate(rows)]}
        )

    return change_frame


def rename_client(client, client_id):
    upload = client.upload and replace(client.upload, client_id=client_id)
    model = client.model and replace(client.model, client_id=client_id)
    return replace(client, client_id=client_id, upload=upload, model=model)


def remove_payloads(is_removed):
    """Return a `change_frame` that makes the uploads with a matching receipt look expired."""

    def change_frame(frame):
        if not isinstance(frame, UploadBatch):
            return frame
        uploads = [replace(each, is_retained=not is_removed(each.receipt)) for each in frame.uploads]
        payloads = {each.upload_id: frame.payloads[each.upload_id] for each in uploads if each.is_retained}
        return replace(frame, uploads=uploads, payloads=payloads)

    return change_frame
