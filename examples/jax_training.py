"""Trains a JAX model with Optax as one client of a federation.

    python examples/jax_training.py initialize initial.safetensors   # once, at head office
    python examples/jax_training.py train store-17.toml state        # on each client

The six lines marked `# fedkin` are all that differs from a local training loop.
"""

import sys

import jax
import jax.numpy as jnp
import numpy as np
import optax

from fedkin import Client, save_parameters
from fedkin.client.jax import JaxAdapter, compute_proximal_loss, export_parameters

OPTIMIZER = optax.adam(0.02)


def create_parameters():
    hidden_key, output_key = jax.random.split(jax.random.key(0))
    return {
        "hidden": {"kernel": jax.random.normal(hidden_key, (8, 32)) / 3, "bias": jnp.zeros(32)},
        "output": {"kernel": jax.random.normal(output_key, (32,)) / 6},
    }


def load_batch(generator):
    """Stands in for the client's own data."""
    inputs = generator.normal(size=(64, 8)).astype(np.float32)
    return inputs, inputs[:, 0] - 2 * inputs[:, 1]


def compute_loss(parameters, cloud_parameters, inputs, targets):
    hidden = jax.nn.relu(inputs @ parameters["hidden"]["kernel"] + parameters["hidden"]["bias"])
    loss = jnp.mean((hidden @ parameters["output"]["kernel"] - targets) ** 2)
    return loss + compute_proximal_loss(parameters, cloud_parameters, proximal_weight=0.01)  # fedkin


@jax.jit
def run_step(parameters, optimizer_state, cloud_parameters, batch):
    loss, gradients = jax.value_and_grad(compute_loss)(parameters, cloud_parameters, *batch)
    updates, optimizer_state = OPTIMIZER.update(gradients, optimizer_state)
    return optax.apply_updates(parameters, updates), optimizer_state, loss


def train_parameters(credentials_path, state_directory, sync_count=5):
    generator = np.random.default_rng(0)
    client = Client.from_credentials(credentials_path, state_directory)  # fedkin
    adapter = JaxAdapter(client, create_parameters())  # fedkin
    parameters = cloud_parameters = adapter.get_parameters()  # fedkin
    optimizer_state = OPTIMIZER.init(parameters)
    losses = []
    for _ in range(sync_count):
        for _ in range(10):
            batch = load_batch(generator)
            parameters, optimizer_state, loss = run_step(parameters, optimizer_state, cloud_parameters, batch)
        parameters = cloud_parameters = adapter.sync(parameters)  # fedkin
        losses.append(float(loss))
        print(f"version {adapter.model.version}: {len(adapter.model.lineage)} inputs, loss {losses[-1]:.3f}")
    client.close()  # fedkin
    return losses


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["initialize", path]:
            save_parameters(export_parameters(create_parameters()), path)
        case ["train", credentials_path, state_directory]:
            train_parameters(credentials_path, state_directory)
        case _:
            sys.exit(__doc__)
