"""Starts a node for a fault test. It takes the arguments of `fedkin`, which end in the configuration file.

The node's wall clock is offset by the seconds in `get_clock_offset_path(config)`, which may change while it
runs. As root, the node runs under the group id by which `network.py` recognizes its packets. A file of
`next_release.py` makes it a later release, or the previous one, which runs unchanged.
"""

import ctypes
import os
import runpy
import signal
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from faults.network import FIRST_GROUP_ID
from faults.next_release import install_release, read_release_offset
from faults.previous_release import PREVIOUS_RELEASE_OFFSET, execute_previous_release
from fedkin.cluster.config import NodeConfig, load_config

_POLL_INTERVAL_S = 0.2
_PR_SET_PDEATHSIG = 1
_SEALED_ROW_COUNT = 32


def get_clock_offset_path(config: NodeConfig) -> Path:
    return config.data_path.with_suffix(".clock-offset")


def get_sealing_path(config: NodeConfig) -> Path:
    """While this file exists, the node seals its history as if it had far more."""
    return config.data_path.with_suffix(".seal-history")


def _seal_history_on_request(path: Path) -> None:
    from fedkin.ledger.history import maintenance  # `install_release` must precede it.

    def poll_request() -> None:
        default_count = maintenance.MAX_JOURNAL_ROWS
        while True:
            maintenance.MAX_JOURNAL_ROWS = _SEALED_ROW_COUNT if path.exists() else default_count
            time.sleep(_POLL_INTERVAL_S)

    threading.Thread(target=poll_request, daemon=True).start()


def _offset_wall_clock(path: Path) -> None:
    get_time_ns = time.time_ns
    offset_ns = 0

    def read_offset() -> None:
        nonlocal offset_ns
        offset_ns = 10**9 * int(path.read_text() or 0)

    def poll_offset() -> None:
        while True:
            time.sleep(_POLL_INTERVAL_S)
            read_offset()

    path.touch()
    read_offset()
    threading.Thread(target=poll_offset, daemon=True).start()
    time.time_ns = lambda: get_time_ns() + offset_ns
    time.time = lambda: time.time_ns() / 1e9


def launch_node(patch_modules: Callable[[], None] = lambda: None) -> None:
    config = load_config(Path(sys.argv[-1]))
    if os.geteuid() == 0:
        os.setgid(FIRST_GROUP_ID + config.node_index)
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)  # setgid has cleared it.
    if (release_offset := read_release_offset(config)) == PREVIOUS_RELEASE_OFFSET:
        execute_previous_release(sys.argv[1:])
    _offset_wall_clock(get_clock_offset_path(config))
    if release_offset:
        install_release(release_offset)
    _seal_history_on_request(get_sealing_path(config))
    patch_modules()
    runpy.run_module("fedkin", run_name="__main__")


if __name__ == "__main__":
    launch_node()
