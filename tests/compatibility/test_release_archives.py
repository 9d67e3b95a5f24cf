"""Every later version must open the archives of `write_release_fixture` whole."""

import contextlib
import shutil
from pathlib import Path

import msgspec
import numpy as np
import pytest

from fedkin import AuthenticationError, Client
from fedkin.client.admin.audit import audit_model, audit_uploads
from fedkin.forecast.agent_state import load_export_record, load_model, load_or_create_secret
from fedkin.testing import LocalCluster
from tests.compatibility.fixed_ports import lock_fixed_ports
from tests.compatibility.write_cluster_fixture import RecordedSync, create_parameters
from tests.compatibility.write_release_fixture import (
    BACKUP_SEQUENCE,
    CLIENT_IDS,
    DOWN_NODE,
    ENCODINGS,
    NODE_COUNT,
    OUTBOX_SEQUENCE,
    REVOKED_ID,
    get_client_paths,
    run_store_cycle,
)
from tests.transfer.commands import run_command

CHANGE_LOG_RELEASES = ["0.2.0", "0.3.0", "9cf71ff", "6ea3d8a", "1bf1886", "0.4.0"]
"""The hashes are the commits that wrote versions 4 to 6 of the log, the ledger and the peer protocol."""
RELEASES = [*CHANGE_LOG_RELEASES, "0.5.0", "0.5.1"]
# The values are below 1.1, and a step of the encoding int8 is at most 1/64 of that.
TOLERANCES = {"float32": 0, "int8": 1.1 / 64}


@pytest.fixture(params=RELEASES)
def release(request):
    return request.param


@pytest.fixture
def directory(release, tmp_path):
    shutil.unpack_archive(Path(__file__).with_name(f"{release}.zip"), tmp_path)
    return tmp_path


@pytest.fixture
def syncs(directory):
    """By federation."""
    return msgspec.json.decode((directory / "expected.json").read_bytes(), type=dict[str, list[RecordedSync]])


def check_upload(admin, federation, client_id, sequence):
    stored, expected = (
        admin.get_upload(federation, client_id, sequence),
        create_parameters(client_id, sequence),
    )
    np.testing.assert_allclose(stored["weight"], expected["weight"], rtol=0, atol=TOLERANCES[federation])
    assert stored["step"] == sequence


def check_syncs(admin, federation, syncs):
    """Read back every upload and lineage, and recompute every model bit for bit."""
    assert syncs
    for sync in syncs:
        check_upload(admin, federation, sync.receipt.client_id, sync.receipt.sequence)
        audit = audit_model(admin, federation, sync.receipt.client_id, sync.version)
        assert (audit.problems, audit.recomputed_digest, audit.model.lineage) == (
            [],
            sync.digest,
            sync.lineage,
        )


def check_clients(cluster, federation, syncs):
    latest = {sync.receipt.client_id: sync for sync in syncs}
    for client_id in CLIENT_IDS[1:]:
        credentials_path, state_directory = get_client_paths(cluster.directory, federation, client_id)
        # The first directory has the model cached. With an empty one, the nodes recompute it.
        for each in state_directory, state_directory.with_suffix(".empty"):
            with Client.from_credentials(credentials_path, each) as client:
                model = client.get_model()
            assert (model.version, model.digest) == (latest[client_id].version, latest[client_id].digest)

    # Client a first completes the upload in its outbox. Its neighbors come from the stored profiles.
    with Client.from_credentials(*get_client_paths(cluster.directory, federation, "a")) as client:
        model = client.sync(create_parameters("a", OUTBOX_SEQUENCE + 1))
    assert model.receipt.sequence == OUTBOX_SEQUENCE + 1
    assert {entry.client_id for entry in model.lineage} == set(CLIENT_IDS)
    assert audit_model(cluster.admin, federation, "a").problems == []
    check_upload(cluster.admin, federation, "a", OUTBOX_SEQUENCE)

    paths = get_client_paths(cluster.directory, federation, REVOKED_ID)
    with Client.from_credentials(*paths) as client, pytest.raises(AuthenticationError):
        client.get_model()


def check_store(directory):
    state_directory = directory / "store.state"
    assert load_model(state_directory / "adopted_model.msgpack").cloud_version is not None
    assert load_model(state_directory / "cloud_model.msgpack").cloud_version == 1
    assert load_export_record(state_directory / "export.msgpack")
    secret_path = state_directory / "secret.msgpack"
    secret_file = secret_path.read_bytes()
    assert "synced to version 2" in run_store_cycle(directory)
    assert load_or_create_secret(secret_path).key in secret_file


def test_cluster_and_state_directories_open_whole(directory, syncs):
    # An upgrade keeps the files in place. With the markers, nodes take these copies for a restore.
    for path in directory.glob("node-*/data/disk-marker.1"):
        path.unlink()
    with (
        lock_fixed_ports("release"),
        contextlib.closing(LocalCluster(NODE_COUNT, directory=directory)) as cluster,
    ):
        for index in range(NODE_COUNT):
            cluster.start_node(index, wait=False)
        cluster.wait_until_ready()
        audit = audit_uploads(cluster.admin)
        assert (audit.upload_count, audit.failures) == (1 + sum(map(len, syncs.values())), [])

        for index in DOWN_NODE + 1, DOWN_NODE + 3:
            cluster.kill_node(index)
        for federation in ENCODINGS:
            check_syncs(cluster.admin, federation, syncs[federation])
            check_clients(cluster, federation, syncs[federation])
        check_store(directory)
        for index in range(NODE_COUNT):
            cluster.kill_node(index)


def test_backups_restore_with_the_later_revocation(release, directory, syncs):
    has_change_log = release in CHANGE_LOG_RELEASES
    # The resumption asks the archived addresses, at which another test runs the owner.
    with (
        lock_fixed_ports("release"),
        LocalCluster(1, **{} if has_change_log else {"archive": directory / "archive"}) as cluster,
    ):
        if has_change_log:
            shutil.copy(directory / "admin.changes.jsonl", cluster.directory)
        for federation in ENCODINGS:
            run_command(cluster, "federation", "restore", directory / f"{federation}.backup")
            arguments = "federation", "resume", federation, "--take-over", "--confirm", federation
            assert f"revoked: {REVOKED_ID}" in run_command(cluster, *arguments, exit_code=1)
            run_command(cluster, *arguments, "--trust-credentials")
            included = [sync for sync in syncs[federation] if sync.receipt.sequence <= BACKUP_SEQUENCE]
            check_syncs(cluster.admin, federation, included)
            clients = cluster.admin.list_clients(federation)
            assert [client.client_id for client in clients if not client.token_hash] == [REVOKED_ID]
