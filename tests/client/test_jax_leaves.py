"""JAX leaves that need more than a blend: running statistics, 64 bits, counters and random keys."""

import dataclasses

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from fedkin.client.jax import JaxAdapter, export_parameters


def assert_tree(actual, expected):
    jax.tree.map(lambda *leaves: np.testing.assert_array_equal(*leaves, strict=True), actual, expected)


@pytest.mark.parametrize("wrap_leaf", [lambda leaf: leaf, lambda leaf: {"value": leaf}], ids=["pure", "nnx"])
def test_running_statistics_with_the_names_of_nnx_are_exact_in_int8(
    single_node, create_federation, wrap_leaf
):
    def create_tree(variance):
        leaves = {"scale": jnp.ones(32), "mean": jnp.full(32, variance), "var": jnp.full(32, variance)}
        return {"norm": {name: wrap_leaf(leaf) for name, leaf in leaves.items()}}

    federation = create_federation(single_node, export_parameters(create_tree(1.0)), encoding="int8")
    adapter = JaxAdapter(federation.create_client(), create_tree(1.0))
    assert_tree(adapter.sync(create_tree(0.0025)), create_tree(0.0025))


def test_federation_with_unprefixed_statistics_is_accepted(single_node, create_federation, caplog):
    tree = {name: np.ones(4, np.float32) for name in ("scale", "mean", "var")}
    adapter = JaxAdapter(create_federation(single_node, tree, encoding="int8").create_client(), tree)
    assert_tree(adapter.sync(tree), tree)
    assert "rounds the running statistics ['mean', 'var']" in caplog.text


def test_64_bit_leaves_keep_their_values_and_can_be_synced(single_node, create_federation):
    tree = {"bias": np.full(4, 0.1), "article_numbers": np.array([4006381333931, 5901234123457])}
    adapter = JaxAdapter(create_federation(single_node, export_parameters(tree)).create_client(), tree)
    assert_tree(adapter.sync(adapter.get_parameters()), tree)
    assert_tree(adapter.sync(tree | {"bias": jnp.ones(4)}), tree | {"bias": np.ones(4)})


def test_tree_that_is_one_array_is_synced(single_node, create_federation):
    client = create_federation(single_node, export_parameters(jnp.zeros(4))).create_client()
    assert_tree(JaxAdapter(client, jnp.zeros(4)).sync(jnp.ones(4)), jnp.ones(4))


@pytest.mark.parametrize("has_counter", [False, True])
def test_counters_and_keys_never_leave_and_survive_a_restart(single_node, create_federation, has_counter):
    def create_tree(count):
        return {"kernel": jnp.ones(4), "sample_count": jnp.int32(count), "rng": jax.random.key(count)}

    initial = export_parameters(create_tree(0)) | ({"sample_count": np.int32(0)} if has_counter else {})
    federation = create_federation(single_node, initial)
    synced = JaxAdapter(federation.create_client(), create_tree(0)).sync(create_tree(48213))
    np.testing.assert_equal(federation.get_upload(1), initial)
    assert initial.keys() <= {"kernel", "sample_count"}
    for tree in (synced, JaxAdapter(federation.create_client(), create_tree(0)).get_parameters()):
        assert tree["sample_count"] == 48213 and tree["rng"] == jax.random.key(48213)


@jax.tree_util.register_dataclass
@dataclasses.dataclass
class Layer:
    kernel: jax.Array
    rate: float = dataclasses.field(metadata={"static": True})


def test_static_field_keeps_its_value(single_node, create_federation):
    template = Layer(jnp.zeros(4), 1.0)
    adapter = JaxAdapter(
        create_federation(single_node, export_parameters(template)).create_client(), template
    )
    assert adapter.sync(Layer(jnp.ones(4), 0.5)).rate == 0.5


def test_trained_scalar_with_the_name_of_a_counter_is_uploaded(single_node, create_federation):
    def create_tree(value):
        return {"params": {"kernel": jnp.ones(4), "log_step": jnp.float32(value)}, "step": jnp.float32(value)}

    federation = create_federation(single_node, export_parameters(create_tree(0)))
    JaxAdapter(federation.create_client(), create_tree(0)).sync(create_tree(3))
    upload = federation.get_upload(1)
    assert (upload.keys(), upload.get("params.log_step")) == ({"params.kernel", "params.log_step"}, 3)


def test_trained_mean_and_variance_are_no_statistics(single_node, create_federation):
    tree = {"kernel": {"mean": jnp.zeros(4), "var": jnp.ones(4)}, "bias": jnp.zeros(4)}
    assert export_parameters(tree).keys() == {"kernel.mean", "kernel.var", "bias"}
    prefixed = {
        "batch_stats." * ("." in name) + name: array for name, array in export_parameters(tree).items()
    }
    assert_tree(JaxAdapter(create_federation(single_node, prefixed).create_client(), tree).sync(tree), tree)


def test_flattened_and_camel_case_names_are_classified_like_nested_ones():
    tree = {
        name: jnp.ones(()) for name in ("norm/count", "sampleCount", "nsamples", "params/step", "discount")
    }
    tree |= {f"norm/{name}": jnp.ones(4) for name in ("scale", "mean", "var")}
    expected = {"params/step", "discount", "norm/scale", "batch_stats.norm/mean", "batch_stats.norm/var"}
    assert export_parameters(tree).keys() == expected


def test_counter_that_has_grown_is_synced_and_restored(single_node, create_federation):
    template = {"kernel": jnp.ones(4), "class_counts": jnp.ones(3, jnp.int32)}
    client = create_federation(single_node, export_parameters(template)).create_client()
    tree = template | {"class_counts": jnp.ones(5, jnp.int32)}
    assert_tree(JaxAdapter(client, template).sync(tree), tree)
    assert_tree(JaxAdapter(client, template).get_parameters(), tree)


def test_statistics_outside_the_parameters_or_beside_a_count_get_the_prefix():
    statistics = {"mean": jnp.zeros(4), "var": jnp.ones(4)}
    for tree in {"params": jnp.ones(4), "state": statistics}, {"state": statistics | {"count": 0.0}}:
        assert "batch_stats.state.var" in export_parameters(tree)


def test_variance_is_exact_in_an_int8_federation_of_an_earlier_export(single_node, create_federation):
    tree = {name: np.ones(32, np.float32) for name in ("scale", "mean", "var")}
    adapter = JaxAdapter(create_federation(single_node, tree, encoding="int8").create_client(), tree)
    np.testing.assert_array_equal(adapter.sync(tree | {"var": tree["var"] / 400})["var"], tree["var"] / 400)


def test_only_small_variances_of_an_earlier_export_are_the_client_s_own(single_node, create_federation):
    tree = {name: np.ones(32, np.float32) for name in ("scale", "mean", "var")}
    federation = create_federation(single_node, tree, encoding="int8", weighting_rule="fedaghn")
    for client_id, variances in (("b", [0.002, 0.9]), ("a", [0.001, 0.3])):
        trained = tree | {"var": np.repeat(np.float32(variances), 16)}
        blend = JaxAdapter(federation.create_client(client_id), tree).sync(trained)
    assert (blend["var"][:16] == np.float32(0.001)).all() and (blend["var"][16:] > 0.32).all()
    assert_tree(JaxAdapter(federation.create_client(), tree).get_parameters(), blend)
