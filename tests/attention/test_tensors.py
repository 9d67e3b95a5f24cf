"""Models with several kinds of tensors: constants, normalization gains and running statistics."""

import numpy as np
import pytest

from fedkin.attention import Attention, Sketcher
from fedkin.attention.blend import blend_parameters
from fedkin.protocol.int8 import create_schema
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import Schema
from fedkin.protocol.statistics import Statistic

ENCODINGS = ["float32", "int8"]


class TensorDriver:
    """Runs a node's sketch, selection and blend on named tensors."""

    def __init__(self, initial, encoding="float32", **settings):
        declared = Schema.from_parameters(initial)
        self.schema = create_schema(encoding, declared, declared.pack(initial))
        self.attention = Attention(
            FederationSettings(**settings), Sketcher(self.schema, declared.pack(initial))
        )
        self.payloads, self.upload_count = {}, 0

    def sync(self, client, parameters):
        """Return the model and the weights by client."""
        self.upload_count += 1
        payload = self.payloads[client] = self.schema.encode(parameters, str(client), self.upload_count)
        sketcher = self.attention.sketcher
        neighbors, weights, profile, _ = self.attention.select_neighbors(
            client, sketcher.validate_and_sketch(payload), sketcher.measure_traits([payload])
        )
        self.attention.set_profile(client, profile, self.upload_count)
        inputs = [client, *neighbors]
        model = blend_parameters(self.schema, [self.payloads[index] for index in inputs], weights)
        return self.schema.decode(model), dict(zip(inputs, weights, strict=True))


@pytest.mark.parametrize("encoding", ENCODINGS)
@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_value_of_a_constant_tensor_changes_no_weight(dtype, encoding):
    def list_weights(mask_value):
        generator = np.random.default_rng(0)
        initial = {
            "mask": np.triu(np.full((64, 64), mask_value, dtype), 1),
            "weight": np.zeros(1000, np.float32),
        }
        driver, models, all_weights = TensorDriver(initial, encoding), [initial] * 8, []
        for client in [*range(8)] * 6:
            target = (-1) ** client + generator.standard_normal(1000)
            upload = models[client] | {"weight": np.float32((models[client]["weight"] + target) / 2)}
            models[client], weights = driver.sync(client, upload)
            all_weights.append(weights)
        return all_weights

    expected = list_weights(-1)
    assert (
        sum(weight for client, weight in expected[-1].items() if client % 2 == 0)
        < 0.01
        < len(expected[-1]) - 1
    )
    assert list_weights(-1e20) == list_weights(np.finfo(dtype).min) == expected


def create_network(generator, shared):
    matrices = {f"linear{index}.weight": generator.uniform(-0.1, 0.1, (100, 100)) for index in range(3)}
    return {name: np.float32(values) for name, values in (matrices | shared).items()}


@pytest.mark.parametrize("encoding", ENCODINGS)
@pytest.mark.parametrize("is_initial_zero", [False, True])
@pytest.mark.parametrize("shared_name", ["norm.weight", "backbone.weight"])
def test_blend_cancels_a_tenth_of_separately_trained_layers_beside_shared_ones(
    shared_name, is_initial_zero, encoding
):
    generator = np.random.default_rng(0)
    shared = {
        shared_name: np.ones(1000) if shared_name == "norm.weight" else generator.standard_normal(50_000)
    }
    initial = create_network(generator, shared)
    if is_initial_zero:
        initial |= {name: 0 * values for name, values in initial.items() if name != "backbone.weight"}
    driver, models = TensorDriver(initial, encoding), [create_network(generator, shared) for _ in range(12)]
    for client in [*range(12)] * 3:
        upload = models[client]
        models[client], _ = driver.sync(client, upload)
        before, after = upload["linear1.weight"].ravel(), models[client]["linear1.weight"].ravel()
        assert after @ before > 0.88 * before @ before


def create_normalized_model(generator, variance, names=("norm.running_mean", "norm.running_var")):
    """The first layer's statistics are far larger than those of the second, which has `variance`."""
    tensors = {
        "weight": 1 + 0.1 * generator.standard_normal(300),
        "input.running_mean": np.full(50, 1e4),
        "input.running_var": 1e8 * generator.uniform(0.7, 1.4, 50),
        names[0]: 0.1 * generator.standard_normal(200),
        names[1]: variance * generator.uniform(0.7, 1.4, 200),
    }
    return {name: np.float32(values) for name, values in tensors.items()}


@pytest.mark.parametrize("rule", ["adaptive", "fedamp", "fedaghn"])
@pytest.mark.parametrize("encoding", ENCODINGS)
@pytest.mark.parametrize(
    ("index", "channels", "value"), [(1, slice(None), 1e15), (1, slice(None), 20), (1, 7, 1e4), (0, 7, -1e3)]
)
@pytest.mark.parametrize(
    "names", [("norm.running_mean", "norm.running_var"), ("batch_stats/norm/mean", "batch_stats/norm/var")]
)
def test_outlier_in_the_running_statistics_is_no_neighbor(names, index, channels, value, encoding, rule):
    generator = np.random.default_rng(0)
    initial = {name: 0 * values for name, values in create_normalized_model(generator, 1, names).items()}
    parameters = {"sigma": 100.0, "alpha": 20.0} if rule == "fedamp" else {}
    driver = TensorDriver(initial, encoding, weighting_rule=rule, rule_parameters=parameters)
    for pass_index in range(3):
        for client in range(6):
            upload = create_normalized_model(generator, 1, names)
            if (pass_index, client) == (2, 0):
                upload[names[index]][channels] = value
            _, weights = driver.sync(client, upload)
            if pass_index and client:
                assert set(weights) == set(range(pass_index == 2, 6))


def test_new_client_with_small_statistics_and_a_constant_channel_gets_neighbors():
    generator = np.random.default_rng(0)
    driver = TensorDriver(
        {name: 0 * values for name, values in create_normalized_model(generator, 1).items()}
    )
    for client in [*range(5)] * 2:
        upload = create_normalized_model(generator, 100)
        upload["norm.running_var"][:20] *= client == 0
        driver.sync(client, upload)
    _, weights = driver.sync(5, create_normalized_model(generator, 1))
    assert set(weights) == set(range(6))


BATCH_NORMALIZATIONS = {
    "variance": ({"norm.var": 1}, "norm.var"),
    "pretrained": ({"a_norm/mean": 0.5, "a_norm/variance": 3}, "a_norm/variance"),
    "unknown names": ({"bn.gamma": 1, "bn.beta": 0, "bn.mu": 0, "bn.sigma2": 1}, "bn.sigma2"),
}


def sync_opposite_kernels(driver, initial, variance_name, variances):
    """Return each client's weights after a pass in which the kernels of odd and even clients are opposite."""
    generator, all_weights = np.random.default_rng(driver.upload_count), []
    for client, variance in enumerate(variances):
        upload = initial | {
            "kernel": np.float32(0.1 * (-1) ** client + 0.05 * generator.normal(size=500)),
            variance_name: np.float32(variance + 10 * generator.normal(size=32)),
        }
        all_weights.append(driver.sync(client, upload)[1])
    return all_weights


def create_model_with_vectors(values):
    vectors = {name: np.full(32, value, np.float32) for name, value in values.items()}
    return {"kernel": np.zeros(500, np.float32)} | vectors


@pytest.mark.parametrize("encoding", ENCODINGS)
@pytest.mark.parametrize("is_upgraded", [False, True])
@pytest.mark.parametrize("kind", BATCH_NORMALIZATIONS)
def test_running_variance_under_another_name_does_not_count_toward_similarity(
    monkeypatch, kind, is_upgraded, encoding
):
    values, name = BATCH_NORMALIZATIONS[kind]
    initial, variances = create_model_with_vectors(values), [100] * 8 + [300] * 8
    driver = TensorDriver(initial, encoding)
    if is_upgraded:
        sketcher = driver.attention.sketcher
        monkeypatch.setattr("fedkin.attention.sketch.find_unlisted_statistics", lambda *_: {})
        driver.attention.sketcher = TensorDriver(initial, encoding).attention.sketcher
        for _ in range(5):
            sync_opposite_kernels(driver, initial, name, variances)
        driver.attention.sketcher = sketcher
    for _ in range(3):
        all_weights = sync_opposite_kernels(driver, initial, name, variances)
    for client, weights in enumerate(all_weights):
        assert sum(weight for other, weight in weights.items() if (other - client) % 2) < 0.01
        assert weights[client] < 0.7


@pytest.mark.parametrize("encoding", ENCODINGS)
@pytest.mark.parametrize(
    ("name", "earlier_statistics"),
    [("bn.var", {}), ("emission.var", {"emission.var": Statistic("emission.var", True)})],
)
def test_upgrade_that_changes_the_projection_blends_no_unrelated_groups(
    monkeypatch, name, earlier_statistics, encoding
):
    generator, client_count, group_count = np.random.default_rng(0), 24, 4
    optima = generator.normal(size=(group_count, 2000)) + 3 * generator.normal(size=2000)
    initial = {name: np.ones(32, np.float32), "kernel": np.zeros(2000, np.float32)}
    driver = TensorDriver(initial, encoding)
    kernels = [optima[client % group_count] for client in range(client_count)]

    def sync_clients():
        """Return for each sync the weight of other groups and the self weight."""
        results = []
        for client in generator.permutation(client_count)[:17].tolist():
            target = optima[client % group_count] + 0.5 * generator.normal(size=2000)
            kernel = np.float32(0.8 * kernels[client] + 0.2 * target)
            model, weights = driver.sync(client, initial | {"kernel": kernel})
            kernels[client] = model["kernel"]
            unrelated = [weight for other, weight in weights.items() if (other - client) % group_count]
            results.append((sum(unrelated), weights[client]))
        return results

    sketcher = driver.attention.sketcher
    monkeypatch.setattr("fedkin.attention.sketch.find_unlisted_statistics", lambda *_: earlier_statistics)
    driver.attention.sketcher = TensorDriver(initial, encoding).attention.sketcher
    for _ in range(25):
        sync_clients()
    driver.attention.sketcher = sketcher
    unrelated_weights, self_weights = np.array([sync_clients() for _ in range(6)]).transpose(2, 0, 1)
    assert unrelated_weights.max() < 0.01
    assert self_weights[-1].mean() < 0.3


def test_erased_client_of_a_model_with_unlisted_statistics_gets_neighbors_at_its_next_sync():
    initial = create_model_with_vectors({"norm.var": 1})
    driver = TensorDriver(initial)
    for _ in range(3):
        sync_opposite_kernels(driver, initial, "norm.var", [100] * 16)
    driver.attention.erase_client(0)
    assert sync_opposite_kernels(driver, initial, "norm.var", [100])[0][0] < 0.7


@pytest.mark.parametrize("encoding", ENCODINGS)
def test_outlier_in_a_running_variance_under_another_name_is_no_neighbor(encoding):
    initial = create_model_with_vectors({"norm.var": 1})
    driver = TensorDriver(initial, encoding)
    for _ in range(3):
        all_weights = sync_opposite_kernels(driver, initial, "norm.var", [1e9] + [100] * 15)
    assert not any(0 in weights for weights in all_weights[1:])


@pytest.mark.parametrize(
    "values", [{"norm.weight": 1, "norm.bias": 0}, {"log_var": 1}, {"noise.var": 0}, {"covar": 1}]
)
def test_other_vectors_count_toward_similarity(values):
    initial = create_model_with_vectors(values)
    driver, upload = TensorDriver(initial), initial | {name: initial[name] + 1 for name in values}
    sketch = driver.attention.sketcher.compute_sketch(driver.schema.pack(upload))
    assert np.square(sketch).sum() == pytest.approx(32 * len(values), rel=0.5)


@pytest.mark.parametrize(("prefix", "name"), [("", "mean"), ("", "var"), ("emission.", "mean")])
def test_trained_mean_beside_a_variance_counts_toward_similarity(prefix, name):
    initial = create_model_with_vectors({f"{prefix}mean": 0, f"{prefix}var": 1})
    driver, upload = TensorDriver(initial), initial | {prefix + name: initial[prefix + name] + 1}
    sketch = driver.attention.sketcher.compute_sketch(driver.schema.pack(upload))
    assert np.square(sketch).sum() == pytest.approx(32, rel=0.5)


def test_trained_variance_of_a_layer_counts_toward_similarity():
    initial = create_model_with_vectors({"emission.var": 1})
    driver, upload = TensorDriver(initial), initial | {"emission.var": initial["emission.var"] + 1}
    assert driver.attention.sketcher.compute_sketch(driver.schema.pack(upload)).any()


@pytest.mark.parametrize(
    ("names", "is_compared"),
    [
        (["normal.var"], True),
        (["bnn/variance"], True),
        (["head.var", "head.bias"], True),
        (["BatchNorm_0/var"], False),
        (["block.bn1.var"], False),
        (["normalization/variance:0"], False),
        (["layers.1.var", "layers.1.mean", "layers.1.scale"], False),
    ],
)
def test_only_the_variance_of_a_normalization_is_a_running_statistic(names, is_compared):
    initial = create_model_with_vectors(dict.fromkeys(names, 1))
    driver, upload = TensorDriver(initial), initial | {names[0]: initial[names[0]] + 1}
    assert driver.attention.sketcher.compute_sketch(driver.schema.pack(upload)).any() == is_compared


@pytest.mark.parametrize("layer", ["block", "norm"])
def test_layer_of_two_trained_scales_and_biases_counts_toward_similarity(layer):
    names = {f"{layer}.scale_1": 1, f"{layer}.scale_2": 1, f"{layer}.bias_1": 0, f"{layer}.bias_2": 0}
    initial = create_model_with_vectors(names)
    driver, upload = TensorDriver(initial), initial | {f"{layer}.scale_1": initial[f"{layer}.scale_1"] + 1}
    assert driver.attention.sketcher.compute_sketch(driver.schema.pack(upload)).any()


def test_tiny_changes_are_not_compared_with_ordinary_ones():
    """A tiny sketch is multiplied by 2**96, which makes it equal to an ordinary one here."""
    generator, driver = np.random.default_rng(0), TensorDriver({"values": np.zeros(700, np.float32)})
    center = generator.standard_normal(700)
    for client in range(12):
        values = 2.0 ** (-96 * (client % 2)) * (center + 0.3 * generator.standard_normal(700))
        _, weights = driver.sync(client, {"values": np.float32(values)})
        assert sorted(weights) == list(range(client % 2, client + 1, 2))
