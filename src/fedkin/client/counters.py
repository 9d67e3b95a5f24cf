"""Recognizes step and sample counters, which reveal how much data a client has and so never leave it."""

import re

_COUNTER_NAME = re.compile(
    r"(^|[._/]|(?-i:[a-z](?=[A-Z])))"
    r"(counts?|counters?|steps?|seen|tracked|(n|num)_?(samples|examples|batches|updates))(\.value)?$",
    re.IGNORECASE,
)


def is_counter(name: str, is_integer: bool, element_count: int) -> bool:
    """Whether an untrained number tensor is a single integer, or an integer or scalar named as a count."""
    is_scalar = element_count == 1
    return (is_integer or is_scalar) if _COUNTER_NAME.search(name) else (is_integer and is_scalar)
