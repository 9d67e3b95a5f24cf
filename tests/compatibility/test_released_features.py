"""Every later version must open the fixtures of `write_feature_fixture` whole, through public interfaces."""

import contextlib
import tarfile

import msgspec
import pytest

from fedkin import AuthenticationError, FedkinError, ModelReplacedError
from fedkin.client.admin import AdminClient
from fedkin.client.admin.audit import audit_model, audit_uploads
from fedkin.testing import LocalCluster
from tests.compatibility.fixed_ports import lock_fixed_ports
from tests.compatibility.write_cluster_fixture import create_parameters, wait_for_ready_nodes
from tests.compatibility.write_feature_fixture import (
    COPIED_ID,
    EXTENDED_ID,
    FEDERATION,
    FIT_CALL_COUNT,
    FIT_ID,
    KEYED_ID,
    LOCK_NAME,
    NODE_COUNT,
    PARTITIONED_ID,
    REVOKED_ID,
    ROLLED_BACK_ID,
    SYNC_KEY,
    ZONES,
    ExpectedState,
    fit_client,
    get_fixture_path,
    open_client,
)
from tests.transfer.commands import resume_federation, run_command

RELEASES = ["0.5.0", "0.5.1"]


@pytest.fixture(params=RELEASES)
def directory(request, tmp_path):
    with tarfile.open(get_fixture_path(request.param)) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path


@pytest.fixture
def expected(directory):
    return msgspec.json.decode((directory / "expected.json").read_bytes(), type=ExpectedState)


def check_models(admin, models):
    """Read back every lineage, and recompute every model bit for bit from its uploads."""
    assert models
    for model in models:
        audit = audit_model(admin, FEDERATION, model.client_id, model.version)
        assert (audit.problems, audit.recomputed_digest, audit.model) == ([], model.digest, model)


def check_clients(admin):
    clients = admin.list_clients(FEDERATION)
    assert [client.client_id for client in clients if not client.token_hash] == [REVOKED_ID]
    assert [client.client_id for client in clients if client.partition] == [PARTITIONED_ID]
    assert "added" in admin.get_initial_parameters(FEDERATION)


def check_tokens(cluster, expected):
    operations = {(entry.entry_id, entry.operation) for entry in cluster.admin.iterate_audit_log()}
    assert operations >= set(expected.audit_operations) > set()
    with AdminClient(cluster.endpoints, expected.tokens["owner"]) as owner:
        assert owner.get_upload(FEDERATION, KEYED_ID, 1)["step"] == 1
    with AdminClient(cluster.endpoints, expected.tokens["viewer"]) as viewer:
        assert viewer.list_clients(FEDERATION)
        with pytest.raises(FedkinError) as error:
            viewer.get_upload(FEDERATION, KEYED_ID, 1)
        assert error.value.code == "permission_denied"
    with (
        AdminClient(cluster.endpoints, expected.tokens["revoked"]) as revoked,
        pytest.raises(AuthenticationError),
    ):
        revoked.list_clients(FEDERATION)


def check_state_directories(directory, expected):
    """Each client has renewed its token, so the one in its credentials file is invalid."""
    receipts = {receipt.client_id: receipt for receipt in expected.receipts}
    models = {model.client_id: model for model in expected.models}
    with open_client(directory, KEYED_ID) as client:
        assert client.sync(create_parameters(KEYED_ID, 6), key=SYNC_KEY).receipt == receipts[KEYED_ID]
    with open_client(directory, COPIED_ID) as client:
        model = client.get_model()
        assert (model.digest, model.replacement.kind) == (models[COPIED_ID].digest, "like")
    with open_client(directory, ROLLED_BACK_ID) as client:
        with pytest.raises(ModelReplacedError):
            client.sync(create_parameters(ROLLED_BACK_ID, 6))
        model = client.get_model()
        assert (model.digest, model.replacement.source_version) == (models[ROLLED_BACK_ID].digest, 3)
        assert client.sync(model.parameters).version == model.version + 1
    with open_client(directory, EXTENDED_ID) as client:
        model = client.sync(client.get_model().parameters)
        assert "added" in model.parameters and KEYED_ID in {entry.client_id for entry in model.lineage}
    with open_client(directory, PARTITIONED_ID) as client:
        assert len(client.sync(create_parameters(PARTITIONED_ID, 6)).lineage) == 1
    with open_client(directory, FIT_ID) as client:
        assert client.load_fit_parameters()["weight"].tolist() == expected.fit_weights
        assert fit_client(client, FIT_CALL_COUNT - 1).version == FIT_CALL_COUNT
        assert fit_client(client, FIT_CALL_COUNT).version == FIT_CALL_COUNT + 1


def test_resized_cluster_and_state_directories_open_whole(directory, expected):
    # An upgrade keeps the files in place. With the markers, nodes take these copies for a restore.
    for path in directory.glob("node-*/data/disk-marker.1"):
        path.unlink()
    with (
        lock_fixed_ports(LOCK_NAME),
        contextlib.closing(LocalCluster(zones=ZONES, directory=directory)) as cluster,
    ):
        for index in range(NODE_COUNT):
            cluster.start_node(index, wait=False)
        wait_for_ready_nodes(cluster, NODE_COUNT)
        audit = audit_uploads(cluster.admin)
        assert (audit.upload_count, audit.failures) == (len(expected.receipts), [])

        # The two added nodes are then a majority of the rest.
        for index in 0, 1:
            cluster.kill_node(index)
        check_models(cluster.admin, expected.models)
        check_clients(cluster.admin)
        check_tokens(cluster, expected)
        check_state_directories(directory, expected)
        for index in range(NODE_COUNT):
            cluster.kill_node(index)


@pytest.mark.parametrize("source", ["archive", "file"])
def test_backup_restores_with_the_revocation_in_the_archive(directory, expected, source):
    is_file = source == "file"
    # The resumption asks the archived addresses, at which another test runs the owner.
    with lock_fixed_ports(LOCK_NAME), LocalCluster(1, archive=directory / "archive") as cluster:
        arguments = [directory / f"{FEDERATION}.backup"] if is_file else ["--from-archive", FEDERATION]
        run_command(cluster, "federation", "restore", *arguments)
        # The unpacked archive is a copy, whose original could have later records.
        resume_federation(cluster, FEDERATION, "--trust-credentials")
        check_models(cluster.admin, expected.models[: expected.backup_model_count if is_file else None])
        check_clients(cluster.admin)
