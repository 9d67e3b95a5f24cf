"""The rollbacks of a federation, which a restore from an earlier backup repeats. See journal/rollback.md."""

from collections.abc import Iterable
from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

MAX_LOGGED_ROLLBACK_COUNT = 32

_Counter: TypeAlias = Annotated[int, Meta(ge=0, le=2**62)]


class LoggedRollback(Struct, frozen=True, forbid_unknown_fields=True):
    request_id: Annotated[str, Meta(max_length=64)]
    time_ms: _Counter
    """Unix time of its start. It rises along a log."""
    start_round_id: _Counter
    """The round from which the federation with this log has it."""
    point_time_ms: _Counter
    """Unix time of its target, or of the last upload or rollback that the target round keeps."""
    point_round_id: _Counter | None
    """None if the target was a time."""
    allows_expired: bool
    compressed_mask: bytes
    """A zlib stream of one bit for each client index, the highest bit of a byte first.

    After it follows the `RollbackScope` of `fedkin.server.replacement.scopes`, unless release 0.5.0 wrote it.
    """
    history_id: Annotated[str, Meta(max_length=256)] = ""
    kept_round_id: _Counter = 0
    """The last round of `history_id` that it keeps."""


RollbackLog: TypeAlias = Annotated[list[LoggedRollback], Meta(max_length=MAX_LOGGED_ROLLBACK_COUNT)]


def merge_rollbacks(*logs: Iterable[LoggedRollback]) -> list[LoggedRollback]:
    """Return the latest rollbacks by time. Of two with one `request_id`, that of the first log stays."""
    by_id = {each.request_id: each for log in reversed(logs) for each in log}
    return sorted(by_id.values(), key=lambda each: (each.time_ms, each.request_id))[
        -MAX_LOGGED_ROLLBACK_COUNT:
    ]


def list_missing_rollbacks(
    present: list[LoggedRollback], *logs: Iterable[LoggedRollback]
) -> list[LoggedRollback]:
    """Return those of `logs` that a federation with the log `present` lacks."""
    return [each for each in merge_rollbacks(present, *logs) if each not in present]
