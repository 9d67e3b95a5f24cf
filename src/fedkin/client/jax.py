"""Adapter for JAX pytrees, such as Flax or Haiku parameters. Needs the package `jax`."""

from typing import Any, Generic, TypeVar

import jax
import jax.numpy as jnp
import numpy as np

from fedkin.client.client import Client
from fedkin.client.model import Model
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Parameters

Tree = TypeVar("Tree")


def export_parameters(tree: Any) -> Parameters:
    """Return the leaves of `tree` as C-contiguous arrays, named by their paths, as in 'layers.0.kernel'."""
    parameters: Parameters = {}
    for path, leaf in jax.tree.leaves_with_path(tree):
        name = jax.tree_util.keystr(path, simple=True, separator=".")
        if name in parameters:
            raise ConfigurationError(f"two leaves of the tree have the name {name!r}")
        parameters[name] = np.asarray(leaf, order="C")
    return parameters


def compute_proximal_loss(tree: Tree, cloud_tree: Tree, proximal_weight: float = 0.01) -> jax.Array:
    """Return FedAMP's term: `proximal_weight` / 2 times the squared distance over the float leaves.

    Pass `cloud_tree` to a jitted function as an argument. A captured one would stay at its first value.
    """

    def compute_squared_distance(leaf: jax.Array, cloud_leaf: jax.Array) -> jax.Array:
        if not jnp.issubdtype(leaf.dtype, jnp.floating):
            return jnp.zeros(())
        return jnp.square(leaf.astype(jnp.promote_types(leaf.dtype, jnp.float32)) - cloud_leaf).sum()

    distances = jax.tree.leaves(jax.tree.map(compute_squared_distance, tree, cloud_tree))
    return proximal_weight / 2 * jnp.stack(distances).sum()


class JaxAdapter(Generic[Tree]):
    """Exchanges pytrees with the structure of `template`. `model` is the latest cloud model."""

    model: Model

    def __init__(self, client: Client, template: Tree) -> None:
        self._client = client
        self._treedef = jax.tree.structure(template)
        self._descriptions = _describe_tensors(export_parameters(template))

    def get_parameters(self) -> Tree:
        """Return the current cloud model as a tree."""
        return self._convert_model(self._client.get_model())

    def sync(self, tree: Tree) -> Tree:
        """Upload `tree` and return the blended model."""
        return self._convert_model(self._client.sync(export_parameters(tree)))

    def _convert_model(self, model: Model) -> Tree:
        cloud_descriptions = _describe_tensors(model.parameters)
        for name in (*self._descriptions, *cloud_descriptions):
            local, cloud = self._descriptions.get(name, "missing"), cloud_descriptions.get(name, "missing")
            if local != cloud:
                raise ConfigurationError(
                    f"tensor {name!r} is {local} in the tree but {cloud} in the federation"
                )
        self.model = model
        tree: Tree = jax.tree.unflatten(
            self._treedef, [jnp.array(model.parameters[name]) for name in self._descriptions]
        )
        return tree


def _describe_tensors(parameters: Parameters) -> dict[str, str]:
    return {name: f"{array.dtype.name} {array.shape}" for name, array in parameters.items()}
