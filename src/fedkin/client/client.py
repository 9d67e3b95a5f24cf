"""The blocking client."""

import asyncio
import os
import weakref
from collections.abc import Callable, Mapping
from typing import Self, TypeVar

from numpy.typing import ArrayLike

from fedkin.client.adapter_fit import ignore_replacement, lock_fit_call, read_private_parameters
from fedkin.client.async_client import AsyncClient
from fedkin.client.credentials import Credentials, load_credentials
from fedkin.client.fit_call import FitCall
from fedkin.client.http.event_loop import get_background_loop, run_blocking
from fedkin.client.http.transport import DEFAULT_TIMEOUT_S
from fedkin.client.model import Model
from fedkin.client.sync.keys import UploadKey
from fedkin.client.sync.state import track_delivery
from fedkin.client.sync.uploader import StageCallback
from fedkin.client.validation.dataset import Dataset, Folds, LossCallback, TrainCallback
from fedkin.protocol.messages import ClientStatus, LineageEntry, Receipt
from fedkin.protocol.schema import Parameters

T = TypeVar("T")


class Client:
    """`AsyncClient` with blocking methods. Usable from several threads and inside a running event loop."""

    def __init__(
        self,
        credentials: Credentials,
        state_directory: str | os.PathLike[str],
        *,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        keep_alive: bool = True,
        credentials_path: str | os.PathLike[str] | None = None,
    ) -> None:
        self._client = AsyncClient(
            credentials,
            state_directory,
            timeout_s=timeout_s,
            keep_alive=keep_alive,
            credentials_path=credentials_path,
        )
        self.transport, self.directory = self._client.transport, self._client.directory
        weakref.finalize(self, _close_abandoned_client, self._client, get_background_loop()).atexit = False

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
    def credentials(self) -> Credentials:
        return self._client.credentials

    @property
    def base_version(self) -> int | None:
        """The last version that this object has returned, or else the last one of the state directory."""
        return self._client.base_version

    def get_model(self, version: int | None = None) -> Model:
        """Return the current cloud model, or a retained `version`. Version 0 holds the initial parameters."""
        return run_blocking(self._client.get_model(version))

    def get_model_and_files(
        self, read_files: Callable[[Model], T], is_returned: bool = True
    ) -> tuple[Model, T]:
        """For adapters. See `AsyncClient.get_model_and_files`."""
        return run_blocking(self._client.get_model_and_files(read_files, is_returned))

    def reload_state(self) -> None:
        """For adapters. See `AsyncClient.reload_state`."""
        run_blocking(self._client.reload_state())

    def complete_fit(self, call: FitCall, result: Model) -> Model:
        """For adapters: the last step of `fit`, after which the program gets `result`."""
        run_blocking(self._client.set_returned_version(result.version))
        call.save_result()
        return result

    def fit(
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
        """Train one pass, sync, and return the model with the parameters that validate best. See docs/fit.md.

        `train(parameters, row_indexes)` returns the parameters after one pass over those rows, and
        `compute_loss(parameters, row_indexes)` their mean loss. Both run many times, on several models.
        The last `new_row_count` rows are new since the previous call that returned. `folds` is a number of
        contiguous blocks, or lists each fold's validation rows or (training rows, validation rows).

        `parameters` replaces the cloud model as the start of this call's pass. `local_parameters` has the
        initial values of tensors that are trained but never uploaded. A call with the `key` of one of the
        last 64 complete calls neither trains nor uploads.
        """
        dataset = Dataset(train, compute_loss, row_count, new_row_count, folds)
        call = FitCall(self.directory, dataset, parameters, local_parameters, key, self.base_version)
        with lock_fit_call(call, self.transport.timeout_s):
            while True:
                model, _ = self.get_model_and_files(lambda model: None, is_returned=False)
                with ignore_replacement():
                    if (upload := call.prepare_upload(model)) is not None:
                        model = self.sync_and_apply(
                            upload, lambda model: model, None, key, model.version, is_returned=False
                        )
                    return self.complete_fit(call, call.select_model(model))

    def load_fit_parameters(self) -> Parameters | None:
        """Return the parameters of the last complete `fit`, or None before the first. Needs no cluster."""
        return read_private_parameters(self.directory) or None

    def sync(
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
        return self.sync_and_apply(parameters, lambda model: model, key=key, base_version=base_version)

    def sync_and_apply(
        self,
        parameters: Mapping[str, ArrayLike],
        apply_model: Callable[[Model], T],
        stage_files: StageCallback | None = None,
        key: UploadKey | None = None,
        base_version: int | None = None,
        is_returned: bool = True,
    ) -> T:
        """`sync` for adapters. Until `apply_model` has returned, equal parameters are a retry."""

        def get_result(receipt: Receipt, model: Model | None) -> T:
            assert model is not None
            return apply_model(model)

        return self._run_upload(parameters, True, get_result, stage_files, key, base_version, is_returned)

    def upload(
        self,
        parameters: Mapping[str, ArrayLike],
        *,
        key: UploadKey | None = None,
        base_version: int | None = None,
    ) -> Receipt:
        """Upload `parameters` and return the durable acknowledgement. The options are those of `sync`."""
        return self._run_upload(
            parameters, False, lambda receipt, _: receipt, key=key, base_version=base_version
        )

    def select_shape(self, parameters: Mapping[str, ArrayLike] | None = None) -> None:
        """Return all later models in the shape of `parameters`, or by default in the federation's newest.

        What a version lacks of that shape has its initial values. An upload selects its own shape too.
        Raises `InvalidUploadError` if the federation has no such shape.
        """
        run_blocking(self._client.select_shape(parameters))

    def get_lineage(self, version: int) -> list[LineageEntry]:
        """Return the inputs of one version of this client's model."""
        return run_blocking(self._client.get_lineage(version))

    def get_status(self) -> ClientStatus:
        """Return this client's highest sequence and version in the cluster."""
        return run_blocking(self._client.get_status())

    def close(self) -> None:
        run_blocking(self._client.close())

    def __deepcopy__(self, memo: dict[int, object]) -> Self:
        """A client stands for one identity, so the copy of a module or trainer that holds it shares it."""
        return self

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _run_upload(
        self,
        parameters: Mapping[str, ArrayLike],
        returns_model: bool,
        get_result: Callable[[Receipt, Model | None], T],
        stage_files: StageCallback | None = None,
        key: UploadKey | None = None,
        base_version: int | None = None,
        is_returned: bool = True,
    ) -> T:
        """Record the delivery on the caller's thread, where a signal handler may raise at any point."""
        receipt = None
        try:
            with track_delivery() as delivery:
                upload = self._client.submit_upload(
                    parameters, delivery, returns_model, stage_files, key, base_version, is_returned
                )
                receipt, model = run_blocking(upload)
                result = get_result(receipt, model)
                self.directory.set_delivered(receipt)
            return result
        except BaseException:
            if receipt is not None:
                self.directory.set_delivered(receipt, False)
            raise


def _close_abandoned_client(client: AsyncClient, loop: asyncio.AbstractEventLoop) -> None:
    """Release the connection pool without waiting: the garbage collector may run on the loop's thread."""
    loop.call_soon_threadsafe(lambda: loop.create_task(client.close()))
