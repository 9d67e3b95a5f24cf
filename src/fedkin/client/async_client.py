"""The client's side of a sync. `Client` runs the same code on a background event loop."""

import asyncio
import dataclasses
import operator
import os
from collections.abc import AsyncIterator, Callable, Mapping
from concurrent.futures import Future
from contextlib import asynccontextmanager, closing
from pathlib import Path
from typing import Self, TypeVar

from numpy.typing import ArrayLike

from fedkin.client.adapter_fit import ignore_replacement, read_private_parameters
from fedkin.client.credentials import Credentials, CredentialsFile, load_credentials
from fedkin.client.fit_call import FitCall
from fedkin.client.http.call import MAX_TIMEOUT_FACTOR
from fedkin.client.http.transport import DEFAULT_TIMEOUT_S
from fedkin.client.model import Model
from fedkin.client.parameters import convert_to_arrays
from fedkin.client.sync.keys import UploadKey
from fedkin.client.sync.own_rows import OwnRows
from fedkin.client.sync.reader import ClusterReader
from fedkin.client.sync.renewal import RenewingTransport
from fedkin.client.sync.state import StateDirectory, track_delivery
from fedkin.client.sync.uploader import StageCallback, Uploader
from fedkin.client.validation.dataset import Dataset, Folds, LossCallback, TrainCallback
from fedkin.protocol.errors import OutcomeUnknownError, UnavailableError
from fedkin.protocol.file_lock import POLL_INTERVAL_S
from fedkin.protocol.messages import ClientStatus, LineageEntry, Receipt
from fedkin.protocol.schema import Parameters

QUORUM_PROBE_TIMEOUT_S = 1.0

T = TypeVar("T")


class AsyncClient:
    """One client of a federation. Concurrent calls on it run one after another.

    A request is retried for `timeout_s` while the cluster is unreachable or refuses it, and for up to
    60 times as long while the cluster works but is overloaded. `keep_alive` is that of `Transport`.
    If the file `credentials_path` is replaced, the next call uses its credentials.
    """

    def __init__(
        self,
        credentials: Credentials,
        state_directory: str | os.PathLike[str],
        *,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        keep_alive: bool = True,
        credentials_path: str | os.PathLike[str] | None = None,
    ) -> None:
        self.credentials = credentials
        self._credentials_file = file = (
            None if credentials_path is None else CredentialsFile(credentials_path)
        )
        self.transport = RenewingTransport(
            credentials,
            Path(state_directory),
            file.path if file else None,
            timeout_s=timeout_s,
            keep_alive=keep_alive,
        )
        self.directory = StateDirectory(Path(state_directory), credentials.federation, credentials.client_id)
        self._reader = ClusterReader(credentials, self.transport, self.directory)
        self._own_rows = OwnRows(self.directory)
        self._uploader = Uploader(self._reader, self._own_rows)

    @classmethod
    def from_credentials(
        cls,
        path: str | os.PathLike[str],
        state_directory: str | os.PathLike[str],
        *,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> Self:
        return cls(load_credentials(path), state_directory, timeout_s=timeout_s, credentials_path=path)

    @property
    def base_version(self) -> int | None:
        """The last version that this object has returned, or else the last one of the state directory."""
        return self._reader.get_base_version()

    async def get_model(self, version: int | None = None) -> Model:
        """Return the current cloud model, after completing an upload whose outcome is unknown.

        Without a quorum the model may be stale, but is never below a version returned before. With
        `version`, it is that version, or `ExpiredError` is raised if one of its inputs is not retained.
        """
        async with self._lock_directory():
            if version is None:
                return await self._read_model()
            return await self._own_rows.restore_version_rows(await self._reader.read_version(version))

    async def get_model_and_files(
        self, read_files: Callable[[Model], T], is_returned: bool = True
    ) -> tuple[Model, T]:
        """`get_model` for adapters. No upload of another process comes between the model and its files.

        Without `is_returned`, the program does not get the model, so `base_version` stays. A stale
        model has every upload of this directory, since training from any other would supersede one.
        """
        async with self._lock_directory():
            model = await self._read_model(is_returned, needs_uploads=True)
            return model, await self.directory.run_write(lambda: read_files(model))

    async def set_returned_version(self, version: int) -> None:
        """For adapters: the program gets the model `version`, which was read without `is_returned`."""
        async with self._lock_directory():
            await self._reader.set_returned_version(version)

    async def reload_state(self) -> None:
        """For adapters: update `directory.state`, once the last write of a cancelled call has ended."""
        async with self.directory.lock(self._get_lock_timeout_s()):
            pass

    async def fit(
        self,
        train: TrainCallback,
        compute_loss: LossCallback,
        row_count: int,
        *,
        new_row_count: int = 0,
        folds: Folds = None,
        parameters: Mapping[str, ArrayLike] | None = None,
        local_parameters: Mapping[str, ArrayLike] | None = None,
        key: UploadKey | None = None,
    ) -> Model:
        """See `Client.fit`. The callbacks are ordinary functions, and run on a worker thread."""
        dataset = Dataset(train, compute_loss, row_count, new_row_count, folds)
        call = FitCall(self.directory, dataset, parameters, local_parameters, key, self.base_version)
        while not (lock := call.try_lock(self.transport.timeout_s)):
            await asyncio.sleep(POLL_INTERVAL_S)
        with closing(lock):
            while True:
                async with self._lock_directory():
                    model = await self._read_model(is_returned=False)
                with ignore_replacement():
                    if (upload := await _run_step(dataset, call.prepare_upload, model)) is not None:
                        model = await self._sync(upload, key, model.version, is_returned=False)
                    result = await _run_step(dataset, call.select_model, model)
                    await self.set_returned_version(result.version)
                    await _run_step(dataset, lambda _: call.save_result(), result)
                    return result

    async def load_fit_parameters(self) -> Parameters | None:
        """Return the parameters of the last complete `fit`, or None before the first. Needs no cluster."""
        return await asyncio.to_thread(read_private_parameters, self.directory) or None

    async def sync(
        self,
        parameters: Mapping[str, ArrayLike],
        *,
        key: UploadKey | None = None,
        base_version: int | None = None,
    ) -> Model:
        """Upload `parameters` and return the model blended from them and their neighbors.

        A call with the `key` of one of the last 64 keyed uploads is its retry, in any process. With other
        parameters it raises `KeyConflictError`.

        `base_version` is the version that `parameters` were trained from, by default the last one that this
        client has returned. If a rollback has replaced it, the call raises `ModelReplacedError`.
        """
        return await self._sync(parameters, key, base_version, is_returned=True)

    async def upload(
        self,
        parameters: Mapping[str, ArrayLike],
        *,
        key: UploadKey | None = None,
        base_version: int | None = None,
    ) -> Receipt:
        """Upload `parameters` and return the durable acknowledgement. The options are those of `sync`."""
        with track_delivery() as delivery:
            receipt, _ = await self.submit_upload(
                parameters, delivery, returns_model=False, key=key, base_version=base_version
            )
            self.directory.set_delivered(receipt)
        return receipt

    async def submit_upload(
        self,
        parameters: Mapping[str, ArrayLike],
        delivery: Future[None],
        returns_model: bool,
        stage_files: StageCallback | None = None,
        key: UploadKey | None = None,
        base_version: int | None = None,
        is_returned: bool = True,
    ) -> tuple[Receipt, Model | None]:
        """Upload `parameters`. Equal ones are a retry until `directory.set_delivered` gets the receipt."""
        arrays = convert_to_arrays(parameters)
        base_version = None if base_version is None else operator.index(base_version)
        is_locked = False
        try:
            async with self._lock_directory():
                is_locked = True
                await self.directory.wait_for_delivery(delivery)
                receipt, model = await self._uploader.submit_upload(
                    arrays, returns_model, stage_files, key, base_version, is_returned
                )
                if model is not None:
                    model = await self._own_rows.restore_rows(model)
                    model = dataclasses.replace(
                        model, parameters={name: model.parameters[name] for name in arrays}
                    )
                return receipt, model
        except UnavailableError as error:
            if is_locked:
                raise
            raise OutcomeUnknownError(
                f"the holder of the lock may be sending this upload: {error}"
            ) from error

    async def select_shape(self, parameters: Mapping[str, ArrayLike] | None = None) -> None:
        """Return all later models in the shape of `parameters`, or by default in the federation's newest.

        What a version lacks of that shape has its initial values. An upload selects its own shape too.
        Raises `InvalidUploadError` if the federation has no such shape.
        """
        arrays = None if parameters is None else convert_to_arrays(parameters)
        async with self._lock_directory():
            if not self.directory.state.tensors:
                await self._reader.read_model(is_returned=False)
            await self._uploader.select_shape(arrays)

    async def get_lineage(self, version: int) -> list[LineageEntry]:
        """Return the inputs of one version of this client's model."""
        await self._apply_replaced_file()
        return (await self._reader.fetch_model_info(version)).lineage

    async def get_status(self) -> ClientStatus:
        """Return this client's highest sequence and version in the cluster."""
        await self._apply_replaced_file()
        return await self._reader.fetch_status()

    async def close(self) -> None:
        await self.transport.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    @asynccontextmanager
    async def _lock_directory(self) -> AsyncIterator[None]:
        """Credentials change only between two calls, since each call checks them against the directory."""
        async with self.directory.lock(self._get_lock_timeout_s()):
            if (file := self._credentials_file) and file.has_changed():
                credentials = file.load_replacement(self.credentials)
                if credentials != self.credentials:
                    self.transport.set_credentials(credentials)
                    self._reader.set_issued_token(credentials.token)
                    self.credentials = credentials
            yield

    async def _apply_replaced_file(self) -> None:
        if self._credentials_file and self._credentials_file.has_changed():
            async with self._lock_directory():
                pass

    async def _sync(
        self,
        parameters: Mapping[str, ArrayLike],
        key: UploadKey | None,
        base_version: int | None,
        is_returned: bool,
    ) -> Model:
        with track_delivery() as delivery:
            receipt, model = await self.submit_upload(
                parameters, delivery, True, key=key, base_version=base_version, is_returned=is_returned
            )
            assert model is not None
            self.directory.set_delivered(receipt)
        return model

    async def _read_model(self, is_returned: bool = True, needs_uploads: bool = False) -> Model:
        """Only a returned model may be stale. `fit` trains from the others, which must have every upload."""
        if self.directory.state.pending_digest is not None or not self._reader.is_reconciled:
            try:
                await self._reader.reconcile_state(min(QUORUM_PROBE_TIMEOUT_S, self.transport.timeout_s))
            except UnavailableError:
                # A stale read needs no quorum. Any other answer shows that there is one after all.
                received = await self._reader.fetch_model(True, needs_uploads) if is_returned else None
                if received and received.model.is_stale:
                    model = await self._reader.save_model(received, is_returned)
                    return await self._own_rows.restore_rows(model)
                await self._reader.reconcile_state()
            await self._uploader.complete_pending_upload()
        model = await self._reader.read_model(
            is_returned, allows_stale=is_returned, needs_uploads=needs_uploads
        )
        return await self._own_rows.restore_rows(model)

    def _get_lock_timeout_s(self) -> float:
        """A request of the lock's holder may take this long."""
        return MAX_TIMEOUT_FACTOR * self.transport.timeout_s


async def _run_step(dataset: Dataset, step: Callable[[Model], T], model: Model) -> T:
    """Run `step` on a thread. Cancelling waits for the current callback, so no write outlives the lock."""
    task = asyncio.ensure_future(asyncio.to_thread(step, model))
    try:
        return await asyncio.shield(task)
    except asyncio.CancelledError:
        dataset.is_cancelled = True
        await asyncio.gather(task, return_exceptions=True)
        raise
