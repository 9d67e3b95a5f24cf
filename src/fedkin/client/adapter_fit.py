"""What the clients and the adapters need for `fit`, besides `FitCall`."""

import time
from contextlib import closing

from fedkin.client.fit_call import FitCall
from fedkin.client.sync.state import StateDirectory
from fedkin.client.validation.selection import Selector
from fedkin.client.validation.state_file import read_state
from fedkin.protocol.file_lock import POLL_INTERVAL_S, FileLock
from fedkin.protocol.schema import Parameters


def lock_fit_call(call: FitCall) -> closing[FileLock]:
    """Wait until no other call of `fit` uses the state directory."""
    while not (lock := call.try_lock()):
        time.sleep(POLL_INTERVAL_S)
    return closing(lock)


def read_private_parameters(directory: StateDirectory) -> Parameters:
    """Return the parameters that the last call of `fit` has chosen, or none before the first."""
    with directory.translate_os_errors():
        header, models = read_state(directory.path / "fit.bin")
    return Selector(header.statistics, models).compute_parameters() if "cloud" in models else {}
