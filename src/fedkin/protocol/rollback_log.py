"""The rollbacks of a federation, which a restore from an earlier backup repeats. See journal/rollback.md."""

import zlib
from collections.abc import Iterable, Sequence
from typing import Annotated, TypeAlias

import msgspec
from msgspec import Meta, Struct

from fedkin.protocol.errors import ConflictError

MAX_LOGGED_ROLLBACK_COUNT = 32

_Counter: TypeAlias = Annotated[int, Meta(ge=0, le=2**62)]


class RollbackScope(Struct, frozen=True, array_like=True):
    """It follows the zlib stream of `LoggedRollback.compressed_mask`, where release 0.5.0 ignores it.

    That release would take a further field of `LoggedRollback` for damage of its archive or backup.
    """

    covers_all: bool
    id_hashes: bytes
    """Of the listed clients, or empty."""
    client_count: int
    order_digest: str
    """Of the ids of all clients, which shows whether the mask's indexes mean the same ones."""
    restored_round_id: int | None
    counter_floor: int
    """These two identify the last restore, at which the history may have branched."""
    compressed_versions: bytes = b""
    """The new versions of the mask's clients as int64, by byte plane. They are added after the fence."""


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

    After it follows a `RollbackScope` in MessagePack, unless release 0.5.0 wrote it.
    """
    history_id: Annotated[str, Meta(max_length=256)] = ""
    kept_round_id: _Counter = 0
    """The last round of `history_id` that it keeps."""


RollbackLog: TypeAlias = Annotated[list[LoggedRollback], Meta(max_length=MAX_LOGGED_ROLLBACK_COUNT)]


def decode_scope(rollback: LoggedRollback) -> tuple[bytes, RollbackScope | None]:
    """Return the mask, and the scope unless release 0.5.0 has logged the rollback."""
    stream = zlib.decompressobj()
    try:
        mask = stream.decompress(rollback.compressed_mask, 2**20)
        suffix = stream.unused_data
        return mask, msgspec.msgpack.decode(suffix, type=RollbackScope) if suffix else None
    except (zlib.error, msgspec.DecodeError) as error:
        raise ConflictError(
            f"compressed_mask of the rollback {rollback.request_id!r} is damaged: pass --skip-rollbacks"
        ) from error


def has_discarded_training(log: Iterable[LoggedRollback], history_id: str) -> bool:
    """Whether all clients were rolled back to the state that `history_id` was restored with, or further."""
    return any(
        (scope := decode_scope(each)[1])
        and scope.covers_all
        and each.kept_round_id <= (scope.restored_round_id or 0)
        for each in log
        if each.history_id == history_id
    )


def sort_rollbacks(*logs: Iterable[LoggedRollback]) -> list[LoggedRollback]:
    """Return all by time. Of two with one `request_id`, that of the first log stays."""
    by_id = {each.request_id: each for log in reversed(logs) for each in log}
    return sorted(by_id.values(), key=lambda each: (each.time_ms, each.request_id))


def merge_rollbacks(*logs: Iterable[LoggedRollback]) -> list[LoggedRollback]:
    """Return the latest ones."""
    return sort_rollbacks(*logs)[-MAX_LOGGED_ROLLBACK_COUNT:]


def list_missing_rollbacks(
    present: list[LoggedRollback], *logs: Iterable[LoggedRollback]
) -> list[LoggedRollback]:
    """Return those of `logs` that a federation with the log `present` lacks, and has not dropped."""
    rollbacks = sort_rollbacks(present, *logs)
    start = rollbacks.index(present[0]) if len(present) == MAX_LOGGED_ROLLBACK_COUNT else 0
    return [each for each in rollbacks[start:] if each not in present]


def has_dropped_rollbacks(logs: Sequence[Sequence[LoggedRollback]], after_time_ms: int) -> bool:
    """Whether a full one of `logs` may have dropped a later rollback that no other has."""
    connected_ids = {each.request_id for log in logs for each in log[1 - MAX_LOGGED_ROLLBACK_COUNT :]}
    return any(
        log[0].request_id not in connected_ids and log[0].time_ms > after_time_ms for log in logs if log
    )
