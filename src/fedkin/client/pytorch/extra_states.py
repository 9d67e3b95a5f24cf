"""Saves and restores the objects that layers return from `get_extra_state()`.

An extra state that is a single tensor is a buffer to this package, and is not handled here.
"""

import copy
import io
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any, TypeAlias

import torch

from fedkin.client.pytorch.digests import compute_object_digest, is_readable
from fedkin.client.pytorch.structure import ModuleStructure
from fedkin.protocol.errors import ConfigurationError

SavedState: TypeAlias = tuple[torch.Tensor, torch.Tensor]
"""The digest and the bytes of `torch.save`. So a state that cannot be loaded fails alone."""

_PLACEHOLDER = b"\0"


def compute_state_digests(layers: Mapping[str, torch.nn.Module]) -> dict[str, torch.Tensor]:
    """Digests are byte tensors, so that they are compared and recorded like buffers."""
    return {
        name: _convert_to_tensor(bytes.fromhex(compute_object_digest(layer.get_extra_state())))
        for name, layer in layers.items()
    }


def serialize_states(layers: Mapping[str, torch.nn.Module]) -> dict[str, SavedState]:
    """A state that cannot be saved fails no sync. Its placeholder fails the restart that needs it."""
    return {
        name: (digest, _convert_to_tensor(_serialize_state(layers[name].get_extra_state())))
        for name, digest in compute_state_digests(layers).items()
    }


def is_serializable(state: object) -> bool:
    return _serialize_state(state) != _PLACEHOLDER


def get_state_digest(state: SavedState) -> str:
    return state[0].numpy().tobytes().hex()


def deserialize_state(state: SavedState) -> Any:
    return torch.load(io.BytesIO(state[1].numpy().data), weights_only=True)


def set_extra_states(
    structure: ModuleStructure, states: Mapping[str, Any], tied_names: Collection[str], ignores_errors: bool
) -> None:
    """Parameter objects are preserved, but a state may untie one that is not in `tied_names`."""
    layers = structure.list_extra_state_layers()
    untied_names = [name for name in structure.list_tied_names() if name not in tied_names]
    untied_ids = {id(structure.tensors[key]) for key in structure.find_keys(untied_names).values()}
    for name, state in states.items():
        layer = layers[name]
        try:
            with _preserve_parameter_objects(layer, untied_ids) as replacements:
                layer.set_extra_state(state)
            if replacements:  # `layer` may hold further references to the saved parameter objects.
                memo = {id(assigned): original for assigned, original in replacements}
                with _preserve_parameter_objects(layer, untied_ids):
                    layer.set_extra_state(copy.deepcopy(state, memo))
        except Exception as error:  # The method is the program's.
            if not ignores_errors:
                raise ConfigurationError(
                    f"the module does not accept the saved {name!r} (pass keep_unsaved_tensors=True to "
                    f"continue without it): {error!r}"
                ) from error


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
        if (
            is_readable(original)
            and is_readable(assigned)
            and (original.shape, original.dtype) == (assigned.shape, assigned.dtype)
        ):
            original.data = assigned.data.to(original.device)
            original.requires_grad_(assigned.requires_grad)
            layer._parameters[name] = original
            replacements.append((assigned, original))


def _serialize_state(state: object) -> bytes:
    with suppress(Exception):  # `__reduce__` may raise any type.
        torch.save(state, file := io.BytesIO())
        return file.getvalue()
    return _PLACEHOLDER


def _convert_to_tensor(content: bytes) -> torch.Tensor:
    return torch.frombuffer(bytearray(content), dtype=torch.uint8)
