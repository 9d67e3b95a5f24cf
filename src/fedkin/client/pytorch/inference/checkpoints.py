"""Recognizes the tensors that the program has loaded from a checkpoint taken since the last sync.

The values alone cannot tell them from new tensors or an older checkpoint, which the last sync's must replace.
So a hook on each layer records the digest of each tensor whenever the program reads it with `state_dict()`.
"""

import functools
import os
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import torch

from fedkin.client.client import Client
from fedkin.client.http.threads import submit_work
from fedkin.client.pytorch.digests import compute_tensor_digest, has_equal_values, is_readable
from fedkin.client.pytorch.extra_states import compute_state_digests
from fedkin.client.pytorch.structure import ModuleStructure, is_internal_read, list_own_tensors
from fedkin.protocol.files import sync_directory, sync_path, write_atomically
from fedkin.protocol.schema import compute_digest

FILE_NAME = "checkpoints-2.txt"
"""The number is the format version."""
_FORMAT_1_FILE_NAME = "checkpoints-1.txt"
_EARLIER_FILE_NAME = "earlier-checkpoints-1.txt"
_ROLLBACK_FILE_NAME = "rollback-checkpoints-1.txt"
"""Its lines begin with the version that a rollback has assigned, where the others have a sequence."""
_SYNCED_PREFIX = "synced "
"""A tensor that has the values of its adapter's model is also recorded under a name with this prefix."""
_MAX_EARLIER_BYTES = 4 * 2**20
"""A digest takes 21 bytes."""

_queued_syncs: set[tuple[int, Path]] = set()


class CheckpointLog:
    """Is synced in the background. A failure to write is ignored: a restart then has the last sync."""

    def __init__(self, directory: Path) -> None:
        self._path, self._format_1_path = directory / FILE_NAME, directory / _FORMAT_1_FILE_NAME
        self._earlier_path, self._rollback_path = (
            directory / _EARLIER_FILE_NAME,
            directory / _ROLLBACK_FILE_NAME,
        )
        self._last_entries: dict[str, tuple[int, str]] = {}

    def add_tensors(
        self, highest_sequence: int, rollback_version: int, tensors: Mapping[str, torch.Tensor]
    ) -> None:
        """Record `tensors`, by name, as newer than upload `highest_sequence` and any `rollback_version`."""
        entries = {
            name: (highest_sequence, _compute_named_digest(name, tensor))
            for name, tensor in tensors.items()
            if is_readable(tensor)
        }
        if digests := [entry[1] for name, entry in entries.items() if entry != self._last_entries.get(name)]:
            with suppress(OSError):
                _append_digests(self._path, highest_sequence, digests)
                if rollback_version:
                    _append_digests(self._rollback_path, rollback_version, digests)
                self._last_entries |= entries

    def find_recorded_names(
        self, model_sequence: int, tensors: Mapping[str, torch.Tensor], groups: list[list[str]]
    ) -> set[str]:
        """Return the names of the `tensors` whose values were recorded after upload `model_sequence`.

        Format 1 has one digest for each of the `groups` of names.
        """
        names = _select_names(tensors, _read_digests(self._path, model_sequence))
        if digests := _read_digests(self._format_1_path, model_sequence):
            for group in groups:
                if compute_tensor_digest(tensors[name] for name in sorted(group)) in digests:
                    names.update(group)
        return {name for name in names if is_readable(tensors[name])}

    def find_synced_names(self, model_sequence: int, tensors: Mapping[str, torch.Tensor]) -> set[str]:
        """Return the `tensors` that were recorded after upload `model_sequence` without any training."""
        prefixed = {_SYNCED_PREFIX + name: item for name, item in tensors.items()}
        names = self.find_recorded_names(model_sequence, prefixed, [])
        return {name.removeprefix(_SYNCED_PREFIX) for name in names}

    def find_earlier_names(self, model_sequence: int, tensors: Mapping[str, torch.Tensor]) -> set[str]:
        """Return the `tensors` that were recorded after upload `model_sequence`, but before the last sync."""
        return _select_names(tensors, _read_digests(self._earlier_path, model_sequence))

    def find_names_after_rollback(self, version: int, tensors: Mapping[str, torch.Tensor]) -> set[str]:
        """Return the `tensors` that were recorded after their adapter had loaded the rollback's `version`."""
        return _select_names(tensors, _read_digests(self._rollback_path, version))

    def find_unknown_names(self, tensors: Mapping[str, torch.Tensor]) -> set[str]:
        """Return the `tensors` whose values no recorded checkpoint has had."""
        digests = _read_digests(self._earlier_path, 0) | _read_digests(self._path, 0)
        return tensors.keys() - _select_names(tensors, digests)

    def clear(self) -> None:
        """Mark all checkpoints as older than the last sync."""
        self._last_entries = {}
        with suppress(OSError):
            _append_lines(self._earlier_path, self._path.read_bytes())
        for path in (self._path, self._format_1_path, self._rollback_path):
            with suppress(OSError):
                path.unlink()


def _select_names(tensors: Mapping[str, torch.Tensor], digests: set[str]) -> set[str]:
    return {
        name for name, item in tensors.items() if digests and _compute_named_digest(name, item) in digests
    }


def _append_digests(path: Path, number: int, digests: list[str]) -> None:
    with path.open("a", encoding="ascii") as file:
        file.write(f"\n{number} {' '.join(digests)}")
    _sync_in_background(path)


def _append_lines(path: Path, lines: bytes) -> None:
    """A file that has become too large keeps `lines`, and the newest half of the limit before them."""
    with suppress(OSError):
        with path.open("ab") as file:
            size_bytes = file.tell()
            file.write(lines)
        if size_bytes > _MAX_EARLIER_BYTES:
            content = path.read_bytes()[size_bytes - _MAX_EARLIER_BYTES // 2 :]
            write_atomically(path, b"0 " + content, 0o600)
        _sync_in_background(path)


def _sync_in_background(path: Path) -> None:
    """One sync covers the lines of all layers, and of all calls that precede it."""
    key = os.getpid(), path

    def sync_file() -> None:
        _queued_syncs.discard(key)
        with suppress(OSError):
            sync_path(path)
            sync_directory(path.parent)

    if key not in _queued_syncs:
        _queued_syncs.add(key)
        submit_work("disk", sync_file)


def _compute_named_digest(name: str, tensor: torch.Tensor) -> str:
    return compute_digest(f"{name} {compute_tensor_digest([tensor])}".encode())[:20]


def _read_digests(path: Path, model_sequence: int) -> set[str]:
    digests: set[str] = set()
    with suppress(OSError):
        for line in path.read_text("ascii", errors="replace").splitlines():
            sequence, _, line_digests = line.partition(" ")
            if sequence.isdigit() and int(sequence) >= model_sequence:
                digests.update(line_digests.split())
    return digests


class CheckpointRecorder:
    """Writes one adapter's log. The hooks of a module refer to the recorder that has had it last."""

    def __init__(self, client: Client) -> None:
        directory = client.directory
        self.log, self.path = CheckpointLog(directory.path), directory.path.resolve()
        self.sequence = directory.state.highest_sequence
        """The client's highest at the adapter's start or last sync."""
        self.cloud_tensors: dict[str, torch.Tensor] = {}
        """Those of the adapter's model, by name. The cluster may rebuild it, as after an erasure."""
        self.rollback_version = 0
        """That of the adapter's model."""
        self._client, self._is_syncing = client, False
        self._tracked_names: set[str] = set()

    @contextmanager
    def track_sync(self) -> Iterator[None]:
        """A checkpoint that is taken meanwhile is older than the result of the sync."""
        self.sequence, self._is_syncing = self._client.directory.state.highest_sequence, True
        try:
            yield
        finally:
            self.sequence, self._is_syncing = self._client.directory.state.highest_sequence, False

    def install_hooks(self, structure: ModuleStructure, local_names: Collection[str]) -> None:
        """Replace earlier hooks. Frozen layers get one too, since the program may train them later."""
        module = structure.layers[""]
        self._tracked_names = {*self.cloud_tensors, *local_names, *structure.list_extra_state_layers()}
        self._tracked_names |= {
            name for key, name in structure.names.items() if structure.is_small_buffer(key)
        }
        attributes_by_layer: dict[torch.nn.Module, dict[str, str | None]] = {}
        for layer in module.modules():
            hooks = layer._state_dict_pre_hooks
            for hook_id in [hook_id for hook_id, hook in hooks.items() if isinstance(hook, _CheckpointHook)]:
                del hooks[hook_id]
            if any(True for _ in layer.children()):
                attributes_by_layer[layer] = {}
        for key, name in structure.names.items():
            if name in self._tracked_names or not structure.is_buffer(key):
                layer = structure.list_enclosing_layers(key)[0]
                attributes_by_layer.setdefault(layer, {})[name] = structure.get_attribute_name(key)
        callbacks = [
            (layer, functools.partial(self._record_layer, module, layer, attributes, set(layer.children())))
            for layer, attributes in attributes_by_layer.items()
            if not isinstance(layer, torch.jit.ScriptModule)  # It has no hooks.
        ]
        for name, layer in structure.list_extra_state_layers().items():
            callbacks.append((layer, functools.partial(self._record_extra_state, name, layer)))
        for layer, callback in callbacks:
            layer.register_state_dict_pre_hook(_CheckpointHook(self, callback))  # type: ignore[no-untyped-call]

    def _record_layer(
        self,
        module: torch.nn.Module,
        layer: torch.nn.Module,
        attributes: dict[str, str | None],
        children: set[torch.nn.Module],
    ) -> None:
        # The tensors are looked up again, since `to()` replaces buffers.
        own_tensors = list_own_tensors(layer)
        tensors = {name: own_tensors[key] for name, key in attributes.items() if key in own_tensors}
        new_children = set(layer.children()) - children  # They have no hooks.
        if new_children or len(tensors) < len(attributes):  # A hook may create or rename tensors.
            current = ModuleStructure(module)
            tensors = {name: current.tensors[key] for name, key in current.find_keys([*attributes]).items()}
            for key in current.tensors if new_children else ():
                if not new_children.isdisjoint(current.list_enclosing_layers(key)):
                    tensors[current.names[key]] = current.tensors[key]
        self._record_tensors(tensors)

    def _record_extra_state(self, name: str, layer: torch.nn.Module) -> None:
        """A restart sees a state that has become a tensor as a buffer."""
        is_tensor = isinstance(state := layer.get_extra_state(), torch.Tensor)
        self._record_tensors({name: state} if is_tensor else compute_state_digests({name: layer}))

    def record_synced_tensors(self, tensors: dict[str, torch.Tensor]) -> None:
        self._add_to_log(self._client.directory.state.highest_sequence, tensors, _SYNCED_PREFIX)

    def _record_tensors(self, tensors: dict[str, torch.Tensor]) -> None:
        sequence = self.sequence if self._is_syncing else self._client.directory.state.highest_sequence
        self._add_to_log(sequence, tensors)
        cloud = self.cloud_tensors
        self.record_synced_tensors(
            {
                name: item
                for name, item in tensors.items()
                if name in cloud and has_equal_values(item, cloud[name])
            }
        )

    def _add_to_log(self, sequence: int, tensors: dict[str, torch.Tensor], prefix: str = "") -> None:
        """A frozen backbone is skipped, since its digests would take long and nothing replaces it."""
        self.log.add_tensors(
            sequence,
            self.rollback_version,
            {
                prefix + name: item
                for name, item in tensors.items()
                if name in self._tracked_names or item.requires_grad
            },
        )


class _CheckpointHook:
    def __init__(self, owner: CheckpointRecorder, callback: Callable[[], None]) -> None:
        self.owner, self._callback = owner, callback

    def __call__(self, *arguments: object) -> None:
        is_tracing = torch.jit.is_tracing()  # type: ignore[attr-defined, no-untyped-call]
        if not (is_tracing or torch.compiler.is_compiling() or is_internal_read.get()):
            self._callback()

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy or pickle of the module is a checkpoint too.

        In it the hook becomes a builtin that ignores its three arguments, so that it loads without fedkin.
        """
        self()
        return functools.partial, (slice,)


def has_checkpoint_hooks(module: torch.nn.Module) -> bool:
    """Whether an adapter has had `module`, or the module that it is a copy of."""
    return any(
        isinstance(hook, _CheckpointHook) or getattr(hook, "func", None) is slice
        for layer in module.modules()
        for hook in layer._state_dict_pre_hooks.values()
    )


def find_hook_owner(module: torch.nn.Module, directory: Path, sequence: int) -> CheckpointRecorder | None:
    """Return the recorder of `directory` that has had `module` itself since upload `sequence`, if any."""
    owners = (
        hook.owner
        for layer in module.modules()
        for hook in layer._state_dict_pre_hooks.values()
        if isinstance(hook, _CheckpointHook)
    )
    return next((each for each in owners if each.path == directory and each.sequence >= sequence), None)
