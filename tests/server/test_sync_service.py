"""The sync path on real clusters: blends, lazy models, lost slices, retention and limits."""

import json
from concurrent.futures import ThreadPoolExecutor

import ml_dtypes
import numpy as np
import pytest

from fedkin.protocol.completeness import has_all_neighbors
from fedkin.protocol.errors import ConflictError, ExpiredError, NotFoundError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient

TIMEOUT_S = 120


def create_parameters(generator, size=3001):
    return {
        "weight": generator.normal(size=size).astype(np.float32),
        "double": generator.normal(size=5),
        "half": generator.normal(size=33).astype(np.float16),
        "bfloat16": generator.normal(size=7).astype(ml_dtypes.bfloat16),
        "counter": np.array(generator.integers(1000)),
    }


def assert_lineage_reproduces_model(model, uploads):
    inputs = [(entry.weight, uploads[entry.client_id, entry.sequence]) for entry in model.lineage]
    assert sum(weight for weight, _ in inputs) == pytest.approx(1)
    for name, tolerance in {"weight": 1e-6, "double": 1e-12, "half": 2e-3, "bfloat16": 2e-2}.items():
        expected = sum(weight * parameters[name].astype(np.float64) for weight, parameters in inputs)
        np.testing.assert_allclose(model.parameters[name].astype(np.float64), expected, atol=tolerance)
    assert model.parameters["counter"] == inputs[0][1]["counter"]


class Fleet:
    def __init__(self, cluster, name, client_count=6, size=3001, **settings):
        self.generator, self.size, self.uploads = np.random.default_rng(0), size, {}
        cluster.create_federation(name, create_parameters(self.generator, size), **settings)
        self.clients = {
            f"c{index}": cluster.create_client(name, f"c{index}", timeout_s=TIMEOUT_S)
            for index in range(client_count)
        }

    def sync_all(self):
        models = []
        for client_id, client in self.clients.items():
            parameters = create_parameters(self.generator, self.size)
            models.append(client.sync(parameters))
            self.uploads[client_id, models[-1].receipt.sequence] = parameters
            assert_lineage_reproduces_model(models[-1], self.uploads)
        return models

    def read_digests(self):
        return [client.get_model().digest for client in self.clients.values()]


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(3) as cluster:
        yield cluster


def test_read_after_a_plain_upload_builds_one_model_from_later_uploads(cluster):
    fleet = Fleet(cluster, "lazy")
    for client_id, client in fleet.clients.items():
        parameters = create_parameters(fleet.generator)
        fleet.uploads[client_id, client.upload(parameters).sequence] = parameters
    model = fleet.clients["c0"].get_model()
    assert model.version == 1
    assert len(model.lineage) > 1
    assert_lineage_reproduces_model(model, fleet.uploads)
    assert fleet.clients["c0"].get_model().lineage == model.lineage
    with pytest.raises(NotFoundError, match="versions 0 to 1"):
        fleet.clients["c0"].get_lineage(2)


def test_model_larger_than_a_log_entry(cluster):
    fleet = Fleet(cluster, "large", client_count=3, size=2_000_000)
    assert [model.digest for model in fleet.sync_all()] == fleet.read_digests()


def test_creating_a_federation_again_is_idempotent_or_a_conflict(cluster):
    parameters = {"w": np.ones(3, np.float32)}
    assert cluster.create_federation("twice", parameters) == cluster.create_federation("twice", parameters)
    with pytest.raises(ConflictError, match="other initial parameters"):
        cluster.create_federation("twice", {"w": np.zeros(3, np.float32)})


def test_revoked_client_is_in_no_new_lineage(cluster):
    fleet = Fleet(cluster, "revoked")
    assert any(entry.client_id == "c0" for model in fleet.sync_all()[1:] for entry in model.lineage)
    cluster.admin.revoke_client("revoked", "c0")
    del fleet.clients["c0"]
    fleet.read_digests()
    assert all(entry.client_id != "c0" for model in fleet.sync_all() for entry in model.lineage)


def test_expired_bytes_and_lineages_are_reported_and_current_models_stay_readable(cluster):
    fleet = Fleet(cluster, "expiry", upload_retention_s=1, history_retention_s=1)
    for _ in range(3):
        models = fleet.sync_all()

    def is_expired(read):
        try:
            read("expiry", "c0", 1)
        except ExpiredError:
            return True
        return False

    wait_until(lambda: is_expired(cluster.admin.get_upload), "the upload has expired", TIMEOUT_S)
    wait_until(lambda: is_expired(cluster.admin.get_lineage), "the lineage has expired", TIMEOUT_S)
    assert fleet.read_digests() == [model.digest for model in models]


def test_slice_is_decoded_when_all_of_its_holders_are_lost():
    with LocalCluster(7) as cluster:
        fleet = Fleet(cluster, "f")
        expected_digests = [model.digest for model in fleet.sync_all()]
        for node_index in (1, 3, 5):
            cluster.kill_node(node_index)
        assert fleet.read_digests() == expected_digests
        assert all(len(model.lineage) > 1 and has_all_neighbors(model.lineage) for model in fleet.sync_all())


def test_blends_are_complete_when_the_cache_holds_almost_nothing():
    with LocalCluster(3, node_settings={"cache_bytes": 10_000}) as cluster:
        fleet = Fleet(cluster, "f")
        fleet.sync_all()
        models = fleet.sync_all()
        assert all(len(model.lineage) > 1 and has_all_neighbors(model.lineage) for model in models)
        assert fleet.read_digests() == [model.digest for model in models]
        assert all(node.cache_bytes <= 10_000 for node in cluster.admin.get_cluster_status().nodes)


def test_administrator_reads_the_pending_model_of_a_revoked_client_after_a_restart():
    with LocalCluster(1) as cluster:
        fleet = Fleet(cluster, "f", client_count=1)
        fleet.clients["c0"].upload(create_parameters(fleet.generator))
        cluster.admin.revoke_client("f", "c0")
        position = cluster.admin.get_cluster_status().nodes[0].applied_position
        wait_until(
            lambda: cluster.admin.get_cluster_status().nodes[0].applied_position > position + 3,
            "the revocation is in a checkpoint",
        )
        cluster.stop_node(0)
        cluster.start_node(0)
        response = RawClient(cluster, cluster.admin_token).send("GET", "/v1/federations/f/clients/c0/model")
        assert response.status == 200, response.body


def test_concurrent_changes_of_different_settings_are_all_kept(cluster):
    cluster.create_federation(
        "settings", {"w": np.ones(3, np.float32)}, upload_retention_s=99, history_retention_s=99
    )
    names = ["neighbor_count", "upload_retention_s", "history_retention_s"]

    def change_setting(node_index, value):
        admin = RawClient(cluster, cluster.admin_token, "/v1/federations/settings", node_index)
        body = json.dumps({names[node_index]: value}).encode()
        wait_until(lambda: admin.send("PATCH", "/settings", body).status == 200, "the change is applied")

    with ThreadPoolExecutor(3) as executor:
        for value in range(100, 125):
            list(executor.map(change_setting, range(3), [value] * 3))
            settings = cluster.admin.get_federation("settings").settings
            assert [getattr(settings, name) for name in names] == [value] * 3
