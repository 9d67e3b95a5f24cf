"""Exchanges a module's tensors with a client's cloud model."""

import dataclasses
import logging
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from typing import Generic, SupportsFloat, TypeVar

import numpy as np
import torch

from fedkin.client.adapter_fit import ignore_replacement, lock_fit_call, read_private_parameters
from fedkin.client.client import Client
from fedkin.client.fit_call import FitCall
from fedkin.client.model import Model
from fedkin.client.pytorch.conversion import copy_to_arrays, copy_to_tensors
from fedkin.client.pytorch.digests import compute_tensor_digest, has_equal_values, is_readable
from fedkin.client.pytorch.export import is_shareable_buffer
from fedkin.client.pytorch.extra_states import compute_state_digests
from fedkin.client.pytorch.inference.ages import ValueAges, list_program_constants
from fedkin.client.pytorch.inference.checkpoints import CheckpointRecorder
from fedkin.client.pytorch.inference.replaced_values import save_replaced_values
from fedkin.client.pytorch.isolation import (
    FrozenTensors,
    Modes,
    UnsavedState,
    check_evaluation_mode,
    leave_evaluation_mode,
    preserve_modes,
    set_modes,
)
from fedkin.client.pytorch.loading import list_load_code, load_tensors
from fedkin.client.pytorch.local_tensors import (
    FILE_NAME,
    LocalTensors,
    SavedTensors,
    compute_buffer_digests,
    merge_states,
    read_saved_tensors,
    select_local_tensors,
)
from fedkin.client.pytorch.optimizers import record_optimizers
from fedkin.client.pytorch.proximal import compute_proximal_term
from fedkin.client.pytorch.restoring import RestorePlan
from fedkin.client.pytorch.structure import ModuleStructure, is_binary
from fedkin.client.sync.keys import UploadKey
from fedkin.client.sync.own_rows import is_embedding
from fedkin.client.validation.dataset import Dataset, Folds, RowIndexes
from fedkin.protocol.errors import ConfigurationError, FedkinError, InvalidUploadError
from fedkin.protocol.schema import Parameters

Module = TypeVar("Module", bound=torch.nn.Module)

_FIRST_IN_PLACE_FORMAT = 4
"""Of the local tensors. The releases before it called `load_state_dict` at each sync."""
_CONSTANT_ADVICE = "set a constant after the constructor, or register it with persistent=False"

_logger = logging.getLogger("fedkin.client")


class TorchAdapter(Generic[Module]):
    """Exchanges the federation's tensors of `module`, and saves the rest of its `state_dict()` locally.

    `keep_module=True` loads nothing, and `False` loads the whole state of the last sync. Without the
    argument, tensors from a newer checkpoint are kept, and replaced values are saved in the state directory.
    A local value that cannot be loaded raises `ConfigurationError`, unless `keep_unsaved_tensors` is set.
    The model that a rollback has assigned replaces the federation's tensors, unless they descend from it.

    Tensors are copied in place, so devices and optimizers stay valid, and no load hook runs. Instead
    `after_load(module)` runs after each load, to recompute values that are derived from the tensors.
    """

    def __init__(
        self,
        client: Client,
        module: Module,
        *,
        proximal_weight: float = 0.01,
        keep_module: bool | None = None,
        keep_unsaved_tensors: bool = False,
        after_load: Callable[[Module], object] | None = None,
    ) -> None:
        self._client, self._module = client, module
        self._proximal_weight, self._after_load = proximal_weight, after_load
        self._program_modes: Modes = []
        self._undo_upload: Callable[[], None] | None = None
        """Resets the optimizers to before the pass that an incomplete call of `fit` has uploaded."""
        with self._access_tensors():
            self._load_initial_state(keep_module, keep_unsaved_tensors)

    def _load_initial_state(self, keep_module: bool | None, keep_unsaved_tensors: bool) -> None:
        client = self._client
        path, structure = client.directory.path, ModuleStructure(self._module)
        self._check_load_code(structure)
        base_version = client.base_version
        model, saved = client.get_model_and_files(
            lambda model: read_saved_tensors(path, model.get_upload_sequence())
        )
        self._recorder = CheckpointRecorder(client)
        self._set_model(_copy_model(model), structure)
        ages = ValueAges(client.directory, structure, model, self._recorder.cloud_tensors, saved)
        trained_names = {*saved.tensors, *saved.extra_states}.difference(saved.constant_names)
        if keep_module:
            ages.record_start(set(), may_be_initial=False)
            trained_names.update(structure.list_extra_state_layers())
            buffer_keys = filter(structure.is_builtin_buffer, filter(structure.is_buffer, structure.tensors))
            trained_names.update(structure.names[key] for key in buffer_keys)
            self._has_private_model = saved.is_from_fit
        else:
            plan, newer_names = self._plan_restore(structure, saved, ages, keep_module, keep_unsaved_tensors)
            constant_names = set(saved.constant_names).difference(plan.changed_constants)
            trained_names |= ages.record_start(newer_names, may_be_initial=True) - constant_names
            structure = self._load_state(plan, model, newer_names, keep_unsaved_tensors)
            self._has_private_model = saved.is_from_fit and any(
                structure.tensors[key].requires_grad
                for key in structure.find_keys(list(newer_names)).values()
            )
        is_replaced = base_version is not None and base_version < client.directory.state.rollback_version
        if is_replaced or model.rollback_version:
            keys = self._list_loaded_keys(structure)
            kept_names = self._recorder.log.find_names_after_rollback(
                client.directory.state.rollback_version,
                {structure.names[key]: structure.tensors[key] for key in keys},
            )
            self._load_cloud_tensors(
                structure, [key for key in keys if structure.names[key] not in kept_names]
            )
        values = self._select_local_tensors(structure) | compute_state_digests(
            structure.list_extra_state_layers()
        )
        self._local = LocalTensors(path, values, trained_names)
        self._recorder.install_hooks(structure, trained_names)
        self._buffer_digests = compute_buffer_digests(structure)
        """As of the end of the last call that uploaded. The program has set a buffer that differs."""
        self._parameter_digests = self._compute_parameter_digests(structure)
        """Likewise. The program has trained a parameter that differs."""

    def compute_proximal_loss(self) -> torch.Tensor:
        """Return FedAMP's term: `proximal_weight` / 2 times the squared distance from the cloud model.

        Within `fit`, the distance is from the start of the current pass.
        """
        if list(map(id, self._module.parameters())) != list(map(id, self._parameters)):
            self._set_model(self.model, structure := ModuleStructure(self._module))
            self._recorder.install_hooks(structure, self._local.trained_names)
        return compute_proximal_term(self._module, self._proximal_pairs, self._proximal_weight)

    def sync(self, *, key: UploadKey | None = None) -> Model:
        """Upload the module's tensors and copy the blend into it. On an error it is unchanged.

        `key` is that of `Client.sync`. After a rollback nothing is uploaded, and the module gets the model
        that the rollback has assigned.
        """
        if self._has_private_model:
            raise ConfigurationError(
                "the module has the private model of fit(), which sync() would upload. Call fit(), or load "
                "the last sync with a new TorchAdapter(client, module, keep_module=False)"
            )
        try:
            with self._access_tensors():
                with ignore_replacement():
                    return self._upload_module(key, self.model.version, is_from_fit=False)
                return self._load_synced_model(self._client.get_model(), ModuleStructure(self._module))
        except FedkinError as error:
            if not isinstance(error, InvalidUploadError):
                self._module.state_dict()  # The hooks record the values, for a new adapter of this module.
            raise

    def fit(
        self,
        train: Callable[[Module, RowIndexes], object],
        compute_loss: Callable[[Module, RowIndexes], SupportsFloat],
        row_count: int,
        *,
        new_row_count: int = 0,
        folds: Folds = None,
        key: UploadKey | None = None,
    ) -> Model:
        """`Client.fit` for the module, which ends as the model to predict with, or unchanged on an error.

        `train(module, row_indexes)` trains one pass in place. `compute_loss(module, row_indexes)` returns the
        mean loss, and runs in evaluation mode without gradients. Optimizers, counters and extra states
        advance only by the uploaded pass. The next call starts from the last sync, not from the module.
        """
        check_evaluation_mode(self._module)
        folds = list(folds) if isinstance(folds, Iterator) else folds
        while True:
            with self._access_tensors(), ignore_replacement():
                return self._fit_module(train, compute_loss, row_count, new_row_count, folds, key)

    def _fit_module(
        self,
        train: Callable[[Module, RowIndexes], object],
        compute_loss: Callable[[Module, RowIndexes], SupportsFloat],
        row_count: int,
        new_row_count: int,
        folds: Folds,
        key: UploadKey | None,
    ) -> Model:
        module, structure = self._module, ModuleStructure(self._module)
        shared = self._read_shared_parameters(structure)
        previous_model, previous_state = self.model, self._copy_local_state()
        is_trained = not all(np.array_equal(shared[name], self.model.parameters[name]) for name in shared)
        local = copy_to_arrays(self._select_trainable_local_tensors(structure))
        state, unblended = previous_state, _select_unblended(shared)
        optimizer_resets: list[Callable[[], None]] = []
        changed_names = {
            name for name, _ in compute_buffer_digests(structure).items() - self._buffer_digests.items()
        }
        changed_unblended = {
            name: array
            for name, array in unblended.items()
            if structure.names[self._keys[name]] in changed_names
        }
        digests = self._compute_parameter_digests(structure)
        is_modified = any(self._parameter_digests.get(name, each) != each for name, each in digests.items())
        is_modified &= not self._has_private_model
        frozen = FrozenTensors(structure, previous_state.frozen_digests)
        buffers = previous_buffers = UnsavedState(module)
        previous_sequences = self._list_upload_sequences()

        def has_uploaded() -> bool:
            return bool(self._list_upload_sequences() - previous_sequences)

        def load_parameters(model: Model, parameters: Parameters, has_local_tensors: bool = True) -> None:
            tensors = copy_to_tensors({name: parameters[name] for name in local if has_local_tensors})
            saved = dataclasses.replace(state, tensors=state.tensors | tensors, frozen_digests={})
            structure = ModuleStructure(module)
            frozen.restore_values(structure, state.frozen_digests.keys() - saved.tensors.keys())
            buffers.restore_values()
            plan = RestorePlan(structure, self._list_loaded_keys(structure), saved, has_uploaded=False)
            plan.accept_mismatches()
            parameters = {name: parameters[name] for name in shared} | unblended
            self._load_state(plan, dataclasses.replace(model, parameters=parameters))

        def train_parameters(parameters: Parameters, row_indexes: RowIndexes) -> Parameters:
            # An optimizer may hold an alias of a parameter, so the load follows the reset.
            for reset_optimizers in optimizer_resets or [module.zero_grad]:
                reset_optimizers()
            # The uploaded pass continues from the adapter's local tensors, which a `sync` may have changed.
            load_parameters(self.model, parameters, has_local_tensors=bool(optimizer_resets))
            with preserve_modes(module):
                set_modes(self._program_modes)
                train(module, row_indexes)
            structure = ModuleStructure(module)
            tensors = {name: structure.tensors[key] for name, key in structure.find_keys(list(local)).items()}
            return self._read_shared_parameters(structure) | copy_to_arrays(tensors)

        def evaluate_parameters(parameters: Parameters, row_indexes: RowIndexes) -> SupportsFloat:
            load_parameters(self.model, parameters)
            with preserve_modes(module), torch.no_grad():
                set_modes(self._program_modes)
                module.eval()
                return compute_loss(module, row_indexes)

        dataset = Dataset(train_parameters, evaluate_parameters, row_count, new_row_count, folds)
        start = shared | local if (is_trained or is_modified) and not self._has_private_model else None
        call = FitCall(self._client.directory, dataset, start, local, key, self.model.version)
        try:
            with lock_fit_call(call, self._client.transport.timeout_s):
                model, saved = self._client.get_model_and_files(
                    lambda model: read_saved_tensors(
                        self._client.directory.path, model.get_upload_sequence()
                    ),
                    is_returned=False,
                )
                synced_state = merge_states(saved, state, changed_names)
                sequence, previous_sequence = (
                    model.get_upload_sequence(),
                    previous_model.get_upload_sequence(),
                )
                if saved.is_from_fit and sequence > previous_sequence and not is_modified:
                    state, unblended = synced_state, _select_unblended(model.parameters) | changed_unblended
                elif self._has_private_model:  # Only these are private. The program may have set the others.
                    synced = {name: synced_state.tensors[name] for name in local}
                    state = dataclasses.replace(state, tensors=state.tensors | synced)
                elif sequence < previous_sequence:  # After a restore.
                    call.set_start(shared | local)
                with record_optimizers(module) as undo_upload:
                    try:
                        blend = self._train_and_upload(call, model, not is_modified)
                    except BaseException:
                        if not has_uploaded():
                            undo_upload()
                        raise
                    finally:
                        buffers = UnsavedState(module)
                        self._undo_upload = undo_upload if has_uploaded() else self._undo_upload
                state = self._copy_local_state() if blend else synced_state
                unblended = _select_unblended(
                    blend.parameters if blend else model.parameters | changed_unblended
                )
                with record_optimizers(module) as undo_validation:
                    # Each pass starts where the uploaded one did, since a schedule may end with that.
                    optimizer_resets += [undo_validation, self._undo_upload or undo_upload]
                    try:
                        result = call.select_model(blend or model)
                    finally:
                        undo_validation()
                load_parameters(result, result.parameters)
                names = previous_state.frozen_digests.keys() - state.tensors.keys()
                frozen.verify_others(
                    ModuleStructure(module), {name: previous_state.frozen_digests[name] for name in names}
                )
                self._client.complete_fit(call, result)
                self._record_derived_values()
                self._has_private_model, self._undo_upload = True, None
        except BaseException:
            state, unblended = previous_state, _select_unblended(shared)
            buffers = buffers if has_uploaded() else previous_buffers
            load_parameters(previous_model, shared, has_local_tensors=False)
            self._set_model(previous_model, ModuleStructure(module))
            raise
        finally:
            buffer_digests = compute_buffer_digests(structure := ModuleStructure(module))
            if has_uploaded():
                self._parameter_digests, changed_names = self._compute_parameter_digests(structure), set()
            self._buffer_digests = {
                name: buffer_digests[name] for name in buffer_digests.keys() - changed_names
            }
        return self.model

    def load_private_model(self) -> None:
        """Load the result of the last `fit`, if there is one, to predict with after a restart."""
        if not (parameters := read_private_parameters(self._client.directory, self.model)):
            return
        shared = {name: parameters.pop(name) for name in self._keys}
        shared |= _select_unblended(self.model.parameters)
        tensors = copy_to_tensors(parameters)
        with self._access_tensors():
            structure, self._has_private_model = ModuleStructure(self._module), True
            keys = structure.find_keys(list(tensors))
            load_tensors(structure, {key: tensors[name] for name, key in keys.items()})
            self._set_model(dataclasses.replace(self.model, parameters=shared), structure)
            self._load_cloud_tensors(structure, self._list_loaded_keys(structure))
            digests = compute_buffer_digests(ModuleStructure(self._module))
            self._buffer_digests |= {name: digests[name] for name in digests.keys() & tensors.keys()}

    @contextmanager
    def _access_tensors(self) -> Iterator[None]:
        with leave_evaluation_mode(self._module) as self._program_modes:
            yield

    def _compute_parameter_digests(self, structure: ModuleStructure) -> dict[str, str]:
        return {
            structure.names[key]: compute_tensor_digest([tensor])
            for key, tensor in structure.tensors.items()
            if not structure.is_buffer(key)
            and not torch.nn.parameter.is_lazy(tensor)
            and (tensor.requires_grad or key in self._cloud_tensors)
        }

    def _check_load_code(self, structure: ModuleStructure) -> None:
        """Raise for a program that may rely on a `load_state_dict` call at each sync."""
        if self._after_load is None and (names := sorted(set(list_load_code(structure)))):
            raise ConfigurationError(
                f"the adapter copies tensors in place, and does not run {names[:10]} at a sync. Pass "
                "after_load=function, where function(module) recomputes what that code derives from the "
                "tensors, or after_load=lambda module: None if it derives nothing"
            )

    def _plan_restore(
        self,
        structure: ModuleStructure,
        saved: SavedTensors,
        ages: ValueAges,
        keep_module: bool | None,
        keep_unsaved_tensors: bool,
    ) -> tuple[RestorePlan, set[str]]:
        """Return the plan, and the names of the values that are newer than the last sync."""
        path, newer_names = self._client.directory.path, set()
        plan = RestorePlan(structure, self._list_loaded_keys(structure), saved, _has_uploaded(self.model))
        kept_names = list_program_constants(structure, saved) if keep_module is None else []
        plan.keep_values(kept_names)
        constants = [name for name in plan.changed_constants if name not in kept_names]
        is_old_file = saved.format_version < _FIRST_IN_PLACE_FORMAT
        if keep_module is None or is_old_file:
            advice = _CONSTANT_ADVICE + ("" if is_old_file else "; keep_module=False loads the saved values")
            plan.mismatches |= dict.fromkeys(constants, f"was constant with other values ({advice})")
        elif constants:
            _logger.warning("keep_module=False loads the saved %s: %s", constants[:10], _CONSTANT_ADVICE)
        if keep_module is None:
            plan.keep_values(newer_names := ages.find_newer_names(set(plan.mismatches)))
        elif (names := ages.list_newer_parameters()) and not self._is_private_model(structure, names):
            raise ConfigurationError(
                f"keep_module=False would replace {names[:10]}, which come from a checkpoint or a failed "
                "sync(), and are newer than the last sync. Pass keep_module=True to keep these values, or a "
                "new module to discard them"
            )
        if plan.mismatches and not keep_unsaved_tensors:
            causes = [f"{name!r} {cause}" for name, cause in plan.mismatches.items()]
            raise ConfigurationError(
                f"{path / FILE_NAME} cannot restore the module of the last sync: {'; '.join(causes[:10])}. "
                "Restore that file or the module, or pass keep_unsaved_tensors=True to continue with the "
                "module's values of these tensors"
            )
        plan.accept_mismatches()
        if keep_module is None:
            ages.check_other_values(newer_names, set(plan.extra_states))
            cloud = {
                name: item for name, item in self._recorder.cloud_tensors.items() if name not in newer_names
            }
            save_replaced_values(path, plan, cloud)
        return plan, newer_names

    def _is_private_model(self, structure: ModuleStructure, names: list[str]) -> bool:
        """Whether the tensors `names` have the values that `load_private_model` can bring back."""
        private = copy_to_tensors(read_private_parameters(self._client.directory, self.model))
        keys = structure.find_keys(list(private))
        equal_ids = {
            id(structure.tensors[key])
            for name, key in keys.items()
            if has_equal_values(structure.tensors[key], private[name])
        }
        return equal_ids >= {id(structure.tensors[key]) for key in structure.find_keys(names).values()}

    def _load_state(
        self, plan: RestorePlan, model: Model, kept_names: Collection[str] = (), ignores_errors: bool = False
    ) -> ModuleStructure:
        self._set_model(model, structure := plan.load_values(ignores_errors))
        # A counter or a float mask has the federation's value only until the client has its own.
        keys = self._list_loaded_keys(structure) + [
            key
            for key in self._cloud_tensors
            if structure.names[key] not in plan.saved.tensors
            and (structure.is_counter(key) or not _has_uploaded(model))
        ]
        self._load_cloud_tensors(structure, [key for key in keys if structure.names[key] not in kept_names])
        return structure

    def _load_cloud_tensors(self, structure: ModuleStructure, keys: list[str]) -> None:
        load_tensors(structure, {key: self._cloud_tensors[key] for key in keys})
        if self._after_load:
            with preserve_modes(self._module):
                set_modes(self._program_modes)
                self._after_load(self._module)

    def _train_and_upload(self, call: FitCall, model: Model, is_start_implicit: bool) -> Model | None:
        """Return None if an earlier attempt was applied."""
        if call.prepare_upload(model, is_start_implicit) is None:
            return None
        return self._upload_module(call.key, model.version, is_from_fit=True)

    def _upload_module(self, key: UploadKey | None, base_version: int, is_from_fit: bool) -> Model:
        parameters = self._read_shared_parameters(structure := ModuleStructure(self._module))
        stage_file = self._local.prepare_staging(
            structure, dataclasses.replace(self._copy_local_state(), is_from_fit=is_from_fit)
        )
        self._recorder.install_hooks(structure, self._local.trained_names)
        with self._recorder.track_sync():
            return self._client.sync_and_apply(
                parameters,
                lambda model: self._load_synced_model(model, structure),
                stage_file,
                key,
                base_version,
                is_returned=not is_from_fit,
            )

    def _load_synced_model(self, model: Model, structure: ModuleStructure) -> Model:
        self._local.commit(model.get_upload_sequence())
        self._set_model(model, structure)
        self._load_cloud_tensors(structure, self._list_loaded_keys(structure))
        self._recorder.log.clear()
        self._record_derived_values()
        self._buffer_digests = compute_buffer_digests(structure)
        self._parameter_digests = self._compute_parameter_digests(structure)
        return model

    def _record_derived_values(self) -> None:
        """What `after_load` has written differs from the model, but is no training."""
        if self._after_load:
            structure = ModuleStructure(self._module)
            keys = (key for key in structure.tensors if not structure.is_buffer(key))
            self._recorder.record_synced_tensors(
                {structure.names[key]: structure.tensors[key] for key in keys}
            )

    def _read_shared_parameters(self, structure: ModuleStructure) -> Parameters:
        """A federation may have a counter. It gets the value that the cluster already has."""
        self._set_model(self.model, structure)
        tensors = {
            name: self._cloud_tensors[key]
            if structure.is_counter(key)
            else structure.tensors[key].to(self._cloud_tensors[key].dtype)
            for name, key in self._keys.items()
        }
        return copy_to_arrays(tensors)

    def _list_upload_sequences(self) -> set[int]:
        """Return the sequences of the recent uploads that are or may be applied."""
        with suppress(FedkinError):  # The module must be restored even so.
            self._client.reload_state()
        return {entry.sequence for entry in self._client.directory.state.uploads}

    def _copy_local_state(self) -> SavedTensors:
        structure = ModuleStructure(self._module)
        return self._local.copy_state(structure, self._select_local_tensors(structure))

    def _set_model(self, model: Model, structure: ModuleStructure) -> None:
        """Raises if a tensor of `model` has no counterpart in the module."""
        keys = structure.find_keys(list(model.parameters))
        # A tied tensor has one value under all its names. Only that of an embedding has the own rows.
        first_names: dict[int, str] = {}
        for name in sorted(keys, key=lambda name: (not is_embedding(name, model.parameters[name]), name)):
            first_name = first_names.setdefault(id(structure.tensors[keys[name]]), name)
            if _describe_array(model, name) == _describe_array(model, first_name):
                model.parameters[name] = model.parameters[first_name]
        cloud_tensors = copy_to_tensors(model.parameters)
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
        self._recorder.rollback_version = model.rollback_version
        self._recorder.cloud_tensors = {
            structure.names[key]: item for key, item in self._cloud_tensors.items()
        }
        self._parameters = list(self._module.parameters())
        # By memory, since a program's own `state_dict` method may return detached tensors.
        blended = {_locate_tensor(structure.tensors[key]): item for key, item in self._cloud_tensors.items()}
        self._proximal_pairs = [
            (parameter, blended[location])
            for parameter in self._parameters
            if (location := _locate_tensor(parameter)) in blended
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

    def _select_trainable_local_tensors(self, structure: ModuleStructure) -> dict[str, torch.Tensor]:
        """Return the local tensors of which each model of `fit` has its own values."""
        return {
            name: structure.tensors[key]
            for name, key in structure.find_keys(list(self._select_local_tensors(structure))).items()
            if structure.tensors[key].requires_grad
            or (name in self._local.trained_names and not structure.is_buffer(key))
            or (
                structure.is_buffer(key)
                and structure.is_builtin_buffer(key)
                and is_shareable_buffer(structure, key)
                and not structure.is_mask(key)
            )
        }


def _locate_tensor(tensor: torch.Tensor) -> object:
    return (tensor.data_ptr(), tensor.shape, tensor.stride()) if is_readable(tensor) else id(tensor)


def _has_uploaded(model: Model) -> bool:
    return model.get_upload_sequence() > 0


def _select_unblended(parameters: Parameters) -> Parameters:
    """All models of `fit` have the same masks and other tensors that are no floats."""
    return {name: array for name, array in parameters.items() if array.dtype.kind in "biu"}


def _copy_model(model: Model) -> Model:
    """`_set_model` gives tied names one value, but a restored extra state may untie them."""
    return dataclasses.replace(model, parameters=dict(model.parameters))


def _describe_array(model: Model, name: str) -> tuple[object, ...]:
    return model.parameters[name].dtype, model.parameters[name].shape


def _describe_tensor(tensor: torch.Tensor | None) -> str:
    if tensor is not None and torch.nn.parameter.is_lazy(tensor):
        return "uninitialized (run a forward pass first)"
    return "missing" if tensor is None else f"{tensor.dtype} {tuple(tensor.shape)}"
