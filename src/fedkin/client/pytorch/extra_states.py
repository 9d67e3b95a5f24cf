"""Keeps the objects that layers return from `get_extra_state()` across restarts, once they have changed.

An extra state that is a single tensor is a buffer to this package, and is not handled here.
"""

import copy
import io
import pickle
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from typing import Any, TypeAlias

import blake3
import torch

from fedkin.client.pytorch.digests import compute_tensor_digest, is_readable
from fedkin.client.pytorch.structure import ModuleStructure, list_own_tensors
from fedkin.protocol.errors import ConfigurationError

SavedStates: TypeAlias = dict[str, tuple[torch.Tensor, torch.Tensor]]
"""By name, the digest and the bytes of `torch.save`. So one that cannot be loaded fails alone."""


class ExtraStates:
    """Digests are byte tensors, so that checkpoints and start values record them like buffers."""

    def __init__(self, layers: Mapping[str, torch.nn.Module], saved: SavedStates) -> None:
        self._saved = saved
        self.initial_digests = {name: _compute_state_digest(layer) for name, layer in layers.items()}
        self.trained_names = set(saved)
        """All others are constants of the program."""

    def select_trained_digests(self, layers: Mapping[str, torch.nn.Module]) -> dict[str, torch.Tensor]:
        """Return the digests of the states that have ever changed."""
        digests = {name: _compute_state_digest(layer) for name, layer in layers.items()}
        for name, digest in digests.items():
            if not torch.equal(digest, self.initial_digests.setdefault(name, digest)):
                self.trained_names.add(name)
        return {name: digest for name, digest in digests.items() if name in self.trained_names}

    def serialize_states(self, layers: Mapping[str, torch.nn.Module]) -> SavedStates:
        return {
            name: (digest, _serialize_state(layers[name]))
            for name, digest in self.select_trained_digests(layers).items()
        }

    def load_states(self, newer_names: Collection[str]) -> tuple[dict[str, Any], dict[str, str]]:
        """Return the saved states that must replace the module's, and why the others of those cannot."""
        states, causes = {}, {}
        for name, (digest, content) in self._saved.items():
            if name not in self.initial_digests:
                causes[name] = "is saved, but missing in the module"
            elif name not in newer_names and not torch.equal(digest, self.initial_digests[name]):
                try:
                    states[name] = torch.load(io.BytesIO(content.numpy().data), weights_only=True)
                except Exception:  # `torch.load` raises many types.
                    causes[name] = (
                        "has changed, and is no object that torch.load(weights_only=True) accepts "
                        "(torch.serialization.add_safe_globals allows more types)"
                    )
        return states, causes


def set_extra_states(structure: ModuleStructure, states: Mapping[str, Any], ignores_errors: bool) -> None:
    """A tied parameter object is not preserved, since the state may untie it."""
    layers = structure.list_extra_state_layers()
    slot_counts = Counter(
        id(parameter) for layer in structure.layers[""].modules() for parameter in layer._parameters.values()
    )
    tied_ids = {parameter_id for parameter_id, count in slot_counts.items() if count > 1}
    for name, state in states.items():
        layer = layers[name]
        try:
            with _preserve_parameter_objects(layer, tied_ids) as replacements:
                layer.set_extra_state(state)
            if replacements:  # `layer` may hold further references to the saved parameter objects.
                memo = {id(assigned): original for assigned, original in replacements}
                with _preserve_parameter_objects(layer, tied_ids):
                    layer.set_extra_state(copy.deepcopy(state, memo))
        except Exception as error:  # The method is the program's.
            if not ignores_errors:
                raise ConfigurationError(
                    f"the module does not accept the saved {name!r} (pass keep_unsaved_tensors=True to "
                    f"continue without it): {error!r}"
                ) from error


@contextmanager
def preserve_extra_states(module: torch.nn.Module, loaded: Mapping[str, torch.Tensor]) -> Iterator[None]:
    """Make `load_state_dict` pass each layer the state that it has with the `loaded` tensors, by key.

    The state is read before the load, which may clear it, and with the new values, which it may contain.
    """
    structure = ModuleStructure(module)
    layers = structure.list_extra_state_layers().values()
    tensors = [*module.parameters(), *module.buffers()] if layers else []
    addresses = {tensor.untyped_storage().data_ptr() for tensor in tensors if is_readable(tensor)}
    values_by_id = {id(tensor): loaded[key] for key, tensor in structure.tensors.items() if key in loaded}
    try:
        for layer in layers:
            with _substitute_values(layer, values_by_id):
                vars(layer)["set_extra_state"] = _create_state_setter(layer, addresses)
        yield
    finally:
        for layer in layers:
            vars(layer).pop("set_extra_state", None)


@contextmanager
def _substitute_values(layer: torch.nn.Module, values_by_id: Mapping[int, torch.Tensor]) -> Iterator[None]:
    """Overwrite the own tensors of `layer` in place until the context exits."""
    with ExitStack() as stack:
        for tensor in list_own_tensors(layer).values():
            values = values_by_id.get(id(tensor))
            if values is not None and _has_same_shape(tensor, values):
                stack.callback(_overwrite_tensor, tensor, tensor.detach().clone())
                _overwrite_tensor(tensor, values)
        yield


def _overwrite_tensor(tensor: torch.Tensor, values: torch.Tensor) -> None:
    with torch.inference_mode(tensor.is_inference()):
        tensor.detach().copy_(values)


def _has_same_shape(first: torch.Tensor, second: torch.Tensor) -> bool:
    return is_readable(first) and is_readable(second) and first.shape == second.shape


def _create_state_setter(layer: torch.nn.Module, addresses: set[int]) -> Callable[[object], None]:
    """The program may share the state, so `layer` gets a copy only if the load modifies that object."""
    state = layer.get_extra_state()
    shared_objects: dict[int, object] = {}

    class SharingPickler(_DigestPickler):
        def persistent_id(self, value: object) -> object:
            if not _is_shared_with_copies(value, addresses):
                return super().persistent_id(value) if isinstance(value, torch.Tensor) else None
            shared_objects[id(value)] = value
            return "shared"

    def copy_state(source: object) -> object:
        with suppress(Exception):  # `__deepcopy__` may raise any type.
            return copy.deepcopy(source, dict(shared_objects))
        return source

    encoded_state = _encode_for_digest(state, SharingPickler)
    state_copy = copy_state(state)

    def is_modified() -> bool:
        return _encode_for_digest(state, SharingPickler) != encoded_state

    def set_state(passed_state: object) -> None:
        with _preserve_parameter_objects(layer):
            if not is_modified():
                type(layer).set_extra_state(layer, state)
            if is_modified():  # A refill in place empties the object in the call above.
                type(layer).set_extra_state(layer, copy_state(state_copy))

    return set_state


def _is_shared_with_copies(value: object, addresses: set[int]) -> bool:
    """True for a tensor whose storage is at `addresses`, and for what cannot be copied, such as a lock."""
    if isinstance(value, torch.Tensor):
        return not value.is_leaf or (is_readable(value) and value.untyped_storage().data_ptr() in addresses)
    if value is None or isinstance(value, str | int | float):
        return False
    with suppress(Exception):  # `__getattr__` and `__reduce__` may raise any type.
        if isinstance(value, type) or getattr(value, "__deepcopy__", None) is None:
            value.__reduce_ex__(4)
        return hasattr(type(value), "__del__")  # The finalizer of a copy could close a shared file.
    return True


@contextmanager
def _preserve_parameter_objects(
    module: torch.nn.Module, excluded_ids: Collection[int] = ()
) -> Iterator[list[tuple[torch.Tensor, torch.Tensor]]]:
    """Move the data of each newly assigned parameter into the original object, which an optimizer may hold.

    After the exit, the yielded list has those pairs of an assigned and an original parameter.
    """
    slots = [(layer, *item) for layer in module.modules() for item in layer._parameters.items()]
    original_ids = {id(original) for _, _, original in slots}
    replacements: list[tuple[torch.Tensor, torch.Tensor]] = []
    yield replacements
    for layer, name, original in slots:
        assigned = layer._parameters.get(name)
        if (
            original is None
            or assigned is None
            or id(assigned) in original_ids
            or id(original) in excluded_ids
        ):
            continue
        if _has_same_shape(original, assigned) and original.dtype == assigned.dtype:
            original.data = assigned.data.to(original.device)
            original.requires_grad_(assigned.requires_grad)
            layer._parameters[name] = original
            replacements.append((assigned, original))


class _DigestPickler(pickle.Pickler):
    def persistent_id(self, value: object) -> object:
        """The pickles of these types differ between processes."""
        if isinstance(value, torch.Tensor):
            return f"{value.dtype} {value.shape} {compute_tensor_digest([value])}"
        return sorted(map(_encode_for_digest, value)) if isinstance(value, set | frozenset) else None


def _encode_for_digest(value: object, pickler_type: type[pickle.Pickler] = _DigestPickler) -> bytes:
    """Without the memo, the bytes do not depend on which objects are identical. A cycle needs it."""
    for omits_memo in (True, False):
        with suppress(Exception):  # `__reduce__` may raise any type.
            pickler = pickler_type(file := io.BytesIO(), protocol=4)
            pickler.fast = omits_memo
            pickler.dump(value)
            return file.getvalue()
    return ascii(value).encode()


def _compute_state_digest(layer: torch.nn.Module) -> torch.Tensor:
    return _convert_to_tensor(blake3.blake3(_encode_for_digest(layer.get_extra_state())).digest())


def _serialize_state(layer: torch.nn.Module) -> torch.Tensor:
    """A state that cannot be saved fails no sync. Its placeholder fails the restart that needs it."""
    with suppress(Exception):
        torch.save(layer.get_extra_state(), file := io.BytesIO())
        return _convert_to_tensor(file.getvalue())
    return _convert_to_tensor(b"\0")


def _convert_to_tensor(content: bytes) -> torch.Tensor:
    return torch.frombuffer(bytearray(content), dtype=torch.uint8)
