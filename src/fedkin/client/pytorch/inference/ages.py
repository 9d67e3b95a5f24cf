"""Tells whether a module's values are newer than the last sync, and raises where nothing shows it."""

import torch

from fedkin.client.model import Model
from fedkin.client.pytorch.digests import has_equal_values, is_readable
from fedkin.client.pytorch.extra_states import compute_state_digests
from fedkin.client.pytorch.inference.checkpoints import CheckpointLog, find_hook_owner, has_checkpoint_hooks
from fedkin.client.pytorch.inference.start_values import StartValues
from fedkin.client.pytorch.local_tensors import SavedTensors
from fedkin.client.pytorch.structure import ModuleStructure
from fedkin.client.sync.state import StateDirectory
from fedkin.protocol.errors import ConfigurationError


class ValueAges:
    """Describes the module as the constructor got it. `cloud` has the tensors of `model`, by name."""

    def __init__(
        self,
        directory: StateDirectory,
        structure: ModuleStructure,
        model: Model,
        cloud: dict[str, torch.Tensor],
        saved: SavedTensors,
    ) -> None:
        self._directory, self._module, self._cloud, self._saved = (
            directory,
            structure.layers[""],
            cloud,
            saved,
        )
        self._log, self._start_values = CheckpointLog(directory.path), StartValues(directory.path)
        self._sequence = sequence = model.get_upload_sequence()
        self._rollback_version = model.rollback_version
        self._is_upload_lost = directory.state.acknowledged_sequence > sequence and not model.is_stale
        self._parameters: dict[str, torch.Tensor] = {}
        self._buffers = compute_state_digests(structure.list_extra_state_layers())
        self._tensors = tensors = {name: structure.tensors[key] for key, name in structure.names.items()}
        synced = {name: tensors[name] for name in (*cloud, *saved.tensors) if name in tensors}
        for key, name in structure.names.items():
            if is_readable(tensor := tensors[name]) and structure.is_small_buffer(key):
                self._buffers[name] = tensor
            elif (
                is_readable(tensor)
                and not structure.is_buffer(key)
                and (tensor.requires_grad or name in synced)
            ):
                self._parameters[name] = tensor
        self._values = synced | self._parameters | self._buffers

    def find_newer_names(self, mismatched_names: set[str]) -> set[str]:
        """Return the names of the values that come from a checkpoint which is newer than the cloud model."""
        values = self._values | {
            name: self._tensors[name] for name in mismatched_names & self._tensors.keys()
        }
        groups = [list(self._cloud), [name for name in self._saved.tensors if name in self._tensors]]
        names, earlier_names = self._log.find_recorded_names(self._sequence, values, groups), set()
        if self._is_upload_lost:
            earlier_names = self._log.find_earlier_names(
                self._sequence, {name: values[name] for name in self._cloud}
            )
        self._check_local_parameters(names, earlier_names)
        newer_ids = {id(values[name]) for name in names | earlier_names}
        return {name for name, value in values.items() if id(value) in newer_ids}

    def list_newer_parameters(self) -> list[str]:
        """Return the parameters that a checkpoint has had since the last sync, with other values than it.

        After an erasure, a restore or a rollback, the cloud model lacks the values of the last sync.
        """
        if self._start_values.has_first_values(self._parameters):
            return []
        synced = self._cloud | self._saved.tensors
        names = self._log.find_recorded_names(self._sequence, self._parameters, []) & synced.keys()
        names -= self._log.find_synced_names(self._sequence, self._parameters)
        if self._rollback_version:
            names &= self._log.find_names_after_rollback(self._rollback_version, self._parameters)
        return sorted(name for name in names if not has_equal_values(self._parameters[name], synced[name]))

    def check_other_values(self, newer_names: set[str], extra_state_names: set[str]) -> None:
        """Raise for trained values that no `state_dict()` has read, which may be newer too."""
        unknown = self._find_unknown_parameters(newer_names)
        unknown += self._find_unknown_buffers(newer_names, extra_state_names)
        if unknown:
            raise ConfigurationError(
                f"the module's values of {unknown[:10]} may be trained, but nothing shows whether they are "
                "older or newer than the last sync. Pass keep_module=True to keep the module's values, "
                "or keep_module=False to load those of the last sync"
            )

    def record_start(self, newer_names: set[str], may_be_initial: bool) -> set[str]:
        """Record the values of a first start. Return those of `newer_names` that differ from them."""
        parameters = {name: item for name, item in self._parameters.items() if name not in newer_names}
        initial = self._cloud if may_be_initial and not self._sequence else {}
        self._start_values.add_tensors(parameters, self._buffers, initial)
        return set(filter(self._has_buffer_changed, newer_names & self._buffers.keys()))

    def _has_buffer_changed(self, name: str) -> bool:
        return self._start_values.has_buffer_changed(name, self._buffers[name])

    def _find_unknown_parameters(self, newer_names: set[str]) -> list[str]:
        owner = find_hook_owner(self._module, self._directory.path.resolve(), self._sequence)
        if has_checkpoint_hooks(self._module) and not owner:
            return []  # A module that serves several clients in turn has the values of the previous one.
        synced = self._cloud | self._saved.tensors
        loaded = synced | (owner.cloud_tensors if owner and not self._is_upload_lost else {})
        unknown = {
            name: self._parameters[name]
            for name in sorted(self._log.find_unknown_names(self._parameters) & synced.keys() - newer_names)
            if not any(has_equal_values(self._parameters[name], each[name]) for each in (synced, loaded))
        }
        return (
            list(unknown)
            if owner
            else self._start_values.find_trained_names(unknown, synced, self._sequence > 0)
        )

    def _find_unknown_buffers(self, newer_names: set[str], extra_state_names: set[str]) -> list[str]:
        """Return changed extra states, and batch counters that have advanced beyond a newer checkpoint."""
        names = extra_state_names | {
            name
            for name in self._buffers.keys() & self._saved.tensors.keys()
            if name.endswith("num_batches_tracked")
            and self._buffers[name] > self._saved.tensors[name]
            and not newer_names.isdisjoint(self._parameters.keys() & self._cloud.keys())
        }
        unknown = self._log.find_unknown_names({name: self._buffers[name] for name in names - newer_names})
        return sorted(filter(self._has_buffer_changed, unknown))

    def _check_local_parameters(self, newer_names: set[str], earlier_names: set[str]) -> None:
        """Raise if the local parameters were trained with shared ones that the federation has lost."""
        saved, parameters = self._saved, self._parameters
        saved_sequence = saved.sequence or self._is_upload_lost * self._directory.state.acknowledged_sequence
        local_names = sorted(parameters.keys() & saved.tensors.keys())
        if not local_names or saved_sequence <= self._sequence:
            return
        # An earlier checkpoint that has the saved parameters also has the shared ones that they fit.
        if all(has_equal_values(parameters[name], saved.tensors[name]) for name in local_names):
            newer_names = newer_names | earlier_names
        if parameters.keys() & self._cloud.keys() - newer_names:
            raise ConfigurationError(
                f"the local parameters {local_names[:10]} belong to upload {saved_sequence}, but the "
                f"federation's model is that of upload {self._sequence}, as after a restore or an erasure. "
                "Pass keep_module=False to continue with both, or keep_module=True to keep the module's "
                "values"
            )


def list_program_constants(structure: ModuleStructure, saved: SavedTensors) -> list[str]:
    """Return the constants of losses and frozen layers. Format 3 has only kept statistics of the latter."""
    return [
        name
        for name, key in structure.find_keys(saved.constant_names).items()
        if isinstance(structure.list_enclosing_layers(key)[0], torch.nn.modules.loss._Loss)
        or (structure.is_in_frozen_layer(key) and saved.format_version > 3)
    ]
