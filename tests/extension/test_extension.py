"""`federation extend` on real nodes."""

import math

import numpy as np
import pytest
import safetensors.numpy
from click.testing import CliRunner

from fedkin import Client, InvalidUploadError, OutcomeUnknownError
from fedkin.cli import main
from fedkin.client.admin.audit import audit_model
from fedkin.client.parameters import save_parameters
from fedkin.protocol.messages import FederationSettings
from fedkin.server.sync.mixed_blender import MAX_BATCH_BYTES
from fedkin.testing import LocalCluster
from tests.client.fixtures import create_federation
from tests.client.test_slow_links import PARAMETER_COUNT, create_slow_client, start_slow_client, train
from tests.extension.fleet import EQUAL_WEIGHTS, SIZES, check_model, create_parameters, get_sizes
from tests.http.raw_client import RawClient

__all__ = ["create_federation"]


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(3, node_settings={"client_rate_per_s": 10_000}) as cluster:
        yield cluster


@pytest.fixture(params=["float32", "int8"])
def federation(request, cluster, create_federation):
    return create_federation(cluster, create_parameters(0), encoding=request.param, **EQUAL_WEIGHTS)


def extend(federation, shape_index):
    return federation.cluster.admin.extend_federation(federation.name, create_parameters(shape_index))


def test_clients_of_all_shapes_blend_with_each_other_and_keep_their_versions(cluster, federation):
    clients = {client_id: federation.create_client(client_id) for client_id in "abc"}
    initial = clients["a"].get_model()
    before = {key: each.sync(create_parameters(0, ord(key))) for key, each in clients.items()}
    extend(federation, 1)
    extend(federation, 2)
    assert clients["c"].get_model().digest == before["c"].digest
    for version in (2, 3):
        for shape_index, (client_id, client) in enumerate(clients.items()):
            model = client.sync(create_parameters(shape_index, version))
            assert (model.version, get_sizes(model.parameters)) == (version, SIZES[shape_index])
            shape_indexes = check_model(cluster.admin, federation.name, client_id, model, shape_index)
            assert version == 2 or shape_indexes == {0, 1, 2}
            new_process = federation.create_client(client_id, state_name=f"{client_id}{version}")
            assert get_sizes((read := new_process.get_model()).parameters) == SIZES[shape_index]
            assert read.digest == model.digest
    check_model(cluster.admin, federation.name, "c", earlier := clients["c"].get_model(version=1), 0)
    assert (earlier.digest, get_sizes(earlier.parameters)) == (before["c"].digest, SIZES[2])
    assert clients["c"].get_model(version=0).digest == initial.digest
    assert audit_model(cluster.admin, federation.name, "c", 0).problems == []


def test_program_selects_its_shape_whenever_it_was_enrolled(federation):
    old = federation.create_client("old")
    synced = old.sync(create_parameters(0, 1))
    extend(federation, 2)
    new = federation.create_client("new")
    np.testing.assert_equal(new.get_model().parameters, create_parameters(2))
    new.select_shape(create_parameters(0))
    np.testing.assert_equal(new.get_model().parameters, create_parameters(0))
    old.select_shape()
    for client in (old, federation.create_client("old")):
        model = client.get_model()
        assert (model.version, model.digest) == (1, synced.digest)
        np.testing.assert_equal(model.cloud_parameters, synced.cloud_parameters)
        np.testing.assert_equal(model.parameters["embedding"][:300], synced.parameters["embedding"])
        np.testing.assert_equal(model.parameters["embedding"][300:], create_parameters(2)["embedding"][300:])
    for call in (old.select_shape, old.sync):
        with pytest.raises(InvalidUploadError):
            call(create_parameters(1))
    credentials = federation.cluster.admin.rotate_client(federation.name, "old")
    with Client(credentials, federation.directory / "old") as rotated:
        assert rotated.sync(model.parameters).version == 2


def test_pending_and_keyed_uploads_survive_a_change_of_the_shape(federation):
    proxy = federation.create_proxy()
    client = federation.create_client(proxies=[proxy], timeout_s=1)
    first = federation.create_client().sync(create_parameters(0, 1), key="first")
    proxy.upload_faults = ["lose_response"] * 1000
    with pytest.raises(OutcomeUnknownError):
        client.sync(create_parameters(0, 2))
    extend(federation, 2)
    assert federation.create_client().sync(create_parameters(2, 3)).receipt.sequence == 3
    retry = federation.create_client().sync(create_parameters(0, 1), key="first")
    assert (retry.receipt, retry.version, get_sizes(retry.parameters)) == (first.receipt, 3, SIZES[0])
    assert federation.get_status().highest_sequence == 3


def test_fit_continues_with_its_private_models_in_another_shape(federation):
    def fit(client):
        return client.fit(
            lambda parameters, rows: parameters | {"embedding": (parameters["embedding"] + 1) / 2},
            lambda parameters, rows: float(np.mean((parameters["embedding"] - 1) ** 2)),
            20,
        )

    fit(client := federation.create_client())
    extend(federation, 2)
    assert get_sizes(fit(client).parameters) == SIZES[0]
    client.select_shape()
    assert get_sizes((model := fit(client)).parameters) == SIZES[2] and model.version == 3
    client.select_shape(create_parameters(0))
    assert get_sizes(fit(client).parameters) == SIZES[0]


def test_command_keeps_initial_values_and_changes_nothing_when_repeated(cluster, federation, tmp_path):
    def run_command(parameters):
        save_parameters(parameters, path := tmp_path / "model.safetensors")
        arguments = ["federation", "extend", federation.name, "--parameters", str(path)]
        return CliRunner().invoke(main, arguments, env={"FEDKIN_ADMIN_FILE": str(cluster.admin_path)})

    given = create_parameters(2, 5)
    assert "now has" in run_command(given).output
    info, initial = (
        cluster.admin.get_federation(federation.name),
        cluster.admin.get_initial_parameters(federation.name),
    )
    np.testing.assert_equal(initial["embedding"][:300], create_parameters(0)["embedding"])
    np.testing.assert_equal(initial["embedding"][300:], given["embedding"][300:])
    assert "already has" in run_command(create_parameters(2, 6)).output
    not_finite = given | {"more": np.full(2, np.nan)}
    for parameters in (create_parameters(1), given | {"output": np.zeros(200)}):
        result = run_command(parameters)
        assert result.exit_code == 1 and "do not extend" in result.output
    with pytest.raises(InvalidUploadError, match="NaN"):
        cluster.admin.extend_federation(federation.name, not_finite)
    settings = FederationSettings(encoding=info.settings.encoding, **EQUAL_WEIGHTS)
    assert cluster.admin.create_federation(federation.name, create_parameters(0), settings) == info


def test_plain_http_uploads_any_shape_and_a_late_extension_is_a_conflict(cluster, create_federation):
    federation = create_federation(cluster, create_parameters(0))
    client, admin = RawClient.enroll(cluster, federation.name), RawClient(cluster, cluster.admin_token)
    status = cluster.admin.get_phase(federation.name)
    path = f"/v1/federations/{federation.name}/parameters"
    path += f"?history_id={status.history_id}&generation={status.settings_generation}"
    bodies = [safetensors.numpy.save(create_parameters(index), {"by": "curl"}) for index in range(3)]
    client.send("PUT", "/uploads/1", bodies[1]).assert_error(400, "invalid_upload")
    assert [admin.send("PUT", path, bodies[index]).status for index in (1, 1, 2)] == [200, 200, 409]
    for sequence, index in enumerate((1, 0), start=1):
        response = client.send("PUT", f"/uploads/{sequence}?return=model", bodies[index])
        assert get_sizes(safetensors.numpy.load(response.body)) == SIZES[index]
    client.send("PUT", "/uploads/3", bodies[2]).assert_error(413, "upload_too_large")
    client.send("GET", "/initial-model?shape=other").assert_error(404, "not_found")


def test_differences_are_used_again_after_a_change_of_the_shape(cluster, create_federation):
    def draw_weights(count):
        return {"weights": np.random.default_rng(0).standard_normal(count, np.float32)}

    federation = create_federation(cluster, draw_weights(PARAMETER_COUNT), encoding="int8")
    client, _ = start_slow_client(federation, federation.create_proxy())
    cluster.admin.extend_federation(federation.name, draw_weights(PARAMETER_COUNT + 5000))
    with pytest.MonkeyPatch.context() as patch:  # The plain bodies would show that the link is fast.
        patch.setattr("fedkin.client.http.link.MIN_SAMPLE_BYTES", math.inf)
        client.select_shape()
        model = client.sync(train(client.get_model()))
        model = create_slow_client(federation, proxy := federation.create_proxy()).sync(train(model))
    assert any(b"fedkin-difference" in connection.sent for connection in proxy.connections)
    assert model.version == 3 and model.digest == model.receipt.digest


def test_row_that_exceeds_a_batch_is_blended_one_batch_at_a_time(cluster, create_federation):
    count = MAX_BATCH_BYTES // 8
    federation = create_federation(cluster, {"w": np.ones(9, np.float32)}, **EQUAL_WEIGHTS)
    for client_id in "ab":
        federation.create_client(client_id).sync({"w": np.full(9, ord(client_id), np.float32)})
    cluster.admin.extend_federation(federation.name, {"w": np.ones(count, np.float32)})
    model = federation.create_client("c", timeout_s=60).sync({"w": np.full(count, 1.5, np.float32)})
    assert len(model.lineage) == 3
    assert audit_model(cluster.admin, federation.name, "c").problems == []


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_outlier_in_added_running_statistics_is_no_neighbor_of_their_shape(
    cluster, create_federation, encoding
):
    federation = create_federation(cluster, create_parameters(0), encoding=encoding, **EQUAL_WEIGHTS)
    extend(federation, 2)

    def sync_client(client_id, shape_index, variance=2):
        parameters = create_parameters(shape_index, len(client_id))
        parameters.get("bn.running_var", np.zeros(1))[:] = variance
        return {entry.client_id for entry in federation.create_client(client_id).sync(parameters).lineage}

    sync_client("earlier", 0)
    sync_client("healthy-1", 2)
    sync_client("broken", 2, 1e8)
    assert sync_client("later", 2) == {"later", "earlier", "healthy-1"}
    assert sync_client("earlier", 0) == {"later", "earlier", "healthy-1", "broken"}


def test_rollback_and_a_first_model_cross_shapes(cluster, federation):
    admin, name = cluster.admin, federation.name
    old, upgraded = map(federation.create_client, "ab")
    old.sync(create_parameters(0, 1))
    earlier = upgraded.sync(create_parameters(0, 2))
    extend(federation, 2)
    federation.create_client("c").sync(create_parameters(2, 3))
    mixed = old.sync(create_parameters(0, 4))
    upgraded.sync(create_parameters(2, 5))
    old.sync(create_parameters(0, 6))
    admin.rollback_federation(name, to_round=mixed.receipt.round_id, confirm=name)
    model = upgraded.get_model()
    assert (old.get_model().digest, model.digest) == (mixed.digest, earlier.digest)
    assert get_sizes(model.parameters) == SIZES[2]
    check_model(admin, name, "b", upgraded.sync(model.parameters), 2)
    (credentials,) = admin.enroll_clients(name, ["d"], like="a")
    with Client(credentials, federation.directory / "d") as new:
        assert check_model(admin, name, "d", new.get_model(), 0) == {0, 2}
