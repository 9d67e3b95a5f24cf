"""The worker processes of `fedkin evaluate`."""

import multiprocessing
import os
import time
from concurrent.futures import wait

import pytest

from fedkin.simulation.evaluation.workers import start_workers


def test_interrupt_ends_running_and_queued_jobs():
    with pytest.raises(KeyboardInterrupt), start_workers(1) as executor:
        worker_pid = executor.submit(os.getpid).result()
        futures = [executor.submit(time.sleep, 20) for _ in range(2)]
        wait(futures, timeout=0.5)
        raise KeyboardInterrupt
    assert all(future.cancelled() or future.exception() for future in futures)
    assert worker_pid not in [child.pid for child in multiprocessing.active_children()]
