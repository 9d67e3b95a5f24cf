"""Repeats the store agent's cycle, each time in a new process.

The allocators of polars, NumPy and XLA do not reuse each other's freed memory, so a process that repeats the
cycle holds the sum of their peaks. See journal/agent-memory.md.
"""

import functools
import logging
import os
import random
import signal
import subprocess
import sys
import threading
import time
from typing import Any, NoReturn

import click

from fedkin.cli.options.tables import Command

INTERVAL_JITTER = 0.2
_ALLOCATOR_SETTINGS = {
    "MALLOC_MMAP_THRESHOLD_": str(2**22),
    "MALLOC_TRIM_THRESHOLD_": str(2**24),
    "MALLOC_ARENA_MAX": "1",
}
"""glibc returns large arrays to the system at once, and XLA's threads reuse what NumPy has freed."""
_logger = logging.getLogger("fedkin.store")


def repeat_without_once(run_cycle: Command) -> Command:
    """Consume the options `once` and `interval_minutes`, before the command imports polars or JAX."""

    @click.option("--exit-with-parent", is_flag=True, hidden=True)
    @functools.wraps(run_cycle)
    def run_command(once: bool, interval_minutes: float, exit_with_parent: bool, **arguments: Any) -> None:
        # JAX's garbage collection callback can swallow a KeyboardInterrupt. The agent may be killed instead.
        previous_handler = signal.signal(signal.SIGINT, signal.SIG_DFL)
        click.get_current_context().call_on_close(lambda: signal.signal(signal.SIGINT, previous_handler))
        logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
        if exit_with_parent:
            threading.Thread(target=_exit_at_end_of_input, daemon=True).start()
        if once:
            run_cycle(**arguments)
        else:
            _repeat_cycle(60 * interval_minutes)

    return run_command


def _repeat_cycle(interval_s: float) -> NoReturn:
    """Run this process's command line with `--once` forever. A failed cycle reports its own error."""
    command = [sys.executable, "-P", "-m", "fedkin", *sys.argv[1:], "--once", "--exit-with-parent"]
    is_first_cycle = True
    while True:
        next_start = time.monotonic() + interval_s * random.uniform(1 - INTERVAL_JITTER, 1 + INTERVAL_JITTER)
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, env=_ALLOCATOR_SETTINGS | dict(os.environ)
        ) as cycle:
            status = cycle.wait()
        # Later, a usage error means that an input file is being replaced.
        if is_first_cycle and status == click.UsageError.exit_code:
            sys.exit(status)
        is_first_cycle = False
        if status:
            _logger.error("the cycle ended with exit status %d; the next one starts on schedule", status)
        time.sleep(max(0.0, next_start - time.monotonic()))


def _exit_at_end_of_input() -> None:
    os.read(0, 1)  # The parent never writes, so this returns when it exits.
    os._exit(1)
