"""What the clients and the adapters need for `fit`, besides `FitCall`."""

import logging
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager

from fedkin.client.fit_call import FitCall
from fedkin.client.model import Model
from fedkin.client.sync.state import StateDirectory
from fedkin.client.validation.selection import Selector
from fedkin.client.validation.state_file import read_state
from fedkin.protocol.errors import ModelReplacedError
from fedkin.protocol.file_lock import POLL_INTERVAL_S, FileLock
from fedkin.protocol.schema import Parameters
from fedkin.protocol.shapes import fill_parameters

_logger = logging.getLogger("fedkin.client")


@contextmanager
def ignore_replacement() -> Iterator[None]:
    """Enclose an upload whose caller then reads the model that a rollback has assigned."""
    try:
        yield
    except ModelReplacedError as error:
        _logger.warning("the training is discarded, and the model is loaded again: %s", error)


def lock_fit_call(call: FitCall, timeout_s: float) -> closing[FileLock]:
    """Wait until no other call of `fit` uses the state directory."""
    while not (lock := call.try_lock(timeout_s)):
        time.sleep(POLL_INTERVAL_S)
    return closing(lock)


def read_private_parameters(directory: StateDirectory, model: Model | None = None) -> Parameters:
    """Return the parameters that the last call of `fit` has chosen, or none after a later rollback.

    With `model`, they have its shape, and its values in what an extension has added.
    """
    with directory.translate_os_errors():
        header, models = read_state(directory.path / "fit.bin")
    if "cloud" not in models or header.rollback_version < directory.state.rollback_version:
        return {}
    parameters = Selector(header.statistics, models).compute_parameters()
    if model is None:
        return parameters
    local = {name: parameters[name] for name in header.local_names}
    return local | fill_parameters(parameters, model.parameters)
