"""Every later version must open a release's clusters whole, also while a minority is down or wiped."""

import contextlib
import tarfile
import urllib.request

import msgspec
import numpy as np
import pytest

from fedkin import Client
from fedkin.protocol.completeness import has_all_neighbors
from fedkin.protocol.messages import Receipt
from fedkin.protocol.schema import Schema
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.compatibility.fixed_ports import lock_fixed_ports
from tests.compatibility.minority_faults import start_with_fault
from tests.compatibility.write_cluster_fixture import (
    CLIENT_IDS,
    FEDERATION,
    RecordedSync,
    create_parameters,
    get_fixture_path,
    list_unconverted_nodes,
    wait_for_ready_nodes,
)

RELEASES = ["0.1.0"]


@pytest.fixture(params=RELEASES)
def cluster(request, node_count, tmp_path):
    """The unpacked cluster, with no node started."""
    with tarfile.open(get_fixture_path(request.param, node_count)) as archive:
        archive.extractall(tmp_path, filter="data")
    with (
        lock_fixed_ports(node_count),
        contextlib.closing(LocalCluster(node_count, directory=tmp_path)) as cluster,
    ):
        yield cluster
        for index in range(node_count):
            cluster.kill_node(index)


def open_client(cluster, client_id):
    directory = cluster.directory
    return Client.from_credentials(
        directory / f"{client_id}.toml", directory / "clients" / FEDERATION / client_id
    )


def repeat_upload(cluster, receipt):
    """Send an upload again, as a client whose acknowledgement was lost, and return the new receipt."""
    parameters = create_parameters(receipt.client_id, receipt.sequence)
    schema = Schema.from_parameters(parameters)
    token = msgspec.toml.decode((cluster.directory / f"{receipt.client_id}.toml").read_bytes())["token"]
    endpoint = next(url for index, url in enumerate(cluster.endpoints) if cluster.is_node_running(index))
    request = urllib.request.Request(
        f"{endpoint}/v1/federations/{FEDERATION}/clients/{receipt.client_id}/uploads/{receipt.sequence}",
        schema.header + schema.pack(parameters).tobytes(),
        {"Authorization": f"Bearer {token}", "Content-Type": "application/octet-stream"},
        method="PUT",
    )
    with urllib.request.urlopen(request, timeout=60) as response:
        return msgspec.json.decode(response.read(), type=Receipt)


def check_blend(model):
    assert model.omitted_weight == 0
    inputs = [create_parameters(entry.client_id, entry.sequence)["weight"] for entry in model.lineage]
    expected = np.array([entry.weight for entry in model.lineage]) @ np.array(inputs, np.float64)
    np.testing.assert_allclose(model.parameters["weight"], expected, atol=1e-6)


def check_syncs(cluster, syncs):
    """Read back every upload, receipt and lineage of `syncs`, and every client's latest model."""
    for sync in {sync.receipt.client_id: sync for sync in syncs}.values():
        with open_client(cluster, sync.receipt.client_id) as client:
            model = client.get_model()
        assert (model.version, model.digest, model.lineage) == (sync.version, sync.digest, sync.lineage)
        check_blend(model)
    for sync in syncs:
        client_id, sequence = sync.receipt.client_id, sync.receipt.sequence
        info = cluster.admin.get_lineage(FEDERATION, client_id, sync.version)
        assert (info.digest, info.lineage) == (sync.digest, sync.lineage)
        stored = cluster.admin.get_upload(FEDERATION, client_id, sequence)
        np.testing.assert_equal(stored, create_parameters(client_id, sequence))
        assert repeat_upload(cluster, sync.receipt) == sync.receipt


def sync_client(cluster, syncs, client_id):
    """Sync a new upload, whose model must blend a released upload of each stage, and add it to `syncs`."""
    latest = {sync.receipt.client_id: sync for sync in syncs}
    with open_client(cluster, client_id) as client:
        model = client.sync(create_parameters(client_id, latest[client_id].receipt.sequence + 1))
    assert model.version == latest[client_id].version + 1
    assert has_all_neighbors(model.lineage)
    assert {entry.sequence for entry in model.lineage[1:]} >= {1, 2, 3, 4}
    check_blend(model)
    syncs.append(RecordedSync(model.receipt, model.version, model.digest, model.lineage))


@pytest.mark.parametrize(
    ("node_count", "fault"),
    [(1, "none"), (3, "wiped"), (5, "none"), (5, "down"), (5, "wiped"), (7, "wiped"), (9, "down")],
)
def test_released_cluster_opens_whole(cluster, node_count, fault):
    syncs = msgspec.json.decode((cluster.directory / "expected.json").read_bytes(), type=list[RecordedSync])
    # These nodes were up in every stage. Without them, only node 0 has fragments of the last stage.
    minority = start_with_fault(cluster, fault)
    check_syncs(cluster, syncs)
    sync_client(cluster, syncs, CLIENT_IDS[0])
    assert fault != "down" or list_unconverted_nodes(cluster) == list(range(node_count))

    # After the repair, the other nodes must have everything without node 0.
    for index in minority if fault == "down" else ():
        cluster.start_node(index, wait=False)
    wait_for_ready_nodes(cluster, node_count)
    wait_until(lambda: not list_unconverted_nodes(cluster), "every node has deleted its old segments")
    for index in range(node_count // 2):
        cluster.kill_node(index)
    check_syncs(cluster, syncs)
    sync_client(cluster, syncs, CLIENT_IDS[2])
