"""Keeps the objects that layers return from `get_extra_state()` across restarts, once they have changed.

An extra state that is a single tensor is a buffer to this package, and is not handled here.
"""

import copy
import io
import pickle
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager, suppress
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


def set_extra_states(
    layers: Mapping[str, torch.nn.Module], states: Mapping[str, Any], ignores_errors: bool
) -> None:
    for name, state in states.items():
        try:
            layers[name].set_extra_state(state)
        except Exception as error:  # The method is the program's.
            if not ignores_errors:
                raise ConfigurationError(
                    f"the module does not accept the saved {name!r} (pass keep_unsaved_tensors=True to "
                    f"continue without it): {error!r}"
                ) from error


@contextmanager
def preserve_extra_states(module: torch.nn.Module) -> Iterator[None]:
    """Make `load_state_dict` pass each layer its state from before the call, since a load may clear it."""
    layers = ModuleStructure(module).list_extra_state_layers().values()
    tensors = [*module.parameters(), *module.buffers()] if layers else []
    addresses = {tensor.untyped_storage().data_ptr() for tensor in tensors if is_readable(tensor)}
    try:
        for layer in layers:
            vars(layer)["set_extra_state"] = _create_state_setter(layer, addresses)
        yield
    finally:
        for layer in layers:
            vars(layer).pop("set_extra_state", None)


def _create_state_setter(layer: torch.nn.Module, addresses: set[int]) -> Callable[[object], None]:
    """The program may share the state, so `layer` gets a copy only if the load modifies that object."""
    state = layer.get_extra_state()
    encoded_state, state_copy = _encode_for_digest(state), _copy_state(state, addresses)

    def is_modified() -> bool:
        # Loaded tensors change in both `state` and `state_copy`, which is no modification.
        encoded = _encode_for_digest(state)
        return encoded != encoded_state and encoded != _encode_for_digest(state_copy)

    def set_state(passed_state: object) -> None:
        with _preserve_loaded_tensors(layer):
            if not is_modified():
                type(layer).set_extra_state(layer, state)
            if is_modified():  # A refill in place empties the object in the call above.
                type(layer).set_extra_state(layer, _copy_state(state_copy, addresses))

    return set_state


@contextmanager
def _preserve_loaded_tensors(layer: torch.nn.Module) -> Iterator[None]:
    """An extra state can contain earlier values of the tensors that `layer` has just loaded."""
    copies = [
        (name, tensor, tensor.detach().clone())
        for name, tensor in list_own_tensors(layer).items()
        if is_readable(tensor) and name not in layer._non_persistent_buffers_set
    ]
    yield
    for name, tensor, values in copies:
        tensor.detach().copy_(values)
        if getattr(layer, name, None) is not tensor:
            setattr(layer, name, tensor)


def _copy_state(state: object, addresses: set[int]) -> object:
    """Return a deep copy that shares the tensors whose storage is at `addresses`, or `state` on failure."""
    memo: dict[int, object] = {}

    class TensorCollector(pickle.Pickler):
        def persistent_id(self, value: object) -> object:
            if not isinstance(value, torch.Tensor):
                return None
            if is_readable(value) and value.untyped_storage().data_ptr() in addresses:
                memo[id(value)] = value
            return id(value)

    with suppress(Exception):  # `__reduce__` may raise any type.
        TensorCollector(io.BytesIO()).dump(state)
    with suppress(Exception):  # `__deepcopy__` may raise any type.
        return copy.deepcopy(state, memo)
    return state


class _DigestPickler(pickle.Pickler):
    def persistent_id(self, value: object) -> object:
        """The pickles of these types differ between processes."""
        if isinstance(value, torch.Tensor):
            return f"{value.dtype} {value.shape} {compute_tensor_digest([value])}"
        return sorted(map(_encode_for_digest, value)) if isinstance(value, set | frozenset) else None


def _encode_for_digest(value: object) -> bytes:
    """Without the memo, the bytes do not depend on which objects are identical. A cycle needs it."""
    for omits_memo in (True, False):
        with suppress(Exception):  # `__reduce__` may raise any type.
            pickler = _DigestPickler(file := io.BytesIO(), protocol=4)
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
