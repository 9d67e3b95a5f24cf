"""A process that runs one sync with the client library and can kill itself at any line of the library.

Arguments: credentials file, state directory, parameter count, nonce, and the number of executed lines after
which the process gets SIGKILL (0 for never). A process that survives prints its `Completion` and then the
number of lines that it executed.
"""

import itertools
import os
import signal
import sys
import threading
import time
from pathlib import Path
from types import FrameType
from typing import Any

import msgspec

import fedkin.client
from fedkin import Client, FedkinError
from fedkin.client.credentials import load_credentials
from fedkin.testing.faults.checker import STALL_TIMEOUT_S
from fedkin.testing.faults.history import Completion
from fedkin.testing.faults.workload import Workload


def run_sync(
    credentials_path: Path, state_directory: Path, workload: Workload, nonce: int, kill_after_line_count: int
) -> tuple[Completion, int]:
    credentials = load_credentials(credentials_path)
    parameters = workload.create_parameters(credentials.client_id, nonce)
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
    return completion, next(line_counter)


if __name__ == "__main__":
    parameter_count, nonce, kill_after_line_count = map(int, sys.argv[3:])
    result = run_sync(
        Path(sys.argv[1]), Path(sys.argv[2]), Workload(parameter_count), nonce, kill_after_line_count
    )
    sys.stdout.buffer.write(msgspec.json.encode(result))
