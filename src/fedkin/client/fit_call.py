"""The steps of `fit` before and after its sync, for both `Client` and `AsyncClient`."""

import dataclasses
from collections.abc import Mapping

import numpy as np
from numpy.typing import ArrayLike

from fedkin.client.model import Model
from fedkin.client.parameters import convert_to_arrays, describe_tensors
from fedkin.client.schemas import get_schema
from fedkin.client.sync.keys import UploadKey, compute_key_digest
from fedkin.client.sync.state import MAX_KEYED_UPLOAD_COUNT, StateDirectory
from fedkin.client.validation.dataset import Dataset
from fedkin.client.validation.selection import Selector
from fedkin.client.validation.state_file import Header, read_state, write_state
from fedkin.client.validation.tensors import check_shapes, copy_parameters
from fedkin.protocol.errors import ConfigurationError, InvalidUploadError, OutcomeUnknownError
from fedkin.protocol.file_lock import FileLock
from fedkin.protocol.files import create_directory
from fedkin.protocol.messages import Receipt
from fedkin.protocol.schema import Parameters, compute_digest
from fedkin.protocol.shapes import fill_parameters


class FitCall:
    """Both steps need the lock of `try_lock`. Only the last write counts the call and its new rows."""

    def __init__(
        self,
        directory: StateDirectory,
        dataset: Dataset,
        parameters: Mapping[str, ArrayLike] | None,
        local_parameters: Mapping[str, ArrayLike] | None,
        key: UploadKey | None,
        base_version: int | None,
    ) -> None:
        """`base_version` is the version that `parameters` descend from, if it is known."""
        self._base_version = base_version
        self._path = directory.path / "fit.bin"
        self._directory, self._dataset, self._key_digest = directory, dataset, compute_key_digest(key)
        self._start = convert_to_arrays({} if parameters is None else parameters)
        self._local = convert_to_arrays(local_parameters or {})
        self._header, self._selector = Header(), Selector()

    def try_lock(self) -> FileLock | None:
        """Return None while another call of `fit` uses the state directory."""
        with self._directory.translate_os_errors():
            create_directory(self._directory.path, 0o700)
            return FileLock.try_acquire(self._path.with_suffix(".lock"))

    def prepare_upload(self, model: Model) -> Parameters | None:
        """Train from the current `model`. Return None if an earlier attempt's upload was applied."""
        self._load_state(model)
        header, models = self._header, self._selector.models
        if self._is_complete():
            return None
        if header.start_sequence is not None:
            if model.get_upload_sequence() == self._find_upload_sequence(header.start_sequence):
                self._local = {name: models.get("pending", self._local)[name] for name in self._local}
                return None
            if model.is_stale and self._may_be_applied(header.start_sequence):
                raise OutcomeUnknownError("the upload of the previous call of fit needs a quorum to complete")
        cloud = model.parameters | self._local
        start = cloud | self._start
        check_shapes("parameters", start, {name: array.shape for name, array in cloud.items()})
        start = {name: start[name].astype(array.dtype) for name, array in cloud.items()}
        if "cloud" not in models and not all(
            np.array_equal(start[name], cloud[name]) for name in self._start
        ):
            models["imported"] = start
        trained = self._dataset.run_passes(start, self._dataset.list_rows())
        for name in self._local:
            if (np.isfinite(start[name]) & ~np.isfinite(trained[name])).any():
                raise InvalidUploadError(f"the local tensor {name!r} of the result of train is not finite")
        if self._local:
            models["pending"] = dict(trained)
        self._local = {name: trained.pop(name) for name in self._local}
        state = self._directory.state
        header.start_sequence = state.highest_sequence
        header.parameter_digest = compute_digest(get_schema(state.tensors).pack(trained))
        self._save_state()
        return trained

    def select_model(self, model: Model) -> Model:
        """Return `model`, the blend of this call's upload, with the parameters to predict with."""
        cloud, selector = model.parameters | self._local, self._selector
        if self._is_complete():
            selector.models["cloud"] = cloud
        else:
            selector.models.pop("pending", None)
            selector.update_choice(self._dataset, cloud, any(entry.weight for entry in model.lineage[1:]))
            self._header.start_sequence = None
            if self._key_digest:
                self._header.key_digests = [*self._header.key_digests, self._key_digest][
                    -MAX_KEYED_UPLOAD_COUNT:
                ]
            self._save_state()
        if (receipt := model.receipt) is None and model.lineage and not model.replacement:
            own = model.lineage[0]
            receipt = Receipt(own.client_id, own.sequence, own.round_id, own.digest)
            self._directory.set_delivered(receipt)
        return dataclasses.replace(
            model,
            parameters=copy_parameters(selector.compute_parameters()),
            replaced_tensors=model.cloud_parameters,
            receipt=receipt,
            choice=selector.statistics.choice,
        )

    def _is_complete(self) -> bool:
        return self._key_digest in self._header.key_digests

    def _find_upload_sequence(self, start_sequence: int) -> int | None:
        """Return the sequence of the incomplete call's upload, unless a `sync` or `upload` has followed."""
        for entry in self._directory.state.uploads[-1:]:
            if entry.sequence > start_sequence and entry.parameter_digest == self._header.parameter_digest:
                return entry.sequence
        return None

    def _may_be_applied(self, start_sequence: int) -> bool:
        state = self._directory.state
        return state.pending_digest is not None or state.acknowledged_sequence > start_sequence

    def _load_state(self, model: Model) -> None:
        if names := sorted(self._local.keys() & model.parameters.keys()):
            raise ConfigurationError(f"local_parameters has the federation's tensors {names[:10]}")
        with self._directory.translate_os_errors():
            self._header, models = read_state(self._path)
        tensors = model.parameters | self._local
        # The other stored tensors are the federation's, in any of its shapes.
        stored_local = {each for each in self._header.tensors if each.name in self._header.local_names}
        if models and not stored_local <= set(describe_tensors(tensors)):
            raise ConfigurationError(
                f"{self._path} has other tensors than the federation and local_parameters. Pass the earlier "
                "local_parameters, or delete the file to train new private models from the cloud model"
            )
        models = {source: fill_parameters(stored, tensors) for source, stored in models.items()}
        self._selector = Selector(self._header.statistics, models)
        self._local = {name: models.get("cloud", self._local)[name] for name in self._local}
        self._discard_replaced_models(model)

    def _discard_replaced_models(self, model: Model) -> None:
        """After a rollback, nothing but the local tensors may descend from the replaced versions."""
        header, rollback_version = self._header, self._directory.state.rollback_version
        if self._base_version is not None and self._base_version < rollback_version:
            self._start = {}
        if header.rollback_version < rollback_version:
            header.rollback_version, header.start_sequence = rollback_version, None
            models = self._selector.models
            self._selector = Selector(models={"cloud": model.parameters | self._local} if models else {})
            header.statistics = self._selector.statistics

    def _save_state(self) -> None:
        self._header.local_names = list(self._local)
        with self._directory.translate_os_errors():
            write_state(self._path, self._header, self._selector.models)
