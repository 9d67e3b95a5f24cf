"""Dates uploads and versions, and keeps which times a later step of the wall clock has shown wrong."""

import time
from collections import deque

_MIN_STEP_S = 1.0

_periods: deque[tuple[float, float, float]] = deque(maxlen=1024)
"""The wall clock's offset from the monotonic one, and the first and last time that was assigned with it."""


def assign_time_s() -> float:
    first_time_s = time_s = time.time()
    offset_s = time_s - time.monotonic()
    if _periods and abs(offset_s - _periods[-1][0]) < _MIN_STEP_S:
        offset_s, first_time_s, _ = _periods.pop()
    _periods.append((offset_s, first_time_s, time_s))
    return time_s


def assign_time_ms() -> int:
    return int(1000 * assign_time_s())


def find_error_s(time_s: float) -> float:
    """Return the largest error, by the present clock, of a period of assigned times around `time_s`."""
    present_offset_s, errors_s = time.time() - time.monotonic(), [0.0]
    for offset_s, first_time_s, last_time_s in list(_periods):
        step_s = present_offset_s - offset_s
        if first_time_s + min(step_s, 0) <= time_s <= last_time_s + max(step_s, 0):
            errors_s.append(abs(step_s))
    return max(errors_s)
