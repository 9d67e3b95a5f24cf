"""Keeps the objects that layers return from `get_extra_state()` across restarts, once they have changed.

An extra state that is a single tensor is a buffer to this package, and is not handled here.
"""

import copy
import functools
import io
import pickle
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any, TypeAlias

import blake3
import torch

from fedkin.client.pytorch.digests import compute_tensor_digest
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
def preserve_extra_states(layers: Mapping[str, torch.nn.Module]) -> Iterator[None]:
    """Make `load_state_dict` pass each layer its current state.

    One that was read before the call can contain earlier values of the tensors that have just been loaded.
    """
    for layer in layers.values():
        vars(layer)["set_extra_state"] = functools.partial(_reload_state, layer)
    try:
        yield
    finally:
        for layer in layers.values():
            vars(layer).pop("set_extra_state", None)


def _reload_state(layer: torch.nn.Module, earlier_state: object) -> None:
    """A layer that refills its state in place empties it when it gets that object, so a copy follows."""
    state = state_copy = layer.get_extra_state()
    encoded_state = _encode_for_digest(state)
    with suppress(Exception):  # `__deepcopy__` may raise any type.
        state_copy = copy.deepcopy(state)
    type(layer).set_extra_state(layer, state)
    if state_copy is not state and _encode_for_digest(state) != encoded_state:
        type(layer).set_extra_state(layer, state_copy)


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
