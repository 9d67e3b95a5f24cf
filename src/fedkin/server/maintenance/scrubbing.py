"""Reads every fragment again and again, so that a corrupt one is replaced before it is needed."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import numpy as np

from fedkin.cluster.config import NodeConfig
from fedkin.server.timeouts import FAILURE_TIMEOUT_S
from fedkin.storage.fragments import FragmentStore
from fedkin.storage.segments import Entries, split_entries

_POSITION_FILE_NAME = "scrub-position.1"
"""The number of the segment at which a restarted node continues. The 1 is the format version."""
_END_FILE_NAME = "scrub-end.1"
"""The Unix time in seconds at which the last pass ended."""
_PASS_INTERVAL_S = 5.0
_MIN_COST_BYTES = 256 * 2**10
"""A small fragment costs the disk as much as one of this size."""
_MAX_BATCH_BYTES = 16 * 2**20
_RECOVERY_INTERVAL_S = 1.0
_MAX_RETRY_DELAY_S = 60.0


async def scrub_fragments(
    store: FragmentStore, bytes_per_s: float, position_path: Path | None = None
) -> None:
    """Verify the fragments from the saved position to the end, at no more than `bytes_per_s`."""
    number = await asyncio.to_thread(_load_number, position_path)
    batch_bytes = int(np.clip(bytes_per_s * FAILURE_TIMEOUT_S, 1, _MAX_BATCH_BYTES))
    for run in await asyncio.to_thread(_list_runs, store, number, batch_bytes):
        end_time = time.monotonic() + int(run["size"].sum()) / bytes_per_s
        if run["segment"][0] != number:
            await asyncio.to_thread(_save_number, position_path, number := int(run["segment"][0]))
        await asyncio.to_thread(store.read_fragments, run["key"], thread_count=1)
        await asyncio.sleep(end_time - time.monotonic())
    await asyncio.to_thread(_save_number, position_path, 0)


class FragmentScrubber:
    def __init__(self, store: FragmentStore, config: NodeConfig) -> None:
        self._store, self._config = store, config
        self._end_time_s = _load_number(config.data_path / _END_FILE_NAME)

    def get_age_s(self) -> float | None:
        """Return the time since the last pass over all fragments has ended, or None if none has."""
        return max(0.0, time.time() - self._end_time_s) if self._end_time_s else None

    async def run(self) -> None:
        config = self._config
        while True:
            await asyncio.sleep(_PASS_INTERVAL_S)
            await scrub_fragments(
                self._store, config.scrub_bytes_per_s, config.data_path / _POSITION_FILE_NAME
            )
            self._end_time_s = int(time.time())
            await asyncio.to_thread(_save_number, config.data_path / _END_FILE_NAME, self._end_time_s)


async def recover_fragments(store: FragmentStore, has_all_fragments: Callable[[], bool]) -> None:
    """Notice missing files, and read unreadable fragments again, less often the longer they fail."""
    corrupt_count, failed_at_s, retry_at_s = 0, time.monotonic(), 0.0
    while True:
        await asyncio.sleep(_RECOVERY_INTERVAL_S)
        await asyncio.to_thread(store.check_files)
        if has_all_fragments():
            store.unreadable.unscanned_numbers.clear()
        now_s = time.monotonic()
        if corrupt_count != store.corrupt_count:
            corrupt_count, failed_at_s, retry_at_s = store.corrupt_count, now_s, now_s
        if now_s >= retry_at_s:
            await asyncio.to_thread(store.recover_fragments)
            retry_at_s = time.monotonic() + min((now_s - failed_at_s) / 4, _MAX_RETRY_DELAY_S)


def _list_runs(store: FragmentStore, first_number: int, batch_bytes: int) -> list[Entries]:
    entries = store.index.copy_entries()
    entries = entries[entries["segment"] >= first_number]
    entries["size"] = np.maximum(entries["size"], _MIN_COST_BYTES)
    return split_entries(entries[np.lexsort((entries["offset"], entries["segment"]))], batch_bytes)


def _load_number(path: Path | None) -> int:
    with suppress(OSError, ValueError):
        if path:
            return int(path.read_bytes())
    return 0


def _save_number(path: Path | None, number: int) -> None:
    """It is not synced: without it, a pass only starts again or counts as unfinished."""
    with suppress(OSError):
        if path:
            path.write_bytes(b"%d" % number)
