"""Trains a JAX model with Optax as one client of a federation.

    python examples/jax_training.py initialize initial.safetensors   # once, at head office
    python examples/jax_training.py train store-17.toml state        # on each client

The four lines marked `# fedkin` are all that differs from a local training loop.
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


def load_rows():
    """Replace this by the client's own data."""
    values = np.random.default_rng(0).normal(size=(320, 9)).astype(np.float32)
    return values[:, :8], values[:, 0] - 2 * values[:, 1] + 0.3 * values[:, 8]


@jax.jit
def compute_error(parameters, inputs, targets):
    hidden = jax.nn.relu(inputs @ parameters["hidden"]["kernel"] + parameters["hidden"]["bias"])
    return jnp.mean((hidden @ parameters["output"]["kernel"] - targets) ** 2)


@jax.jit
def run_step(parameters, optimizer_state, start_parameters, inputs, targets):
    def compute_objective(parameters):
        proximal_loss = compute_proximal_loss(parameters, start_parameters)  # fedkin
        return compute_error(parameters, inputs, targets) + proximal_loss

    updates, optimizer_state = OPTIMIZER.update(jax.grad(compute_objective)(parameters), optimizer_state)
    return optax.apply_updates(parameters, updates), optimizer_state


def train_parameters(credentials_path, state_directory, sync_count=5):
    inputs, targets = load_rows()

    def compute_loss(parameters, rows):
        return compute_error(parameters, inputs[rows], targets[rows])

    def train_epoch(start_parameters, rows):
        parameters, state = start_parameters, OPTIMIZER.init(start_parameters)
        for batch in np.array_split(rows, max(1, len(rows) // 64)):
            parameters, state = run_step(parameters, state, start_parameters, inputs[batch], targets[batch])
        return parameters

    with Client.from_credentials(credentials_path, state_directory) as client:  # fedkin
        adapter = JaxAdapter(client, create_parameters())  # fedkin
        for _ in range(sync_count):
            parameters = adapter.fit(train_epoch, compute_loss, len(inputs))  # fedkin
            model, loss = adapter.model, compute_error(parameters, inputs, targets)
            print(f"version {model.version}: {model.choice.source}, loss {loss:.3f}")
    return parameters


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["initialize", path]:
            save_parameters(export_parameters(create_parameters()), path)
        case ["train", credentials_path, state_directory]:
            train_parameters(credentials_path, state_directory)
        case _:
            sys.exit(__doc__)
