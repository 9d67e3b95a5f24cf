"""Exchanges a module's tensors with a client's cloud model."""

import itertools
from collections.abc import Collection, Mapping

import torch

from fedkin.client.client import Client
from fedkin.client.model import Model
from fedkin.client.pytorch.checkpoints import (
    CheckpointLog,
    HookOwner,
    find_hook_owner,
    has_checkpoint_hooks,
    install_checkpoint_hooks,
)
from fedkin.client.pytorch.conversion import convert_to_parameters, convert_to_state_dict
from fedkin.client.pytorch.digests import compute_tensor_digest, is_readable
from fedkin.client.pytorch.extra_states import ExtraStates, preserve_extra_states, set_extra_states
from fedkin.client.pytorch.local_tensors import (
    LocalTensors,
    SavedTensors,
    read_saved_tensors,
    select_local_tensors,
)
from fedkin.client.pytorch.proximal import compute_proximal_term
from fedkin.client.pytorch.start_values import StartValues
from fedkin.client.pytorch.structure import ModuleStructure, is_binary, read_state_dict
from fedkin.client.sync.keys import UploadKey
from fedkin.client.sync.own_rows import is_embedding
from fedkin.protocol.errors import ConfigurationError, FedkinError, InvalidUploadError

_MAX_FORWARD_COUNT = 1000
"""After so many passes in training mode, the running statistics of a checkpoint are still recognized."""


class TorchAdapter:
    """Keeps `module` in step with a client's cloud model, and its other tensors in the state directory.

    The constructor loads both as of the last sync. It leaves a tensor as it is if that comes from a
    checkpoint which the program took after the last sync, or with `keep_module`. It raises
    `ConfigurationError` if the module has trained values of unknown age, unless `keep_module` is True or
    False, and if a local parameter cannot get its value of the last sync, unless `keep_unsaved_tensors`
    accepts the module's. Tensors are overwritten in place, so the module's device and its optimizer stay
    valid.
    """

    def __init__(
        self,
        client: Client,
        module: torch.nn.Module,
        *,
        proximal_weight: float = 0.01,
        keep_module: bool | None = None,
        keep_unsaved_tensors: bool = False,
    ) -> None:
        self._client = client
        self._module = module
        self._proximal_weight = proximal_weight
        self._checkpoints = CheckpointLog(client.directory.path)
        self._start_values = StartValues(client.directory.path)
        self._sequence_before_sync: int | None = None
        """Set during a sync. A checkpoint of that time is older than the sync's result."""
        structure = ModuleStructure(module)
        model, saved = client.get_model_and_files(
            lambda model: read_saved_tensors(client.directory.path, model.get_upload_sequence())
        )
        self._owner = HookOwner(client.directory.path.resolve(), client.directory.state.highest_sequence)
        self._set_model(model, structure)
        self._local = LocalTensors(client.directory.path, self._select_local_tensors(structure), saved)
        self._extra_states = ExtraStates(structure.list_extra_state_layers(), saved.extra_states)
        if keep_module:
            self._local.add_kept_statistics(structure)
            digests = self._extra_states.initial_digests
            self._extra_states.trained_names.update(
                name for name in digests if not self._start_values.has_first_value(name, digests[name])
            )
            buffers = digests | _select_batch_counters(self._select_local_tensors(structure))
            self._start_values.add_tensors(self._select_synced_parameters(structure, saved), buffers, {})
        else:
            self._restore_tensors(structure, saved, keep_module is None, keep_unsaved_tensors)
        self._install_hooks(ModuleStructure(module))

    def compute_proximal_loss(self) -> torch.Tensor:
        """Return FedAMP's term: `proximal_weight` / 2 times the squared distance from the cloud model."""
        if list(map(id, self._module.parameters())) != list(map(id, self._parameters)):
            self._set_model(self.model, structure := ModuleStructure(self._module))
            self._install_hooks(structure)
        return compute_proximal_term(self._module, self._proximal_pairs, self._proximal_weight)

    def sync(self, *, key: UploadKey | None = None) -> Model:
        """Upload the module's tensors and load the blended model into it. On an error it is unchanged."""
        structure = ModuleStructure(self._module)
        self._set_model(self.model, structure)
        stage_file = self._local.prepare_staging(
            structure,
            self._select_local_tensors(structure),
            self._extra_states.serialize_states(structure.list_extra_state_layers()),
        )
        self._install_hooks(structure)
        # A federation may have a counter. It gets the value that the cluster already has.
        uploaded = {
            name: self._cloud_tensors[key]
            if structure.is_counter(key)
            else structure.tensors[key].to(self._cloud_tensors[key].dtype)
            for name, key in self._keys.items()
        }

        def load_model(model: Model) -> Model:
            self._local.commit(model.get_upload_sequence())
            self._set_model(model, structure)
            self._load_tensors({key: self._cloud_tensors[key] for key in self._list_loaded_keys(structure)})
            self._checkpoints.clear()
            return model

        self._sequence_before_sync = self._client.directory.state.highest_sequence
        try:
            return self._client.sync_and_apply(convert_to_parameters(uploaded), load_model, stage_file, key)
        except FedkinError as error:
            if not isinstance(error, InvalidUploadError):
                self._module.state_dict()  # The hooks record the values, for a new adapter of this module.
            raise
        finally:
            self._sequence_before_sync = None
            self._owner.sequence = self._client.directory.state.highest_sequence

    def _set_model(self, model: Model, structure: ModuleStructure) -> None:
        """Raises if a tensor of `model` has no counterpart in the module."""
        keys = structure.find_keys(list(model.parameters))
        # A tied tensor has one value under all its names. Only that of an embedding has the own rows.
        first_names: dict[int, str] = {}
        for name in sorted(keys, key=lambda name: (not is_embedding(name, model.parameters[name]), name)):
            first_name = first_names.setdefault(id(structure.tensors[keys[name]]), name)
            if _describe_array(model, name) == _describe_array(model, first_name):
                model.parameters[name] = model.parameters[first_name]
        cloud_tensors = convert_to_state_dict(model.parameters)
        for name, cloud_tensor in cloud_tensors.items():
            tensor = structure.tensors[keys[name]] if name in keys else None
            if tensor is not None and cloud_tensor.dtype == torch.bool and is_binary(tensor):
                tensor = tensor.bool()
            if (local := _describe_tensor(tensor)) != (cloud := _describe_tensor(cloud_tensor)):
                raise ConfigurationError(
                    f"tensor {name!r} is {local} in the module but {cloud} in the federation"
                )
        self.model, self._keys = model, keys
        self._cloud_tensors = {key: cloud_tensors[name] for name, key in keys.items()}
        self._owner.cloud_tensors = {structure.names[key]: item for key, item in self._cloud_tensors.items()}
        self._parameters = list(self._module.parameters())
        cloud_by_id = {id(structure.tensors[key]): tensor for key, tensor in self._cloud_tensors.items()}
        self._proximal_pairs = [
            (parameter, cloud_by_id[id(parameter)])
            for parameter in self._parameters
            if id(parameter) in cloud_by_id
        ]

    def _list_loaded_keys(self, structure: ModuleStructure) -> list[str]:
        """The federation's value of a counter is not the client's, and the blend of masks is no mask."""
        return [
            key
            for key, cloud_tensor in self._cloud_tensors.items()
            if not (
                structure.is_counter(key) or (structure.is_mask(key) and cloud_tensor.is_floating_point())
            )
        ]

    def _select_local_tensors(self, structure: ModuleStructure) -> dict[str, torch.Tensor]:
        return select_local_tensors(structure, self._list_loaded_keys(structure))

    def _select_synced_parameters(
        self, structure: ModuleStructure, saved: SavedTensors
    ) -> dict[str, torch.Tensor]:
        """Return, by name, the module's parameters that have or will get a value of a sync."""
        return {
            name: tensor
            for key, name in structure.names.items()
            if is_readable(tensor := structure.tensors[key])
            and not structure.is_buffer(key)
            and (tensor.requires_grad or key in self._cloud_tensors or name in saved.tensors)
        }

    def _check_age_is_known(
        self,
        structure: ModuleStructure,
        saved: SavedTensors,
        parameters: Mapping[str, torch.Tensor],
        state_names: Collection[str],
    ) -> None:
        """Raise for trained values that no `state_dict()` has read, which may be newer."""
        sequence = self.model.get_upload_sequence()
        owner = find_hook_owner(self._module, self._owner.directory, sequence)
        # A module that serves several clients in turn has the values of the previous one.
        if has_checkpoint_hooks(self._module) and not owner:
            return
        synced = self._owner.cloud_tensors | saved.tensors
        loaded = synced | (owner.cloud_tensors if owner and not self._get_lost_sequence() else {})
        unknown = {
            name: parameters[name]
            for name in sorted(self._checkpoints.find_unknown_names(parameters) & synced.keys())
            if compute_tensor_digest([parameters[name]])
            not in (compute_tensor_digest([each[name]]) for each in (synced, loaded))
        }
        names = (
            list(unknown) if owner else self._start_values.find_trained_names(unknown, synced, sequence > 0)
        )
        digests = {name: self._extra_states.initial_digests[name] for name in state_names}
        names += [
            name
            for name in sorted(self._checkpoints.find_unknown_names(digests))
            if self._start_values.has_buffer_changed(name, digests[name])
        ]
        if names:
            raise ConfigurationError(
                f"the module's values of {names[:10]} may be trained, but nothing shows whether they are "
                "older or newer than the last sync. Pass keep_module=True to keep the module's values, "
                "or keep_module=False to load those of the last sync"
            )

    def _check_local_parameters_fit(
        self, structure: ModuleStructure, saved: SavedTensors, newer_names: set[str], earlier_names: set[str]
    ) -> None:
        """Raise if the local parameters were trained with shared ones that the federation has lost."""
        sequence = self.model.get_upload_sequence()
        saved_sequence = self._get_lost_sequence() if saved.sequence is None else saved.sequence
        parameters = self._select_synced_parameters(structure, saved)
        local_names = sorted(parameters.keys() & saved.tensors.keys())
        if not local_names or saved_sequence <= sequence:
            return
        # An earlier checkpoint that has the saved parameters also has the shared ones that they fit.
        has_saved_values = all(
            compute_tensor_digest([parameters[name]]) == compute_tensor_digest([saved.tensors[name]])
            for name in local_names
        )
        shared_names = parameters.keys() & {structure.names[key] for key in self._cloud_tensors}
        if shared_names - newer_names - (earlier_names if has_saved_values else set()):
            raise ConfigurationError(
                f"the local parameters {local_names[:10]} belong to upload {saved_sequence}, but the "
                f"federation's model is that of upload {sequence}, as after a restore or an erasure. Pass "
                "keep_module=False to continue with both, or keep_module=True to keep the module's values"
            )

    def _get_lost_sequence(self) -> int:
        """Return the last acknowledged sequence if the federation has gone back behind it, or else 0."""
        sequence = self._client.directory.state.acknowledged_sequence
        return sequence if sequence > self.model.get_upload_sequence() and not self.model.is_stale else 0

    def _restore_tensors(
        self,
        structure: ModuleStructure,
        saved: SavedTensors,
        should_check_age: bool,
        keep_unsaved_tensors: bool,
    ) -> None:
        """Give each tensor its value of the last sync, unless it has a newer one."""
        sequence = self.model.get_upload_sequence()
        local_tensors = select_local_tensors(structure, self._list_loaded_keys(structure), include_lazy=True)
        local_keys = structure.find_keys(list(local_tensors))
        required_tensors = {
            name: tensor
            for name, tensor in local_tensors.items()
            if (name in saved.frozen_digests or not structure.is_buffer(local_keys[name]))
            and not structure.is_replaced_by_peft(local_keys[name])
        }
        mismatches = self._local.find_mismatches(required_tensors, saved, has_uploaded=sequence > 0)
        saved_names = [name for name in saved.tensors if name in local_tensors]
        # The program computes these at each start. They may be random, and a personal layer then needs them.
        computed_names = {
            name
            for name in saved.constant_names
            if name in local_tensors and not structure.is_builtin_buffer(local_keys[name])
        }
        for name in computed_names:
            tensor, saved_tensor = local_tensors[name], saved.tensors[name]
            if (
                self._is_in_personal_layer(structure, local_keys[name])
                and is_readable(tensor)
                and tensor.shape == saved_tensor.shape
                and compute_tensor_digest([tensor]) != compute_tensor_digest([saved_tensor])
            ):
                mismatches[name] = "was constant with other values"
        shared_names = [structure.names[key] for key in self._keys.values()]
        tensors = {structure.names[key]: structure.tensors[key] for key in self._keys.values()}
        tensors |= {name: local_tensors[name] for name in (*saved_names, *mismatches)}
        buffers = {
            name: item
            for name, item in local_tensors.items()
            if structure.is_small_buffer(local_keys[name]) and is_readable(item)
        }
        tensors |= buffers | self._extra_states.initial_digests
        newer_names = self._checkpoints.find_recorded_names(sequence, tensors, [shared_names, saved_names])
        earlier_names: set[str] = set()
        if self._get_lost_sequence():
            shared_tensors = {name: tensors[name] for name in shared_names}
            earlier_names = self._checkpoints.find_earlier_names(sequence, shared_tensors)
        if should_check_age:
            self._check_local_parameters_fit(structure, saved, newer_names, earlier_names)
        newer_names |= earlier_names
        if not newer_names.isdisjoint(self._select_synced_parameters(structure, saved)):
            newer_names |= self._find_later_statistics(tensors, saved)
        extra_states, state_mismatches = self._extra_states.load_states(newer_names)
        slots = structure.list_buffer_slots()
        unknown_names = saved.tensors.keys() - {*structure.names.values(), *slots, *saved.constant_names}
        # Training has replaced these extra states, such as None, by a tensor.
        state_names = unknown_names & self._extra_states.initial_digests.keys()
        extra_states |= {name: saved.tensors[name] for name in state_names - newer_names}
        unknown_names -= state_names
        mismatches |= dict.fromkeys(sorted(unknown_names), "is saved, but missing in the module")
        causes = [f"{name!r} {cause}" for name, cause in mismatches.items() if name not in newer_names]
        causes += [f"{name!r} {cause}" for name, cause in state_mismatches.items()]
        if causes and not keep_unsaved_tensors:
            raise ConfigurationError(
                f"{self._local.path} cannot restore the module of the last sync: {'; '.join(causes[:10])}. "
                "Restore that file or the module, or pass keep_unsaved_tensors=True to continue with the "
                "module's values of these tensors"
            )
        parameters = self._select_synced_parameters(structure, saved)
        parameters = {name: tensor for name, tensor in parameters.items() if name not in newer_names}
        if should_check_age:
            self._check_age_is_known(structure, saved, parameters, extra_states)
        initial = {} if sequence else self._owner.cloud_tensors
        self._start_values.add_tensors(parameters, buffers | self._extra_states.initial_digests, initial)
        self._extra_states.trained_names |= newer_names & self._extra_states.initial_digests.keys()
        set_extra_states(structure, extra_states, keep_unsaved_tensors)
        self._local.add_trained_buffers(
            [
                name
                for name in newer_names & buffers.keys()
                if self._start_values.has_buffer_changed(name, buffers[name])
            ],
            saved,
        )
        blended_keys = set(self._list_loaded_keys(structure))
        restored = {
            key: tensor
            for key, tensor in self._cloud_tensors.items()
            if key in blended_keys or not sequence or structure.is_counter(key)
        }
        kept_names = mismatches.keys() | {name for name in computed_names if is_readable(local_tensors[name])}
        if keep_unsaved_tensors:  # Another backbone brings its own statistics.
            kept_names |= {
                name
                for name in saved.constant_names
                if name in buffers and structure.is_in_frozen_layer(local_keys[name])
            }
        restored |= {local_keys[name]: saved.tensors[name] for name in saved_names if name not in kept_names}
        newer_ids = {id(tensors[name]) for name in newer_names}
        for name in saved.tensors.keys() & slots.keys() - newer_names:
            (layer, attribute), tensor = slots[name], saved.tensors[name]
            buffer = getattr(layer, attribute)
            if buffer is not None and (torch.nn.parameter.is_lazy(buffer) or buffer.shape == tensor.shape):
                continue
            # The program has changed a constant.
            if name in saved.constant_names and (name in kept_names or buffer is None):
                restored.pop(local_keys.get(name, ""), None)
            elif buffer is None or name in local_keys:  # Training has created or resized it.
                device = (next(self._module.parameters(), tensor) if buffer is None else buffer).device
                setattr(layer, attribute, tensor.to(device))
        self._load_tensors(
            {key: tensor for key, tensor in restored.items() if id(structure.tensors[key]) not in newer_ids}
        )

    def _find_later_statistics(self, tensors: Mapping[str, torch.Tensor], saved: SavedTensors) -> set[str]:
        """Return the running statistics that come from a newer checkpoint, and have seen further batches."""
        names: set[str] = set()
        counters = _select_batch_counters({name: tensors[name] for name in tensors if name in saved.tensors})
        for name in self._checkpoints.find_unknown_names(counters):
            if self._is_later_count(name, tensors[name]):
                prefix = name.removesuffix("num_batches_tracked")
                names |= tensors.keys() & {name, f"{prefix}running_mean", f"{prefix}running_var"}
        return names

    def _is_later_count(self, name: str, count: torch.Tensor) -> bool:
        """Whether `count` has risen from a value that was recorded since the last sync.

        That of the first start can be higher than those, since a program may reset a pretrained counter.
        """
        counts = itertools.takewhile(
            lambda value: not self._start_values.has_first_value(name, value),
            (count - offset for offset in range(_MAX_FORWARD_COUNT + 1)),
        )
        lower_counts = itertools.islice(counts, 1, None)
        return self._checkpoints.has_recorded_value(self.model.get_upload_sequence(), name, lower_counts)

    def _is_in_personal_layer(self, structure: ModuleStructure, key: str) -> bool:
        """Whether the layer of a buffer contains no shared parameter. No prediction depends on a loss."""
        if isinstance(layer := structure.list_enclosing_layers(key)[0], torch.nn.modules.loss._Loss):
            return False
        parameter_ids = map(id, layer.parameters())
        return {id(parameter) for parameter, _ in self._proximal_pairs}.isdisjoint(parameter_ids)

    def _load_tensors(self, tensors: Mapping[str, torch.Tensor]) -> None:
        state_dict = read_state_dict(self._module)
        # A conversion under `inference_mode` leaves tensors that can be written only in that mode.
        has_inference_tensor = any(
            isinstance(value, torch.Tensor) and is_readable(value) and value.is_inference()
            for value in state_dict.values()
        )
        state_dict.update(tensors)
        try:
            with preserve_extra_states(self._module, tensors), torch.inference_mode(has_inference_tensor):
                self._module.load_state_dict(state_dict)
        except RuntimeError as error:
            raise ConfigurationError(f"the module does not accept its tensors: {error}") from error

    def _install_hooks(self, structure: ModuleStructure) -> None:
        """Frozen layers get hooks too, since the program may train them before its next sync."""
        self._tracked_names = {structure.names[key] for key in self._cloud_tensors} | self._local.names
        self._tracked_names |= {
            name for key, name in structure.names.items() if structure.is_small_buffer(key)
        }
        keys = [
            key
            for key, name in structure.names.items()
            if name in self._tracked_names or not structure.is_buffer(key)
        ]
        install_checkpoint_hooks(
            self._module, self._owner, structure, keys, self._record_checkpoint, self._record_extra_states
        )

    def _record_checkpoint(self, tensors: dict[str, torch.Tensor]) -> None:
        """A frozen backbone is skipped, since its digests would take long and nothing replaces it."""
        tensors = {
            name: item for name, item in tensors.items() if name in self._tracked_names or item.requires_grad
        }
        self._add_to_checkpoint_log(tensors)

    def _record_extra_states(self, layers: dict[str, torch.nn.Module]) -> None:
        """Constants are not recorded, so a restart takes each recorded state for a trained one."""
        values = self._extra_states.select_trained_digests(layers)
        for name in values:
            if isinstance(state := layers[name].get_extra_state(), torch.Tensor):  # A restart sees a buffer.
                values[name] = state
        self._add_to_checkpoint_log(values)

    def _add_to_checkpoint_log(self, tensors: dict[str, torch.Tensor]) -> None:
        sequence = self._sequence_before_sync
        self._checkpoints.add_tensors(
            self._client.directory.state.highest_sequence if sequence is None else sequence, tensors
        )


def _select_batch_counters(tensors: Mapping[str, torch.Tensor]) -> dict[str, torch.Tensor]:
    return {
        name: item
        for name, item in tensors.items()
        if name.endswith("num_batches_tracked") and is_readable(item)
    }


def _describe_array(model: Model, name: str) -> tuple[object, ...]:
    return model.parameters[name].dtype, model.parameters[name].shape


def _describe_tensor(tensor: torch.Tensor | None) -> str:
    if tensor is not None and torch.nn.parameter.is_lazy(tensor):
        return "uninitialized (run a forward pass first)"
    return "missing" if tensor is None else f"{tensor.dtype} {tuple(tensor.shape)}"
