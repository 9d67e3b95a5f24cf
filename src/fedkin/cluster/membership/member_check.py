"""Compares the local etcd member's log with the other members', after each start of etcd.

Raft replicates requests, and each member numbers the resulting revisions by itself. A member that has
skipped or repeated a request at its start has every later entry at another position. etcd ignores that.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError
from fedkin.ledger.etcd.log import is_same_log
from fedkin.ledger.placement.durability import get_fault_tolerance
from fedkin.protocol.concurrency import start_calls

_RETRY_INTERVAL_S = 0.1


async def verify_member(connections: Sequence[EtcdConnection], local_index: int) -> bool:
    """Return True once a quorum with the local member agrees, and False once a quorum agrees without it."""
    local, minority = connections[local_index], get_fault_tolerance(len(connections))

    async def compare_with_local(remote: EtcdConnection) -> tuple[EtcdConnection, bool]:
        return remote, await is_same_log(local, remote)

    while True:
        remotes: dict[bool, list[EtcdConnection]] = {True: [], False: []}
        async with start_calls(
            compare_with_local(each) for each in connections if each is not local
        ) as tasks:
            for task in tasks:
                with suppress(EtcdError):
                    remote, is_same = await task
                    remotes[is_same].append(remote)
                    if len(remotes[True]) >= minority:
                        return True
                    if len(remotes[False]) > minority and await _count_agreeing(remotes[False]) > minority:
                        return False
        await asyncio.sleep(_RETRY_INTERVAL_S)


async def _count_agreeing(members: Sequence[EtcdConnection]) -> int:
    """Return how many of `members` have the log of the last one, including itself."""
    return 1 + sum([await is_same_log(members[-1], other) for other in members[:-1]])
