"""Finds out whether the cluster that owns a federation still runs, without comparing clocks."""

import asyncio
import time

from fedkin.protocol.archive import WriterProgress
from fedkin.server.archive.objects import ArchiveObjects
from fedkin.server.archive.writer import read_progress

_FAILOVER_S = 2.0
"""For another node of the owner to go on writing, after an election."""


class OwnerMonitor:
    def __init__(self) -> None:
        self._observations: dict[str, tuple[WriterProgress, float]] = {}
        """By writer, its last progress object and the monotonic time of the first read that returned it."""

    async def is_running(self, objects: ArchiveObjects, writer_id: str, progress: WriterProgress) -> bool:
        """Wait until `progress`, which was just read, is overwritten or has missed three intervals."""
        if writer_id not in self._observations or self._observations[writer_id][0] != progress:
            self._observations[writer_id] = progress, time.monotonic()
        deadline = self._observations[writer_id][1] + 3 * progress.interval_s + _FAILOVER_S
        while time.monotonic() < deadline:
            await asyncio.sleep(progress.interval_s / 4)
            if await read_progress(objects, writer_id) != progress:
                return True
        return False
