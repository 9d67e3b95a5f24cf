"""A federation with the encoding `int8`, on real nodes."""

import re
from pathlib import Path

import ml_dtypes
import numpy as np
import pytest
import safetensors.numpy

from fedkin import ConfigurationError, InvalidRequestError, OutcomeUnknownError, UploadTooLargeError
from fedkin.client.admin.audit import audit_model
from fedkin.protocol.messages import FederationSettings
from fedkin.testing import LocalCluster
from tests.client.fixtures import create_federation  # noqa: F401
from tests.http.raw_client import RawClient, read_response


def create_parameters(seed):
    common, own = np.random.default_rng(0), np.random.default_rng(seed)
    dtypes = {"weights": (np.float32, (200, 100)), "double": (np.float64, 70), "half": (np.float16, ())}
    parameters = {
        name: np.array(common.normal(size=shape) + (seed > 0) + own.normal(size=shape) / 10, dtype)
        for name, (dtype, shape) in dtypes.items()
    }
    return parameters | {
        "bn.running_var": (own.random(9) ** 20).astype(np.float32),
        "step_count": np.array(2**60 + seed),
        "mask": own.random(5) < 0.5,
    }


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(3) as cluster:
        yield cluster


@pytest.fixture
def federation(cluster, create_federation):  # noqa: F811
    return create_federation(cluster, create_parameters(0), encoding="int8")


def test_models_are_the_weighted_sums_and_pass_the_audit(cluster, create_federation):  # noqa: F811
    def add_bfloat16(parameters):
        return parameters | {"brain": parameters["double"].astype(ml_dtypes.bfloat16)}

    federation = create_federation(cluster, add_bfloat16(create_parameters(0)), encoding="int8")
    clients = [federation.create_client(f"store-{index}") for index in range(5)]
    initial = clients[0].get_model()
    np.testing.assert_equal(initial.parameters, add_bfloat16(create_parameters(0)))
    initial.parameters["weights"][:] = 1000  # The arrays belong to the caller.
    for seed, client in enumerate(2 * clients, start=1):
        model = client.sync(add_bfloat16(create_parameters(seed)))

    uploads = [federation.get_upload(entry.sequence, entry.client_id) for entry in model.lineage]
    assert len(uploads) > 1
    for name, own in add_bfloat16(create_parameters(10)).items():
        assert (model.parameters[name].dtype, model.parameters[name].shape) == (own.dtype, own.shape)
        if name in ("step_count", "mask"):
            np.testing.assert_array_equal(model.parameters[name], own)
            continue
        terms = (
            entry.weight * upload[name].astype(float)
            for entry, upload in zip(model.lineage, uploads, strict=True)
        )
        tolerance = {"bn.running_var": 1e-7, "brain": 0.04}.get(name, 0.02)
        np.testing.assert_allclose(uploads[0][name].astype(float), own.astype(float), atol=tolerance)
        np.testing.assert_allclose(model.parameters[name].astype(float), sum(terms), atol=tolerance)
    for client_id, version in [("store-4", 2), ("store-4", 0), ("store-0", 1)]:
        assert audit_model(cluster.admin, federation.name, client_id, version).problems == []


def test_sync_moves_about_a_quarter_of_the_bytes(federation):
    proxy = federation.create_proxy()
    federation.create_client(proxies=[proxy]).sync(create_parameters(1))
    assert proxy.sent_byte_count < 0.29 * create_parameters(1)["weights"].nbytes


@pytest.mark.parametrize("loses_initial_parameters", [False, True])
def test_repeated_parameters_retry_the_same_upload(federation, loses_initial_parameters):
    federation.create_client().sync(create_parameters(1))
    proxy = federation.create_proxy()
    proxy.upload_faults, proxy.refuses_after_fault = ["lose_response"], True
    with pytest.raises(OutcomeUnknownError):
        federation.create_client(proxies=[proxy], timeout_s=1).sync(create_parameters(2))
    if loses_initial_parameters:
        (federation.directory / "a" / "initial.bin").write_bytes(b"torn")
    model = federation.create_client().sync(create_parameters(2))
    assert (model.receipt.sequence, model.version, federation.get_status().highest_sequence) == (2, 2, 2)


def test_client_without_its_files_gets_the_same_model(federation):
    model = federation.create_client().sync(create_parameters(1))
    (federation.directory / "a" / "initial.bin").unlink()
    for state_name in ("a", "empty"):
        recovered = federation.create_client(state_name=state_name).get_model()
        assert (recovered.version, recovered.digest) == (1, model.digest)
        np.testing.assert_equal(recovered.parameters, model.parameters)


def test_client_that_always_loses_its_state_rounds_differently_each_time(federation):
    clients = [federation.create_client(state_name=f"state-{index}") for index in range(3)]
    assert len({client.upload(create_parameters(1)).digest for client in clients}) == 3


def test_state_with_other_initial_parameters_is_refused(cluster, federation):
    with LocalCluster(1) as other_cluster:
        other_cluster.create_federation(federation.name, create_parameters(7), encoding="int8")
        other_cluster.create_client(federation.name, "a").get_model()
        (other_cluster.directory / "clients" / federation.name).rename(federation.directory)
    with pytest.raises(ConfigurationError, match="another digest for model version 0"):
        federation.create_client().sync(create_parameters(1))
    assert federation.get_status().highest_sequence == 0


def test_malformed_uploads_are_refused_and_change_nothing(cluster, federation):
    federation.create_client().sync(create_parameters(1))
    raw_client = RawClient.enroll(cluster, federation.name, "a")
    tensors = safetensors.numpy.load(raw_client.send("GET", "/uploads/1").body)
    blocks_name = cluster.admin.get_shapes(federation.name).get_schema(0).blocks_name
    blocks = tensors[blocks_name]
    high_exponent, nonzero_padding = blocks.copy(), blocks.copy()
    high_exponent[3, 0], nonzero_padding[1, -1] = 223, 1
    for changes, message in [
        ({blocks_name: high_exponent}, "block 3 of tensor 'weights' has the exponent 223"),
        ({blocks_name: nonzero_padding}, "past the end of tensor 'double'"),
        ({blocks_name: blocks[1:]}, "has shape"),
        ({blocks_name: blocks.view(np.int8)}, "has dtype int8"),
        ({"bn.running_var": np.full(9, np.nan, np.float32)}, "NaN"),
    ]:
        response = raw_client.send("PUT", "/uploads/2", safetensors.numpy.save(tensors | changes))
        response.assert_error(400, "invalid_upload", message)
    renamed = {name[:-1] + "x" if name == blocks_name else name: array for name, array in tensors.items()}
    response = raw_client.send("PUT", "/uploads/2", safetensors.numpy.save(renamed))
    response.assert_error(400, "invalid_upload", "relative to other initial parameters")
    assert federation.get_status().highest_sequence == 1
    # The safetensors library orders the tensors differently.
    assert raw_client.send("PUT", "/uploads/1", safetensors.numpy.save(tensors)).json["sequence"] == 1


def test_unencoded_upload_is_refused_and_reads_need_no_header(cluster, federation, create_federation):  # noqa: F811
    federation.create_client().sync(create_parameters(1))
    raw_client = RawClient.enroll(cluster, federation.name, "a")
    body = safetensors.numpy.save(create_parameters(2))
    raw_client.send("PUT", "/uploads/2", body).assert_error(413, "upload_too_large", "int8", "upgrade")
    for path in ("/model", "/uploads/1"):
        with raw_client.connect() as connection:
            connection.sendall(raw_client.create_head("GET", path, {}))
            assert read_response(connection).body == raw_client.send("GET", path).body
    parameters = {"w": np.zeros(4, np.float32)}
    raw_client = RawClient.enroll(cluster, create_federation(cluster, parameters, encoding="int8").name)
    response = raw_client.send("PUT", "/uploads/1", safetensors.numpy.save(parameters))
    response.assert_error(400, "invalid_upload", "int8", "upgrade")


def test_encoding_is_fixed_at_creation(cluster, federation):
    with pytest.raises(InvalidRequestError, match="fixed at creation"):
        cluster.admin.update_settings(federation.name, {"encoding": "float32"})
    for settings in ({"neighbor_count": 3}, FederationSettings(neighbor_count=4)):
        assert cluster.admin.update_settings(federation.name, settings).settings.encoding == "int8"


def test_code_of_the_manual_syncs(cluster, create_federation, tmp_path):  # noqa: F811
    manual = (Path(__file__).parents[2] / "docs" / "api.md").read_text()
    code = {}
    exec(re.search(r"```python\n(import numpy as np\n+def encode_tensor.*?)```", manual, re.DOTALL)[1], code)
    generator = np.random.default_rng(0)
    initial, trained = (
        {"b": generator.random((9, 9), "f4"), "a": generator.random(5, "f4") - 1} for _ in range(2)
    )
    federation = create_federation(cluster, initial, encoding="int8")
    federation.create_client("neighbor").sync(trained)
    raw_client = RawClient.enroll(cluster, federation.name, "a")
    (tmp_path / "initial").write_bytes(raw_client.send("GET", "/initial-model").body)
    with safetensors.safe_open(tmp_path / "initial", "numpy") as file:
        name = "fedkin.int8.v1." + file.metadata()["fedkin_initial_digest"][:16]
        blocks = np.vstack(
            [code["encode_tensor"](trained[key], file.get_tensor(key), generator) for key in "ab"]
        )

    response = raw_client.send("PUT", "/uploads/1?return=model", safetensors.numpy.save({name: blocks}))

    blocks, expected = safetensors.numpy.load(response.body)[name], federation.create_client().get_model()
    for key, rows in {"a": blocks[:1], "b": blocks[1:]}.items():
        np.testing.assert_array_equal(code["decode_tensor"](rows, initial[key]), expected.parameters[key])
        np.testing.assert_allclose(expected.parameters[key], trained[key], atol=0.03)


def test_size_limit_applies_to_the_encoded_bytes(create_federation):  # noqa: F811
    parameters = {"weights": np.zeros(2**24 + 1, np.float32)}
    with LocalCluster(1) as cluster:
        with pytest.raises(UploadTooLargeError, match="67108868 bytes in the encoding 'float32'"):
            create_federation(cluster, parameters)
        with pytest.raises(UploadTooLargeError, match="bytes in the encoding 'int8'"):
            create_federation(cluster, {"a": np.ones(1), "b": np.zeros(2**26, np.uint8)}, encoding="int8")
        client = create_federation(cluster, parameters, encoding="int8").create_client(timeout_s=60)
        assert (client.sync({"weights": parameters["weights"] + 1}).parameters["weights"] == 1).all()
