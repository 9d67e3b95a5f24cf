"""Every later version must open the clusters of `write_history_fixture` whole, through public interfaces."""

import urllib.request

import msgspec
import numpy as np
import pytest

from fedkin import AuthenticationError
from fedkin.client.admin.audit import audit_model, audit_uploads
from fedkin.client.credentials import load_credentials
from fedkin.protocol.errors import ExpiredError
from fedkin.protocol.messages import Receipt
from fedkin.protocol.schema import compute_digest
from fedkin.testing.node_process import wait_until
from tests.compatibility.minority_faults import start_with_fault
from tests.compatibility.write_cluster_fixture import (
    create_parameters,
    list_unconverted_nodes,
    wait_for_ready_nodes,
)
from tests.compatibility.write_history_fixture import (
    ERASED_ID,
    EXPIRING_FEDERATION,
    IDLE_ID,
    get_credentials_path,
    get_next_sequence,
    open_client,
    record_sync,
)

# The values are below 1.1, and a step of the encoding int8 is at most 1/64 of that.
TOLERANCES = {"float32": 0, "int8": 1.1 / 64}


def get_latest(items):
    """Return the last receipt or model of each client."""
    return {item.client_id: item for item in items}


def list_retained_receipts(federation, history):
    if federation != EXPIRING_FEDERATION:
        return history.receipts
    inputs = [entry for model in get_latest(history.models).values() for entry in model.lineage]
    digests = {each.digest for each in [*inputs, *get_latest(history.receipts).values()]}
    return [receipt for receipt in history.receipts if receipt.digest in digests]


def repeat_upload(cluster, federation, receipt, body):
    """Send an upload again, as a client whose acknowledgement was lost, and return the new receipt."""
    token = load_credentials(get_credentials_path(cluster.directory, federation, receipt.client_id)).token
    endpoint = next(url for index, url in enumerate(cluster.endpoints) if cluster.is_node_running(index))
    request = urllib.request.Request(
        f"{endpoint}/v1/federations/{federation}/clients/{receipt.client_id}/uploads/{receipt.sequence}",
        body,
        {"Authorization": f"Bearer {token}", "Content-Type": "application/octet-stream"},
        method="PUT",
    )
    with urllib.request.urlopen(request, timeout=60) as response:
        return msgspec.json.decode(response.read(), type=Receipt)


def check_uploads(cluster, federation, history):
    schema = cluster.admin.get_shapes(federation).get_schema(0)
    tolerance = TOLERANCES[cluster.admin.get_federation(federation).settings.encoding]
    for receipt in list_retained_receipts(federation, history):
        client_id, sequence = receipt.client_id, receipt.sequence
        payload = schema.pack(cluster.admin.get_stored_upload(federation, client_id, sequence))
        assert compute_digest(payload) == receipt.digest
        expected = create_parameters(client_id, sequence)["weight"]
        np.testing.assert_allclose(schema.decode(payload)["weight"], expected, rtol=0, atol=tolerance)
        assert repeat_upload(cluster, federation, receipt, schema.header + payload.tobytes()) == receipt


def check_models(cluster, federation, history):
    for model in history.models:
        assert cluster.admin.get_lineage(federation, model.client_id, model.version) == model
    latest_receipts = get_latest(history.receipts)
    for client_id, expected in get_latest(history.models).items():
        audit = audit_model(cluster.admin, federation, client_id)
        assert (audit.problems, audit.model) == ([], expected)
        with open_client(cluster, federation, client_id) as client:
            model = client.get_model()
        if expected.lineage[0].digest == latest_receipts[client_id].digest:
            assert (model.version, model.digest) == (expected.version, expected.digest)
        else:
            assert model.version == expected.version + 1
            check_new_model(cluster, federation, history, client_id, model)
            history.models.append(cluster.admin.get_lineage(federation, client_id, model.version))


def check_new_model(cluster, federation, history, client_id, model):
    """All clients are alike, so the model must blend the latest upload of each."""
    latest_digests = [receipt.digest for receipt in get_latest(history.receipts).values()]
    assert sorted(entry.digest for entry in model.lineage) == sorted(latest_digests)
    audit = audit_model(cluster.admin, federation, client_id, model.version)
    assert (audit.problems, audit.recomputed_digest) == ([], model.digest)


def check_erased_and_idle_clients(cluster, federation, history):
    for receipt in history.erased_receipts:
        with pytest.raises(ExpiredError):
            cluster.admin.get_upload(federation, ERASED_ID, receipt.sequence)
    with open_client(cluster, federation, ERASED_ID) as client, pytest.raises(AuthenticationError):
        client.get_model()
    with open_client(cluster, federation, IDLE_ID) as client:
        assert client.get_model().version == 0


def check_cluster(cluster, histories, syncing_id):
    """Read everything back, and add one new sync to each history."""
    for federation, history in histories.items():
        check_uploads(cluster, federation, history)
        check_models(cluster, federation, history)
        if history.erased_receipts:
            check_erased_and_idle_clients(cluster, federation, history)
        sequence, previous = get_next_sequence(history, syncing_id), get_latest(history.models)[syncing_id]
        with open_client(cluster, federation, syncing_id) as client:
            record_sync(history, model := client.sync(create_parameters(syncing_id, sequence)))
        assert (model.receipt.sequence, model.version) == (sequence, previous.version + 1)
        check_new_model(cluster, federation, history, syncing_id, model)


@pytest.mark.parametrize(
    ("release", "node_count", "fault"),
    [
        ("0.2.0", 1, "none"),
        ("0.2.0", 3, "down"),
        ("0.2.0", 5, "none"),
        ("0.2.0", 5, "wiped"),
        ("0.2.0", 7, "wiped"),
        ("0.2.0", 9, "down"),
        ("0.1.0-then-0.2.0", 5, "down"),
        ("0.1.0-then-0.2.0", 9, "none"),
        ("0.3.0", 1, "none"),
        ("0.3.0", 9, "wiped"),
        ("0.4.0", 1, "none"),
        ("0.4.0", 9, "wiped"),
        ("0.5.0", 1, "none"),
        ("0.5.0", 9, "wiped"),
        ("0.5.1", 1, "none"),
        ("0.5.1", 9, "wiped"),
    ],
)
def test_released_history_opens_whole(cluster, histories, node_count, fault):
    assert node_count <= 3 or all(histories[encoding].second_trip_receipts for encoding in TOLERANCES)
    # These nodes were up until the end. Without them, only node 0 has the last uploads.
    minority = start_with_fault(cluster, fault)
    check_cluster(cluster, histories, "g")
    assert fault != "down" or list_unconverted_nodes(cluster) == list(range(node_count))

    for index in minority if fault == "down" else ():
        cluster.start_node(index, wait=False)
    wait_for_ready_nodes(cluster, node_count)
    wait_until(lambda: not list_unconverted_nodes(cluster), "every node has deleted its old segments")
    audit = audit_uploads(cluster.admin)
    assert audit.failures == []
    assert audit.upload_count >= sum(len(list_retained_receipts(*each)) for each in histories.items())

    # After the repair, the other nodes must have everything without node 0.
    for index in range(node_count // 2):
        cluster.wipe_node(index)
    check_cluster(cluster, histories, "e")
