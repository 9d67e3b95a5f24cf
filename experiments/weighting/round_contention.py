"""The time of a round's selections beside threads that compete for the GIL. See journal/ledger-gil.md.

python -m experiments.weighting.round_contention
"""

import threading
import time

import numpy as np

from fedkin.attention import SelectionBatch, select_round_neighbors
from tests.attention.test_batches import create_driver

FEDERATION_COUNT = 15
ROUND_COUNT = 30


def hold_gil(is_finished):
    """Like an event loop, it releases the GIL after about a millisecond of work."""
    while not is_finished.is_set():
        end = time.thread_time() + 0.001
        while time.thread_time() < end:
            pass
        time.sleep(0)


def measure_rounds(select):
    """Return the median duration and the CPU time of a round, in milliseconds."""
    durations_s, cpu_s = [], time.thread_time()
    for _ in range(ROUND_COUNT):
        started_at = time.monotonic()
        select()
        durations_s.append(time.monotonic() - started_at)
    cpu_s = (time.thread_time() - cpu_s) / ROUND_COUNT
    return f"{1e3 * np.median(durations_s):.1f} ms ({1e3 * cpu_s:.1f} of CPU)"


if __name__ == "__main__":
    drivers = [create_driver(300) for _ in range(FEDERATION_COUNT)]
    batches = [
        SelectionBatch(driver.attention, [3], [sketches[3]], [True], None) for driver, sketches in drivers
    ]
    for thread_count in (0, 1, 3):
        is_finished = threading.Event()
        for _ in range(thread_count):
            threading.Thread(target=hold_gil, args=[is_finished]).start()
        separate = measure_rounds(lambda: [select_round_neighbors([each]) for each in batches])
        joined = measure_rounds(lambda: select_round_neighbors(batches))
        is_finished.set()
        print(f"{thread_count} busy threads: a call for each federation {separate}, one call {joined}")
