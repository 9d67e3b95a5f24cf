"""Signals to the processes of a local node."""

import os
import signal
import sys

import psutil

from fedkin.cluster.local.node_process import NodeProcess, wait_until


def test_pause_returns_only_after_a_process_on_a_busy_core_has_stopped(tmp_path):
    core = min(os.sched_getaffinity(0))
    script = f"import os; os.sched_setaffinity(0, [{core}]); print(flush=True)\nwhile True: pass"
    log_path = tmp_path / "log"
    process, competitor = (NodeProcess([sys.executable, "-c", script], log_path) for _ in range(2))
    try:
        wait_until(lambda: log_path.read_text() == "\n\n", "both processes run")
        for _ in range(10):
            process.pause()
            assert psutil.Process(process.pid).status() == psutil.STATUS_STOPPED
            process.send_signal(signal.SIGCONT)
    finally:
        process.kill()
        competitor.kill()
