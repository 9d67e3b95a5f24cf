"""Adapter for JAX pytrees, such as Flax or Haiku parameters. Needs the package `jax`."""

import logging
import re
import sys
from collections.abc import Callable, Container
from typing import Any, Generic, SupportsFloat, TypeVar

import jax
import jax.numpy as jnp
import numpy as np
from numpy.typing import NDArray

from fedkin.client.adapter_fit import ignore_replacement, lock_fit_call, read_private_parameters
from fedkin.client.client import Client
from fedkin.client.counters import is_counter
from fedkin.client.fit_call import FitCall
from fedkin.client.model import Model
from fedkin.client.parameters import describe_tensors
from fedkin.client.sync.keys import UploadKey
from fedkin.client.sync.staged_file import StagedFile
from fedkin.client.sync.uploader import StageCallback
from fedkin.client.validation.dataset import Dataset, Folds, RowIndexes
from fedkin.protocol.errors import ConfigurationError, InvalidUploadError
from fedkin.protocol.int8 import Int8Schema
from fedkin.protocol.schema import Parameters, Schema, load_parameters

Tree = TypeVar("Tree")

LOCAL_FILE_NAME = "local-leaves-1.safetensors"
"""The number is the format version."""
_STATISTICS_PREFIX = "batch_stats."
_VARIANCE_NAME = re.compile(r"(.*[./]|)var(\.value|)")
_MIN_VARIANCE_FRACTION = 1 / 8
"""Of a tensor's largest change from its initial values. A step of `int8` is at most 1/64 of that change."""
_NAME_SEPARATOR = re.compile(r"[./]")

_logger = logging.getLogger("fedkin.client")


def export_parameters(tree: Any) -> Parameters:
    """Return the leaves of `tree` as C-contiguous arrays, named by their paths, as in 'layers.0.kernel'.

    Counters and random keys stay local. The `mean` and `var` of a normalization layer get the prefix
    'batch_stats.', by which a federation recognizes running statistics.
    """
    leaves = _name_leaves(tree)
    statistic_names, local_names = _find_statistic_names(tree), _find_local_names(tree)
    return {
        _STATISTICS_PREFIX * (name in statistic_names) + name: _convert_to_array(leaf)
        for name, leaf in leaves.items()
        if name not in local_names
    }


def compute_proximal_loss(tree: Tree, cloud_tree: Tree, proximal_weight: float = 0.01) -> jax.Array:
    """Return FedAMP's term: `proximal_weight` / 2 times the squared distance over the float leaves.

    Pass `cloud_tree` to a jitted function as an argument. A captured one would stay at its first value.
    """

    def compute_squared_distance(leaf: jax.Array, cloud_leaf: jax.Array) -> jax.Array:
        if not jnp.issubdtype(leaf.dtype, jnp.floating):
            return jnp.zeros(())
        leaf = jnp.asarray(leaf)
        return jnp.square(leaf.astype(jnp.promote_types(leaf.dtype, jnp.float32)) - cloud_leaf).sum()

    distances = jax.tree.leaves(jax.tree.map(compute_squared_distance, tree, cloud_tree))
    return proximal_weight / 2 * jnp.stack(distances).sum()


class JaxAdapter(Generic[Tree]):
    """Exchanges pytrees with the structure of `template`. `model` is the latest cloud model.

    Counters and random keys are kept in the state directory, as of the upload behind that model.
    """

    model: Model

    def __init__(self, client: Client, template: Tree) -> None:
        self._client = client
        self._treedef = jax.tree.structure(template)
        leaves = _name_leaves(template)
        self._descriptions = {name: _describe_array(_convert_to_array(leaf)) for name, leaf in leaves.items()}
        # Copies, since a jitted step may donate the template's buffers.
        self._initial_local_arrays = {
            name: _convert_to_array(leaves[name]).copy() for name in _find_local_names(template)
        }
        self._key_types = {name: jax.random.key_impl(leaf) for name, leaf in leaves.items() if _is_key(leaf)}
        self._statistic_names = _find_statistic_names(template)
        self._prefixable_names = _find_statistic_names(template, requires_layer=False)
        self._returned_version: int | None = None
        self._local_file = StagedFile(client.directory.path / LOCAL_FILE_NAME)

    def get_parameters(self) -> Tree:
        """Return the current cloud model as a tree."""
        return self._return_model(*self._client.get_model_and_files(self._read_local_arrays))

    def get_private_parameters(self) -> Tree:
        """Return the result of the last `fit`, or the cloud model before the first."""
        model, local_arrays = self._client.get_model_and_files(self._read_local_arrays)
        private = read_private_parameters(self._client.directory, model)
        return self._create_tree(model.parameters | private, local_arrays)

    def sync(self, tree: Tree, *, key: UploadKey | None = None) -> Tree:
        """Upload `tree` and return the blended model. `key` is that of `Client.sync`.

        After a rollback, `tree` is discarded, and the result is the model that the rollback has assigned.
        """
        base_version = self._get_base_version()
        names, treedef = list(_name_leaves(tree)), jax.tree.structure(tree)
        uploaded, saved_arrays = self._split_tree(tree)

        def convert_model(model: Model) -> Tree:
            """The static fields are those of `tree`, which may differ from the template's."""
            leaves = _name_leaves(self._return_model(model, self._read_local_arrays(model)))
            result: Tree = jax.tree.unflatten(treedef, [leaves[name] for name in names])
            return result

        with ignore_replacement():
            stage_file = self._prepare_staging(saved_arrays)
            return self._client.sync_and_apply(uploaded, convert_model, stage_file, key, base_version)
        return convert_model(self._client.get_model())

    def fit(
        self,
        train: Callable[[Tree, RowIndexes], Tree],
        compute_loss: Callable[[Tree, RowIndexes], SupportsFloat],
        row_count: int,
        *,
        new_row_count: int = 0,
        folds: Folds = None,
        parameters: Tree | None = None,
        key: UploadKey | None = None,
    ) -> Tree:
        """`Client.fit` with trees. Return the tree to predict with, which is not for `sync` or `parameters`.

        Counters and random keys advance only by the pass that is uploaded.
        """
        base_version = self._get_base_version()
        start, start_arrays = (None, {}) if parameters is None else self._split_tree(parameters)
        trained_arrays: Parameters = {}

        def create_tree(arrays: Parameters) -> Tree:
            leaves = {
                name: local_arrays[name] for name in local_arrays.keys() & self._initial_local_arrays.keys()
            }
            return self._create_tree(arrays, leaves)

        def train_arrays(arrays: Parameters, row_indexes: RowIndexes) -> Parameters:
            nonlocal trained_arrays
            uploaded, trained_arrays = self._split_tree(train(create_tree(arrays), row_indexes))
            return uploaded

        dataset = Dataset(
            train_arrays,
            lambda arrays, rows: compute_loss(create_tree(arrays), rows),
            row_count,
            new_row_count,
            folds,
        )
        call = FitCall(self._client.directory, dataset, start, None, key, base_version)
        with lock_fit_call(call, self._client.transport.timeout_s):
            while True:
                local_arrays = self._read_current_model()
                model = self.model
                local_arrays |= start_arrays
                with ignore_replacement():
                    if (upload := call.prepare_upload(model)) is not None:
                        model, local_arrays = self._client.sync_and_apply(
                            upload,
                            lambda model: (model, self._read_local_arrays(model)),
                            self._prepare_staging(trained_arrays),
                            key,
                            model.version,
                            is_returned=False,
                        )
                    result = self._client.complete_fit(call, call.select_model(model))
                    return self._return_model(result, local_arrays)

    def _get_base_version(self) -> int | None:
        return self._client.base_version if self._returned_version is None else self._returned_version

    def _read_current_model(self) -> Parameters:
        """Set `model` without giving it to the program, and return its local arrays."""
        model, local_arrays = self._client.get_model_and_files(self._read_local_arrays, is_returned=False)
        self._convert_model(model, local_arrays)
        return local_arrays

    def _return_model(self, model: Model, local_arrays: Parameters) -> Tree:
        tree = self._convert_model(model, local_arrays)
        self._returned_version = model.version
        return tree

    def _split_tree(self, tree: Tree) -> tuple[Parameters, Parameters]:
        """Return the arrays to upload, and those to save in the state directory."""
        arrays = {name: _convert_to_array(leaf) for name, leaf in _name_leaves(tree).items()}
        if differing_names := sorted(arrays.keys() ^ self._descriptions.keys()):
            raise InvalidUploadError(f"only one of tree and template has the leaves {differing_names[:10]}")
        local_arrays = {name: arrays.pop(name) for name in self._initial_local_arrays}
        specs = {spec.name: spec for spec in self._client.directory.state.tensors}
        if not hasattr(self, "model") and (not specs or specs.keys() & local_arrays.keys()):
            self._read_current_model()
            specs = {spec.name: spec for spec in self._client.directory.state.tensors}
        saved_arrays = local_arrays | {name: arrays[name] for name in self._list_rounded_variances(specs)}
        # A federation may have a counter. It gets the value that the cluster already has.
        uploaded = {name: self.model.cloud_parameters[name] for name in local_arrays if name in specs}
        for name, array in arrays.items():
            cloud_name = self._get_cloud_name(name, specs)
            is_narrowed = cloud_name in specs and (specs[cloud_name].dtype, array.dtype.name) == (
                "F64",
                "float32",
            )
            uploaded[cloud_name] = array.astype(np.float64) if is_narrowed else array
        return uploaded, saved_arrays

    def _prepare_staging(self, saved_arrays: Parameters) -> StageCallback | None:
        def stage_file(sequence: int, acknowledged_sequence: int) -> None:
            schema = Schema(describe_tensors(saved_arrays))
            content = schema.header + schema.pack(saved_arrays).tobytes()
            self._local_file.stage(sequence, acknowledged_sequence, lambda file: file.write(content))

        return stage_file if saved_arrays else None

    def _get_cloud_name(self, name: str, cloud_names: Container[str]) -> str:
        """A federation that an earlier release has exported may have the prefix on other pairs."""
        return _STATISTICS_PREFIX * (name in self._prefixable_names and name not in cloud_names) + name

    def _list_rounded_variances(self, cloud_names: Container[str]) -> list[str]:
        """An `int8` federation that an earlier release has exported takes them for trained tensors."""
        return [
            name
            for name in self._statistic_names
            if name in cloud_names
            and _VARIANCE_NAME.fullmatch(name)
            and self._client.directory.state.initial_digest
        ]

    def _replace_small_variances(self, name: str, blend: NDArray[Any], own: NDArray[Any]) -> NDArray[Any]:
        """Return the client's `own` values where the rounding error is a large part of `blend`."""
        schema = self._client.directory.load_schema()
        if not isinstance(schema, Int8Schema) or own.shape != blend.shape:
            return blend
        change = np.subtract(blend, schema.declared.unpack(schema.initial_payload)[name], dtype=np.float64)
        threshold = _MIN_VARIANCE_FRACTION * np.abs(change).max(initial=0)
        return np.where(blend < threshold, own.astype(blend.dtype), blend)

    def _convert_model(self, model: Model, local_arrays: Parameters) -> Tree:
        tree = self._create_tree(model.parameters, local_arrays)
        rounded_names = sorted(self._statistic_names & model.parameters.keys())
        if rounded_names and self._client.directory.state.initial_digest and not hasattr(self, "model"):
            _logger.warning(
                "the encoding int8 rounds the running statistics %s: create the federation again from "
                "export_parameters()",
                rounded_names[:10],
            )
        self.model = model
        return tree

    def _create_tree(self, parameters: Parameters, local_arrays: Parameters) -> Tree:
        cloud_arrays = dict(parameters)
        arrays = {
            name: cloud_arrays.pop(self._get_cloud_name(name, parameters), None)
            for name in self._descriptions
        }
        for name, array in (arrays | cloud_arrays).items():
            local, cloud = self._descriptions.get(name, "missing"), _describe_array(array)
            if local != cloud and not (array is None and name in self._initial_local_arrays):
                raise ConfigurationError(
                    f"tensor {name!r} is {local} in the tree but {cloud} in the federation"
                )
        received = {name: array for name, array in arrays.items() if array is not None}
        values = self._initial_local_arrays | received | local_arrays
        for name in local_arrays.keys() & self._list_rounded_variances(parameters):
            values[name] = self._replace_small_variances(name, received[name], local_arrays[name])
        tree: Tree = jax.tree.unflatten(
            self._treedef, [self._convert_to_leaf(name, values[name]) for name in self._descriptions]
        )
        return tree

    def _read_local_arrays(self, model: Model) -> Parameters:
        names = {*self._initial_local_arrays, *self._list_rounded_variances(model.parameters)}
        if not names:
            return {}
        path = self._local_file.path
        try:
            self._local_file.commit(model.get_upload_sequence())
            saved = load_parameters(path.read_bytes()) if path.exists() else {}
        except (OSError, InvalidUploadError) as error:
            raise ConfigurationError(
                f"cannot read {path} (delete it to start with the template's counters and keys): {error}"
            ) from error
        return {name: array for name, array in saved.items() if name in names}

    def _convert_to_leaf(self, name: str, array: NDArray[Any]) -> Any:
        """Unless `jax_enable_x64` is set, a JAX array would narrow 64 bits, so they stay a NumPy array."""
        if name in self._key_types:
            return jax.random.wrap_key_data(jnp.array(array), impl=self._key_types[name])
        return jnp.array(array) if jax.dtypes.canonicalize_dtype(array.dtype) == array.dtype else array.copy()


def _name_leaves(tree: Any, is_leaf: Callable[[Any], bool] | None = None) -> dict[str, Any]:
    leaves = {}
    for path, leaf in jax.tree.leaves_with_path(tree, is_leaf):
        name = jax.tree_util.keystr(path, simple=True, separator=".") or "value"
        if name in leaves:
            raise ConfigurationError(f"two leaves of the tree have the name {name!r}")
        leaves[name] = leaf
    return leaves


def _find_trained_names(tree: Any) -> set[str]:
    """Return the leaves in Linen's collection `params`, and those of NNX's trained variables."""
    nnx = sys.modules.get("flax.nnx")
    variables = _name_leaves(tree, lambda node: isinstance(node, nnx.Variable)) if nnx else {}
    trained_paths = {path for path, node in variables.items() if nnx and isinstance(node, nnx.Param)}
    return {
        name
        for name in _name_leaves(tree)
        if "params" in _NAME_SEPARATOR.split(name) or name.removesuffix(".value") in trained_paths
    }


def _find_statistic_names(tree: Any, requires_layer: bool = True) -> set[str]:
    """Return the pairs of `mean` and `var` outside Linen's collections and NNX's trained variables.

    With `requires_layer`, they must be NNX variables, stand beside a `scale`, `bias`, `offset` or `count`, or
    be in a tree that marks its trained leaves. Other pairs may be trained, as in a Bayesian layer.
    """
    names = _name_leaves(tree).keys()
    statistic_names = set()
    trained_names = _find_trained_names(tree)
    for name in names - trained_names:
        match = None if "batch_stats" in _NAME_SEPARATOR.split(name) else _VARIANCE_NAME.fullmatch(name)
        if match and (mean_name := match.expand(r"\1mean\2")) in names:
            is_in_layer = match[2] or any(
                match[1] + each in names for each in ("scale", "bias", "offset", "count")
            )
            if is_in_layer or trained_names or not requires_layer:
                statistic_names |= {name, mean_name}
    return statistic_names


def _find_local_names(tree: Any) -> list[str]:
    trained_names = _find_trained_names(tree)
    return [name for name, leaf in _name_leaves(tree).items() if _is_local(name, leaf, name in trained_names)]


def _is_key(leaf: Any) -> bool:
    return isinstance(leaf, jax.Array) and jnp.issubdtype(leaf.dtype, jax.dtypes.prng_key)


def _is_local(name: str, leaf: Any, is_trained: bool) -> bool:
    """Only a float can be trained, whatever collection has it."""
    array = _convert_to_array(leaf)
    is_integer = array.dtype.kind in "iu"
    may_count = is_integer or (array.dtype.kind != "b" and not is_trained)
    return _is_key(leaf) or (may_count and is_counter(name, is_integer, array.size))


def _convert_to_array(leaf: Any) -> NDArray[Any]:
    return np.asarray(jax.random.key_data(leaf) if _is_key(leaf) else leaf, order="C")


def _describe_array(array: NDArray[Any] | None) -> str:
    return "missing" if array is None else f"{array.dtype.name} {array.shape}"
