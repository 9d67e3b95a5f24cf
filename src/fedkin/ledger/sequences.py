"""The set of sequences that a client has used, as sorted boundaries (start, stop, start, stop, ...).

Deduplication reads this set and not the receipts, so it stays exact after receipts expire.
"""

from bisect import bisect_right

MAX_RANGE_COUNT = 64


def contains_sequence(boundaries: tuple[int, ...], sequence: int) -> bool:
    return bisect_right(boundaries, sequence) % 2 == 1


def list_gaps(boundaries: tuple[int, ...]) -> list[tuple[int, int]]:
    """Return the first and the last sequence of each unused range below the highest sequence."""
    ranges = zip((1, *boundaries[1::2]), boundaries[::2], strict=False)
    return [(first, stop - 1) for first, stop in ranges if first < stop]


def find_gap_start(boundaries: tuple[int, ...], sequence: int) -> int:
    """Return the first of the unused sequences directly below the unused `sequence`, or 0 if it has none."""
    index = bisect_right(boundaries, sequence)
    start = boundaries[index - 1] if index else 1
    return start if start < sequence else 0


def add_sequence(boundaries: tuple[int, ...], sequence: int) -> tuple[int, ...]:
    """Add a sequence that is not in the set. Past `MAX_RANGE_COUNT`, the lowest gap counts as used."""
    if boundaries and sequence == boundaries[-1]:
        return *boundaries[:-1], sequence + 1
    is_highest = not boundaries or sequence > boundaries[-1]
    result = (
        [*boundaries, sequence, sequence + 1]
        if is_highest
        else sorted(set(boundaries) ^ {sequence, sequence + 1})
    )
    if len(result) > 2 * MAX_RANGE_COUNT:
        del result[1:3]
    return tuple(result)


def find_closed_gap(boundaries: tuple[int, ...], sequence: int) -> tuple[int, int] | None:
    """Return the first and the last sequence of the gap that `add_sequence` would count as used, if any."""
    if len(boundaries) < 2 * MAX_RANGE_COUNT:
        return None
    result = sorted(set(boundaries) ^ {sequence, sequence + 1})
    return (result[1], result[2] - 1) if len(result) > 2 * MAX_RANGE_COUNT else None
