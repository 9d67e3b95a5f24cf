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

from msgspec.structs import replace

import fedkin.client
from faults.checker import STALL_TIMEOUT_S
from faults.history import LibraryCall
from fedkin import Client, FedkinError
from fedkin.client.credentials import Credentials
from fedkin.client.model import Model
from fedkin.protocol.schema import Parameters


def run_sync(
    credentials: Credentials,
    state_directory: Path,
    parameters: Parameters,
    kill_after_line_count: int,
    results: "Connection[tuple[list[LibraryCall], int], None]",
) -> None:
    """Send the calls and the number of executed lines to `results`, unless the process is killed.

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
    calls: list[LibraryCall] = []
    while not calls or should_repeat(calls):
        start_s = time.time()
        try:
            with Client(credentials, state_directory) as client:
                result: Model | FedkinError = client.sync(parameters)
        except FedkinError as error:
            result = error
        calls.append(create_call(credentials.client_id, start_s, result))
    results.send((calls, next(line_counter)))


def create_call(client_id: str, start_s: float, result: Model | FedkinError) -> LibraryCall:
    call = LibraryCall(client_id=client_id, start_s=start_s, end_s=time.time())
    if isinstance(result, FedkinError):
        return replace(call, error=f"{result.code}: {result}", is_retryable=result.is_retryable)
    return replace(call, version=result.version)


def should_repeat(calls: list[LibraryCall]) -> bool:
    """Whether an application repeats a sync after these calls."""
    last = calls[-1]
    return bool(last.error) and last.is_retryable and last.end_s - calls[0].start_s < 2 * STALL_TIMEOUT_S
