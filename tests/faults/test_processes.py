import multiprocessing
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing import forkserver

from faults.processes import join_process, start_process


def test_start_during_a_join_changes_no_exit_code(monkeypatch):
    first, second = (multiprocessing.get_context("forkserver").Process(target=int) for _ in range(2))
    read_signed, is_reading = forkserver.read_signed, threading.Event()

    def read_late(descriptor):
        if not is_reading.is_set():
            is_reading.set()
            time.sleep(0.5)  # An unsynchronized start reads the exit code meanwhile.
        return read_signed(descriptor)

    start_process(first)
    monkeypatch.setattr(forkserver, "read_signed", read_late)
    with ThreadPoolExecutor(1) as executor:
        joined = executor.submit(join_process, first)
        assert is_reading.wait(60)
        start_process(second)
        joined.result()
    join_process(second)
    assert (first.exitcode, second.exitcode) == (0, 0)
