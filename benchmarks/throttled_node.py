"""Runs a node in which a thread holds the GIL without using a core, as one does whose host has preempted it.

The file `gil_hold_ms` beside the node's configuration has the time that each handover of the GIL then costs.
"""

import ctypes
import sys
import threading
import time
from pathlib import Path

from fedkin.cli import main

FREE_INTERVAL_S = 0.001


def hold_gil(path: Path) -> None:
    while not path.exists():
        time.sleep(0.2)
    hold_us, sleep_with_gil = int(1000 * float(path.read_text())), ctypes.PyDLL(None).usleep
    while True:
        sleep_with_gil(hold_us)
        time.sleep(FREE_INTERVAL_S)


if __name__ == "__main__":
    threading.Thread(
        target=hold_gil, args=(Path(sys.argv[-1]).with_name("gil_hold_ms"),), daemon=True
    ).start()
    main()
