"""The steps of `fit` before and after its sync, for both `Client` and `AsyncClient`."""

import dataclasses
import logging
import time
from collections.abc import Mapping

import numpy as np
from numpy.typing import ArrayLike

from fedkin.client.counters import is_batch_counter
from fedkin.client.http.call import MAX_TIMEOUT_FACTOR
from fedkin.client.model import Model
from fedkin.client.parameters import convert_to_arrays, describe_tensors
from fedkin.client.schemas import get_schema
from fedkin.client.sync.keys import KeyConflictError, UploadKey, compute_key_digest
from fedkin.client.sync.state import MAX_KEYED_UPLOAD_COUNT, StateDirectory, UploadEntry
from fedkin.client.validation.dataset import Dataset
from fedkin.client.validation.selection import Selector
from fedkin.client.validation.state_file import Header, read_state, write_state
from fedkin.client.validation.tensors import cast_parameters, copy_parameters
from fedkin.protocol.errors import ConfigurationError, InvalidUploadError, UnavailableError
from fedkin.protocol.file_lock import FileLock
from fedkin.protocol.files import create_directory
from fedkin.protocol.messages import Receipt
from fedkin.protocol.schema import DTYPES, Parameters, Schema, compute_digest
from fedkin.protocol.shapes import fill_parameters

_logger = logging.getLogger("fedkin.client")


class FitCall:
    """All steps need the lock of `try_lock`. Only `save_result` counts the call and its new rows.

    The upload has the caller's key, so the uploader's record says whether that key is applied.
    """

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
        self.key, self._base_version = key, base_version
        self._path = directory.path / "fit.bin"
        self._directory, self._dataset, self._key_digest = directory, dataset, compute_key_digest(key)
        self._start = convert_to_arrays({} if parameters is None else parameters)
        self._local = convert_to_arrays(local_parameters or {})
        describe_tensors(self._local)  # Raises for a dtype that cannot be stored.
        self._header, self._selector = Header(), Selector()
        self._started_at, self._needs_validation = time.monotonic(), True
        self._receipt: Receipt | None = None
        """Of the upload that an earlier attempt of this call has made."""

    def try_lock(self, timeout_s: float) -> FileLock | None:
        """Return None while another call of `fit` uses the state directory. `timeout_s` is the client's."""
        with self._directory.translate_os_errors():
            create_directory(self._directory.path, 0o700)
            lock = FileLock.try_acquire(self._path.with_suffix(".lock"))
        if not lock and (wait_s := time.monotonic() - self._started_at) > MAX_TIMEOUT_FACTOR * timeout_s:
            raise UnavailableError(
                f"state_directory {self._directory.path} was locked by another call of fit for {wait_s:.0f} s"
            )
        return lock

    def set_start(self, parameters: Parameters) -> None:
        """Replace the argument `parameters`."""
        self._start = parameters

    def prepare_upload(self, model: Model, is_start_implicit: bool = False) -> Parameters | None:
        """Train from the current `model`. Return None if an earlier attempt's upload was applied.

        With `is_start_implicit`, `parameters` have no training that an incomplete call's upload lacks.
        """
        self._load_state(model)
        header, models = self._header, self._selector.models
        self._needs_validation, self._receipt = True, None
        if earlier := self._find_applied_upload(model):
            self._local = {name: models.get("pending", self._local)[name] for name in self._local}
            self._start = {} if is_start_implicit else self._start
        if self._key_digest in header.key_digests:
            uploads = self._directory.state.uploads
            entry = next((each for each in uploads if each.key_digest == self._key_digest), None)
            self._needs_validation, self._receipt = False, self._get_receipt(entry)
            return None
        cloud = self._get_cloud_parameters(model)
        start = cast_parameters("parameters", cloud | self._start, cloud)
        has_own_start = not all(np.array_equal(start[name], cloud[name]) for name in self._start)
        start_digest = _compute_start_digest({name: start[name] for name in self._start or model.parameters})
        if earlier and self._is_repetition(start_digest if has_own_start else None, earlier):
            self._receipt = self._get_receipt(earlier)
            self._needs_validation = model.get_upload_sequence() >= earlier.sequence  # Else after a restore.
            return None
        if earlier:  # Its rows are not validated, but its key and its local tensors count.
            self._add_key(header.key_digest)
            if self._local:
                models["cloud"] = models.get("cloud", cloud) | self._local
        if has_own_start and not header.statistics.call_count:
            models["imported"] = start
        trained = self._dataset.run_passes(start, self._dataset.list_rows())
        for name in self._local:
            if (np.isfinite(start[name]) & ~np.isfinite(trained[name])).any():
                raise InvalidUploadError(f"the local tensor {name!r} of the result of train is not finite")
        models["pending"] = copy_parameters(trained)
        self._local = {name: trained.pop(name) for name in self._local}
        state = self._directory.state
        header.start_sequence = state.highest_sequence
        header.key_digest, header.start_digest = self._key_digest, start_digest
        header.parameter_digest = compute_digest(get_schema(state.tensors).pack(trained))
        self._save_state()
        return trained

    def select_model(self, model: Model) -> Model:
        """Return `model`, the blend of this call's upload, with the parameters to predict with."""
        selector = self._selector
        if self._needs_validation:
            has_neighbors = any(entry.weight for entry in model.lineage[1:])
            selector.update_choice(self._dataset, model.parameters | self._local, has_neighbors)
            self._header.cloud_sequence = model.get_upload_sequence()
        else:
            selector.models["cloud"] = self._get_cloud_parameters(model)
        receipt = model.receipt or self._receipt
        if receipt is None and model.lineage and not model.replacement:
            own = model.lineage[0]
            receipt = Receipt(own.client_id, own.sequence, own.round_id, own.digest)
        return dataclasses.replace(
            model,
            parameters=copy_parameters(selector.compute_parameters()),
            replaced_tensors=model.cloud_parameters,
            receipt=receipt,
            choice=selector.statistics.choice,
        )

    def save_result(self) -> None:
        """Complete the call, after `select_model`."""
        if self._receipt:
            self._directory.set_delivered(self._receipt)
        if self._needs_validation:
            self._header.start_sequence = None
            self._add_key(self._key_digest)
            self._save_state()

    def _add_key(self, key_digest: str | None) -> None:
        if key_digest and key_digest not in self._header.key_digests:
            self._header.key_digests = [*self._header.key_digests, key_digest][-MAX_KEYED_UPLOAD_COUNT:]

    def _get_cloud_parameters(self, model: Model) -> Parameters:
        """After a restore, the stored blend has training that `model` lacks."""
        acknowledged_sequence = self._directory.state.acknowledged_sequence
        is_older = model.get_upload_sequence() < self._header.cloud_sequence <= acknowledged_sequence
        return (self._selector.models["cloud"] if is_older else model.parameters) | self._local

    def _get_receipt(self, entry: UploadEntry | None) -> Receipt | None:
        if entry is None or entry.round_id is None:
            return None
        return Receipt(self._directory.state.client_id, entry.sequence, entry.round_id, entry.digest)

    def _is_repetition(self, start_digest: str | None, earlier: UploadEntry) -> bool:
        """Whether this call repeats the incomplete one. Releases up to 0.5.0 stored no arguments."""
        header = self._header
        if header.start_digest is None:
            return True
        if header.key_digest != self._key_digest:
            return False
        has_equal_start = start_digest in (None, header.start_digest)
        if self._key_digest and not has_equal_start:
            raise KeyConflictError(
                f"key {self.key!r} belongs to upload {earlier.sequence}, which fit has trained from other "
                "parameters. Pass a new key to upload these too. To complete that call, omit parameters, or "
                "use a new TorchAdapter with keep_module=False and do not train its module"
            )
        return has_equal_start

    def _find_applied_upload(self, model: Model) -> UploadEntry | None:
        """Return the upload of the incomplete call. Without a key, any later upload ends that call."""
        header = self._header
        if header.start_sequence is None:
            return None
        for entry in self._directory.state.uploads:
            if (entry.key_digest, entry.parameter_digest) != (header.key_digest, header.parameter_digest):
                continue
            if header.key_digest:
                if entry.round_id is not None:
                    return entry
            elif header.start_sequence < entry.sequence == model.get_upload_sequence():
                return entry
        return None

    def _load_state(self, model: Model) -> None:
        if names := sorted(self._local.keys() & model.parameters.keys()):
            raise ConfigurationError(f"local_parameters has the federation's tensors {names[:10]}")
        with self._directory.translate_os_errors():
            self._header, models = read_state(self._path)
        tensors = model.parameters | self._local
        # The other stored tensors are the federation's, in any of its shapes.
        # Up to 0.5.0, `convert_to_parameters` also returned batch counters.
        stored_local = {
            each
            for each in self._header.tensors
            if each.name in self._header.local_names and not is_batch_counter(each.name, DTYPES[each.dtype])
        }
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
        header, state = self._header, self._directory.state
        base_version = state.base_version if self._base_version is None else self._base_version
        if self._start and base_version is not None and base_version < state.rollback_version:
            _logger.warning(
                "fit discards the argument parameters: a rollback or an erasure has replaced version %d",
                base_version,
            )
            self._start = {}
        if header.rollback_version < state.rollback_version:
            if self._find_applied_upload(model):
                self._add_key(header.key_digest)
            header.rollback_version, header.start_sequence = state.rollback_version, None
            header.cloud_sequence = 0
            models = self._selector.models
            self._selector = Selector(models={"cloud": model.parameters | self._local} if models else {})
            header.statistics = self._selector.statistics

    def _save_state(self) -> None:
        self._header.local_names = list(self._local)
        with self._directory.translate_os_errors():
            write_state(self._path, self._header, self._selector.models)


def _compute_start_digest(parameters: Parameters) -> str:
    schema = Schema(describe_tensors(dict(sorted(parameters.items()))))
    return compute_digest(schema.header + schema.pack(parameters).tobytes())
