"""Removes trimmed log entries from the local etcd member's files.

etcd leaves them in free pages of its database, and in its write-ahead log until two later files exist. An
idle cluster needs days to write those, so the node fills them with requests that change nothing.
"""

import asyncio
from contextlib import closing, suppress
from pathlib import Path

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.maintenance import DEFRAGMENT_TIMEOUT_S
from fedkin.cluster.etcd.process import connect_to_members, get_member_directory
from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError
from fedkin.ledger.etcd.log import is_trimmed
from fedkin.protocol.files import list_paths, sync_directory

_KEPT_WAL_COUNT = 2
# Raft keeps its last 7,000 entries in memory, so larger requests would need more than 224 MiB.
_FILLER_KEY = b"filler/" + bytes(32 * 2**10)
_FILLERS_PER_STEP = 32
_STEP_INTERVAL_S = 0.25
"""For a node alone, so that the log gets 4 MiB a second. Up to four nodes share this rate."""
_POLL_INTERVAL_S = 1.0
_LEFTOVER_PATTERNS = (("wal", "*.broken"), ("snap", "tmp*"), ("snap", "*.snap.db"), ("snap", "db.tmp*"))
"""The copy of a repaired log file, and whole databases from an interrupted snapshot or defragmentation."""
# etcd deletes compacted revisions in the background, and the members must not pause together.
_DEFRAGMENT_DELAY_S = 2.0


async def purge_etcd_files(config: NodeConfig, position: int) -> None:
    """Return once no file of the local member holds an entry up to `position`."""
    with closing(connect_to_members(config)[config.node_index]) as connection:
        while True:
            with suppress(EtcdError):
                if await is_trimmed(connection, position, connection.timeouts.silence_s):
                    leftover_paths = _list_leftover_files(get_member_directory(config))
                    await _replace_wal_files(config, connection)
                    await asyncio.sleep(_DEFRAGMENT_DELAY_S * (1 + config.node_index))
                    await connection.call("Maintenance/Defragment", DEFRAGMENT_TIMEOUT_S)
                    await asyncio.to_thread(_remove_files, leftover_paths)
                    return
            await asyncio.sleep(_POLL_INTERVAL_S)


async def _replace_wal_files(config: NodeConfig, connection: EtcdConnection) -> None:
    """etcd deletes a file that is older than its last snapshot, which it takes after a number of entries."""
    directory = get_member_directory(config) / "wal"
    old_paths = _list_wal_files(directory)
    while (paths := _list_wal_files(directory)) & old_paths:
        key = _FILLER_KEY if len(paths - old_paths) < _KEPT_WAL_COUNT else _FILLER_KEY[:8]
        calls = (
            connection.call("KV/DeleteRange", connection.timeouts.silence_s, key=key)
            for _ in range(_FILLERS_PER_STEP)
        )
        await asyncio.gather(*calls, return_exceptions=True)
        await asyncio.sleep(_STEP_INTERVAL_S * min(config.node_count, 4))


def _list_leftover_files(directory: Path) -> list[Path]:
    """None of them is still in use once the member has replaced its log files and its database."""
    return [path for name, pattern in _LEFTOVER_PATTERNS for path in list_paths(directory / name, pattern)]


def _remove_files(paths: list[Path]) -> None:
    for path in paths:
        path.unlink(missing_ok=True)
        sync_directory(path.parent)


def _list_wal_files(directory: Path) -> set[Path]:
    return set(list_paths(directory, "*.wal"))
