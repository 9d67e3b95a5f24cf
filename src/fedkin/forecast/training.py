"""Local training of the demand model, with FedAMP's proximal term."""

import math
from dataclasses import dataclass
from typing import Any

import jax
import jax.numpy as jnp
import numpy as np
import optax

from fedkin.forecast.features import Examples, FeatureTable
from fedkin.forecast.model import check_product_capacity, compute_log_ratios, get_product_capacity
from fedkin.protocol.schema import Parameters

# One compiled call runs this many steps, so stores with any amount of data share one compilation.
_CHUNK_STEP_COUNT = 8
_MAX_STEP_COUNT = 2048
# The variance is taken to be mean + mean ** 2 / _DISPERSION.
_DISPERSION = 4.0


@dataclass(frozen=True)
class TrainingSettings:
    step_count: int | None = None
    """Rounded up to a multiple of 8. The default is about one pass over the data, from 16 to 2,048 steps."""
    learning_rate: float = 0.005
    proximal_weight: float = 0.01
    """FedAMP's lambda / alpha: the loss gains this / 2 times the squared distance from the cloud model."""
    weight_decay: float = 0.001


def compute_loss(parameters: Parameters, examples: Examples) -> jax.Array:
    """Return the negative binomial quasi-likelihood, whose minimum is at the mean.

    It acts as a Poisson loss on small counts, zeros included, and as a relative error on large ones, so
    neither the best sellers nor the unit of measure decide the step size.
    """
    log_ratios = compute_log_ratios(parameters, examples)
    means = examples.levels * jnp.exp(log_ratios)
    log_spread = jnp.log((means + _DISPERSION) / (examples.levels + _DISPERSION))
    return jnp.mean(((examples.units + _DISPERSION) * log_spread - examples.units * log_ratios) / _DISPERSION)


def train_model(
    parameters: Parameters,
    table: FeatureTable,
    *,
    seed: int | np.random.Generator,
    settings: TrainingSettings = TrainingSettings(),
) -> Parameters:
    """Return new parameters, trained from the cloud model `parameters` and kept near it."""
    check_product_capacity(parameters, table.history)
    generator = np.random.default_rng(seed)
    batch_size = 128 if get_product_capacity(parameters) < 500 else 512
    step_count = settings.step_count or min(max(len(table.observed_cells) // batch_size, 16), _MAX_STEP_COUNT)
    chunk_count = math.ceil(step_count / _CHUNK_STEP_COUNT)
    # The rate decays linearly, so that the upload holds little noise from the last batches.
    rates = np.linspace(settings.learning_rate, 0, chunk_count * _CHUNK_STEP_COUNT, False, dtype=np.float32)
    trained, state = parameters, _initialize_optimizer(parameters)
    for chunk_rates in rates.reshape(chunk_count, -1):
        examples = table.sample_examples(_CHUNK_STEP_COUNT * batch_size, generator)
        trained, state = _run_steps(
            trained, state, parameters, examples, chunk_rates, settings.proximal_weight, settings.weight_decay
        )
    return {name: np.array(trained[name]) for name in parameters}


_OPTIMIZER = optax.chain(optax.clip_by_global_norm(1.0), optax.scale_by_adam(eps=1e-3))
_initialize_optimizer = jax.jit(_OPTIMIZER.init)


@jax.jit
def _run_steps(
    parameters: Parameters,
    state: Any,
    cloud_parameters: Parameters,
    examples: Examples,
    rates: jax.Array,
    proximal_weight: float,
    weight_decay: float,
) -> tuple[Parameters, Any]:
    def run_step(carry: tuple[Parameters, Any], inputs: tuple[Examples, jax.Array]) -> tuple[Any, None]:
        (current, state), (batch, rate) = carry, inputs
        gradients = jax.tree.map(
            lambda gradient, value, cloud: (
                gradient + proximal_weight * (value - cloud) + weight_decay * value
            ),
            jax.grad(compute_loss)(current, batch),
            current,
            cloud_parameters,
        )
        directions, state = _OPTIMIZER.update(gradients, state)
        return (jax.tree.map(lambda value, step: value - rate * step, current, directions), state), None

    batches = jax.tree.map(lambda values: values.reshape(len(rates), -1, *values.shape[1:]), examples)
    result: tuple[Parameters, Any] = jax.lax.scan(run_step, (parameters, state), (batches, rates))[0]
    return result
