"""Detects an etcd member that cannot start, because its committed entries conflict with the leader's log.

Release 0.3.0 left such a member if a majority started from older copies. Raft never replaces those entries.
"""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NamedTuple

from fedkin.cluster.etcd.wal import RaftState, read_raft_state

_CHECK_INTERVAL_S = 2.0
_STALLED_CHECK_COUNT = 8


class _Progress(NamedTuple):
    raft_state: RaftState
    snapshot_sizes: dict[str, int]
    """By file name. A member appends no entry while it receives a snapshot."""


async def wait_for_log_conflict(
    member_directory: Path, has_remote_quorum: Callable[[], Awaitable[bool]]
) -> None:
    """Return if the member knows a later term than its log has, but stores nothing beside a quorum."""
    previous, stalled_count = None, 0
    while stalled_count < _STALLED_CHECK_COUNT:
        await asyncio.sleep(_CHECK_INTERVAL_S)
        progress = await asyncio.to_thread(_read_progress, member_directory)
        is_stalled = progress is not None and progress == previous and await has_remote_quorum()
        previous, stalled_count = progress, stalled_count + 1 if is_stalled else 0


def _read_progress(member_directory: Path) -> _Progress | None:
    """Return None if the member has an entry of its current term, or a file is unreadable."""
    state = read_raft_state(member_directory)
    if not state or state.term <= state.log_end.last_entry[0]:
        return None
    try:
        return _Progress(state, {path.name: path.stat().st_size for path in member_directory.glob("snap/*")})
    except OSError:
        return None
