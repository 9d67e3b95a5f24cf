"""A `KeyboardInterrupt` anywhere in a blocking call leaves the background loop running."""

import subprocess
import sys

SCRIPT = """
import asyncio, faulthandler, itertools, sys
from contextlib import suppress
from fedkin.client.http.event_loop import run_blocking

def raise_interrupt(frame, event, argument):
    if event in ("call", "return") and next(event_indexes) == interrupted_index:
        raise KeyboardInterrupt
    return raise_interrupt

faulthandler.dump_traceback_later(60, exit=True)
assert run_blocking(asyncio.sleep(0, "result")) == "result"
for interrupted_index in itertools.count():
    event_indexes, coroutine = itertools.count(), asyncio.sleep(0.01)
    with suppress(KeyboardInterrupt, RuntimeError):
        sys.settrace(raise_interrupt)
        run_blocking(coroutine)
        sys.settrace(None)
    assert run_blocking(asyncio.sleep(0.02, "result")) == "result"
    if next(event_indexes) <= interrupted_index:
        break
assert interrupted_index > 2
"""


def test_call_after_an_interrupt_at_any_function_boundary_returns():
    """The interpreter runs a signal's handler at the start and after the end of each function."""
    result = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
