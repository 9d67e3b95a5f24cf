"""Small demand models for the synthetic fleets. Each maps (item, features) to log sales."""

from collections.abc import Callable
from typing import NamedTuple

import jax
import jax.numpy as jnp
import numpy as np

from fedkin.protocol.schema import Parameters

Tensors = dict[str, jax.Array]


class Architecture(NamedTuple):
    get_shapes: Callable[[int, int], dict[str, tuple[int, ...]]]
    """Maps the item count and the feature count to tensor shapes."""
    predict: Callable[[Tensors, jax.Array, jax.Array], jax.Array]

    def create_parameters(self, item_count: int, feature_count: int, seed: int) -> Parameters:
        generator = np.random.default_rng(seed)
        parameters = {}
        for name, shape in self.get_shapes(item_count, feature_count).items():
            deviation = {"embedding": 0.3, "kernel": shape[0] ** -0.5}.get(name.split("_")[-1], 0.0)
            parameters[name] = (deviation * generator.standard_normal(shape)).astype(np.float32)
        return parameters


def _predict_linear(tensors: Tensors, items: jax.Array, features: jax.Array) -> jax.Array:
    return jnp.sum((tensors["item_slopes"][items] + tensors["shared_slopes"]) * features, axis=-1)


def _predict_factorized(tensors: Tensors, items: jax.Array, features: jax.Array) -> jax.Array:
    interactions = tensors["item_embedding"][items] * (features @ tensors["feature_kernel"])
    return interactions.sum(axis=-1) + features @ tensors["shared_slopes"]


def _compute_hidden(tensors: Tensors, items: jax.Array, features: jax.Array) -> jax.Array:
    inputs = jnp.concatenate([tensors["item_embedding"][items], features], axis=-1)
    return jax.nn.relu(inputs @ tensors["hidden_kernel"])


def _predict_mlp(tensors: Tensors, items: jax.Array, features: jax.Array) -> jax.Array:
    return _compute_hidden(tensors, items, features) @ tensors["output_kernel"] + tensors["output_bias"]


def _predict_deep(tensors: Tensors, items: jax.Array, features: jax.Array) -> jax.Array:
    hidden = jax.nn.standardize(_compute_hidden(tensors, items, features)) * (1 + tensors["norm_scale"])
    return jnp.tanh(hidden @ tensors["second_kernel"]) @ tensors["output_kernel"] + tensors["output_bias"]


def _get_mlp_shapes(
    item_count: int, feature_count: int, embedding_size: int = 8, hidden_size: int = 32
) -> dict[str, tuple[int, ...]]:
    return {
        "item_embedding": (item_count, embedding_size),
        "hidden_kernel": (embedding_size + feature_count, hidden_size),
        "output_kernel": (hidden_size,),
        "output_bias": (1,),
    }


ARCHITECTURES = {
    "linear": Architecture(
        lambda items, features: {"item_slopes": (items, features), "shared_slopes": (features,)},
        _predict_linear,
    ),
    "factorized": Architecture(
        lambda items, features: {
            "item_embedding": (items, 12),
            "feature_kernel": (features, 12),
            "shared_slopes": (features,),
        },
        _predict_factorized,
    ),
    "mlp": Architecture(_get_mlp_shapes, _predict_mlp),
    "deep": Architecture(
        lambda items, features: (
            _get_mlp_shapes(items, features, hidden_size=24)
            | {"norm_scale": (24,), "second_kernel": (24, 16), "output_kernel": (16,)}
        ),
        _predict_deep,
    ),
    # About 200,000 parameters at 40 items.
    "wide": Architecture(lambda items, features: _get_mlp_shapes(items, features, 248, 740), _predict_mlp),
}
