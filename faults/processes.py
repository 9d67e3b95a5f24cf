"""Starts and joins processes from several threads.

`Process.start` polls every child. If two threads poll one child of a fork server, the second reads the end of
its pipe and replaces the exit code with 255.
"""

import threading
from multiprocessing.connection import wait
from multiprocessing.process import BaseProcess

_POLL_LOCK = threading.Lock()


def start_process(process: BaseProcess) -> None:
    with _POLL_LOCK:
        process.start()


def join_process(process: BaseProcess) -> None:
    wait([process.sentinel])
    with _POLL_LOCK:
        process.join()
