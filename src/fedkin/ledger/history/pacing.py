"""Spreads the maintenance over time, since it holds the GIL for which the event loop waits."""

import threading
import time

_SLICE_S = 0.001
_PAUSE_RATIO = 2
_MAX_PAUSE_S = 1.0


class Pacer:
    """For one thread. It pauses for twice the CPU time that the thread has used since the last pause."""

    def __init__(self, stop_event: threading.Event) -> None:
        self._stop_event = stop_event
        self._resumed_at_s = time.thread_time()

    def pause_if_due(self) -> None:
        """Raises `InterruptedError` once `stop_event` is set, so that no long step delays the node's exit."""
        if (cpu_time_s := time.thread_time() - self._resumed_at_s) >= _SLICE_S:
            if self._stop_event.wait(min(_PAUSE_RATIO * cpu_time_s, _MAX_PAUSE_S)):
                raise InterruptedError("the node is stopping")
            self._resumed_at_s = time.thread_time()
