"""`JaxAdapter.fit` uploads exactly what a loop of `sync` would, and returns the private model."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest

from fedkin.client.jax import JaxAdapter, export_parameters

INPUTS = np.random.default_rng(0).normal(size=(40, 4)).astype(np.float32)


def create_tree():
    return {"kernel": jnp.zeros(4), "step": jnp.int32(0), "key": jax.random.key(0)}


@jax.jit
def compute_loss(tree, rows):
    inputs = jnp.asarray(INPUTS)[rows]
    return jnp.mean((inputs @ tree["kernel"] - inputs[:, 0]) ** 2)


@jax.jit
def train_tree(tree, rows):
    key, noise_key = jax.random.split(tree["key"])
    gradient = jax.grad(lambda kernel: compute_loss({"kernel": kernel}, rows))(tree["kernel"])
    kernel = tree["kernel"] - 0.05 * gradient + 0.001 * jax.random.normal(noise_key, (4,))
    return {"kernel": kernel, "step": tree["step"] + 1, "key": key}


@pytest.mark.parametrize("new_row_count", [0, 10])
def test_validation_changes_no_upload_counter_or_random_key(single_node, create_federation, new_row_count):
    federation, reference = (
        create_federation(single_node, export_parameters(create_tree())) for _ in range(2)
    )
    syncing, rows = JaxAdapter(reference.create_client(), create_tree()), np.arange(40)
    expected = start = train_tree(create_tree(), rows)
    for index in range(3):
        adapter = JaxAdapter(federation.create_client(), create_tree())
        tree = adapter.fit(
            train_tree, compute_loss, 40, new_row_count=new_row_count, parameters=None if index else start
        )
        expected = syncing.sync(train_tree(expected, rows))
        assert (adapter.model.digest, tree["step"]) == (syncing.model.digest, expected["step"])
    assert compute_loss(tree, rows) < 0.5 * compute_loss(expected, rows)
    restarted = JaxAdapter(federation.create_client(), create_tree())
    assert restarted.get_parameters()["kernel"].tolist() == expected["kernel"].tolist()
    assert restarted.get_private_parameters()["kernel"].tolist() == tree["kernel"].tolist()


def test_sync_with_a_key_is_applied_once(single_node, create_federation):
    federation = create_federation(single_node, export_parameters(create_tree()))
    for _ in range(2):
        JaxAdapter(federation.create_client(), create_tree()).sync(create_tree(), key="a")
    assert federation.get_status().highest_sequence == 1
