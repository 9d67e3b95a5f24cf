"""One sync with the client library, in a process that can kill itself at any line of the library."""

import itertools
import os
import signal
import sys
import threading
import time
from multiprocessing.connection import Connection
from pathlib import Path
from types import FrameType
from typing import Any

import fedkin.client
from faults.checker import STALL_TIMEOUT_S
from faults.history import Completion
from fedkin import Client, FedkinError
from fedkin.client.credentials import Credentials
from fedkin.protocol.schema import Parameters


def run_sync(
    credentials: Credentials,
    state_directory: Path,
    parameters: Parameters,
    kill_after_line_count: int,
    results: "Connection[tuple[Completion, int], None]",
) -> None:
    """Send the completion and the number of executed lines to `results`, unless the process is killed.

    A `kill_after_line_count` of 0 never kills it.
    """
    library_directory = str(Path(fedkin.client.__file__).parent)
    line_counter = itertools.count(1)

    def trace_line(frame: FrameType, event: str, argument: object) -> Any:
        if not frame.f_code.co_filename.startswith(library_directory):
            return None
        if event == "line" and next(line_counter) == kill_after_line_count:
            os.kill(os.getpid(), signal.SIGKILL)
        return trace_line

    threading.settrace(trace_line)
    sys.settrace(trace_line)
    start_s, version, error = time.time(), None, None
    try:
        with Client(credentials, state_directory, timeout_s=2 * STALL_TIMEOUT_S) as client:
            version = client.sync(parameters).version
    except FedkinError as exception:
        error = f"{exception.code}: {exception}"
    completion = Completion(
        client_id=credentials.client_id,
        source="library",
        start_s=start_s,
        end_s=time.time(),
        version=version,
        error=error,
    )
    results.send((completion, next(line_counter)))
