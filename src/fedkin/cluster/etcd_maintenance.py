"""Maintenance of the local etcd member: defragmentation, the NOSPACE alarm and leadership transfer."""

import asyncio
import contextlib
from collections.abc import Sequence
from typing import Any

import structlog
from prometheus_client import Gauge

from fedkin.cluster.config import NodeConfig
from fedkin.ledger.etcd_connection import EtcdConnection, EtcdError
from fedkin.ledger.etcd_selector import PROBE_KEY

_CHECK_INTERVAL_S = 2.0
_CALL_TIMEOUT_S = 1.0
_DEFRAGMENT_TIMEOUT_S = 120.0
_HANDOVER_PROBE_TIMEOUT_S = 0.25
_MAX_UNUSED_BYTES = 256 * 2**20
_ALARM_DEACTIVATE = 2
_ALARM_NOSPACE = 1

_DATABASE_BYTES = Gauge("fedkin_etcd_database_bytes", "Size of the local etcd member's database file.")
_logger = structlog.get_logger()


def should_defragment(size_bytes: int, used_bytes: int, quota_bytes: int, node_index: int) -> bool:
    """etcd reuses free pages, so only a file that grew during a backlog is worth the pause of a rewrite.

    The threshold differs by node, so that the members rarely pause together.
    """
    threshold_bytes = min(_MAX_UNUSED_BYTES, quota_bytes // 4) * (1 + node_index / 32)
    return size_bytes - used_bytes > threshold_bytes and (
        used_bytes < size_bytes / 4 or size_bytes > quota_bytes * 0.75
    )


class EtcdMaintenance:
    def __init__(self, config: NodeConfig, connections: Sequence[EtcdConnection]) -> None:
        self._config = config
        self._local = connections[config.node_index]
        self._remotes = [connection for connection in connections if connection is not self._local]

    async def get_status(self) -> Any:
        return await self._local.call("Maintenance/Status", _CALL_TIMEOUT_S, require_leader=False)

    async def run(self) -> None:
        # Each node has its own phase, for the same reason as its own threshold.
        await asyncio.sleep(_CHECK_INTERVAL_S * self._config.node_index / self._config.node_count)
        while True:
            try:
                await self._reclaim_space()
            except EtcdError as error:
                _logger.debug("etcd_maintenance_failed", error=str(error))
            await asyncio.sleep(_CHECK_INTERVAL_S)

    async def transfer_leadership(self) -> None:
        """If the local member leads, hand over to the first voter that proves to be current."""
        with contextlib.suppress(EtcdError):
            status = await self.get_status()
            if status.leader == status.header.member_id and (successor_id := await self._find_successor()):
                await self._local.call("Maintenance/MoveLeader", _CALL_TIMEOUT_S, id=successor_id)
                _logger.info("etcd_leadership_transferred")

    async def _find_successor(self) -> int | None:
        reads = [
            asyncio.create_task(remote.call("KV/Range", _HANDOVER_PROBE_TIMEOUT_S, key=PROBE_KEY))
            for remote in self._remotes
        ]
        try:
            for read in asyncio.as_completed(reads):
                with contextlib.suppress(EtcdError):
                    return int((await read).header.member_id)
            return None
        finally:
            for read in reads:
                read.cancel()
            await asyncio.gather(*reads, return_exceptions=True)

    async def _reclaim_space(self) -> None:
        status, quota_bytes = await self.get_status(), self._config.etcd_quota_bytes
        _DATABASE_BYTES.set(status.db_size)
        if should_defragment(status.db_size, status.db_size_in_use, quota_bytes, self._config.node_index):
            await self.transfer_leadership()
            await self._local.call("Maintenance/Defragment", _DEFRAGMENT_TIMEOUT_S)
            _logger.info("etcd_defragmented", size_bytes=status.db_size, used_bytes=status.db_size_in_use)
        elif any("NOSPACE" in error for error in status.errors):
            await self._clear_alarms(status.db_size)

    async def _clear_alarms(self, size_bytes: int) -> None:
        """Clear all NOSPACE alarms, including a removed member's.

        A member that is still full raises it again.
        """
        if size_bytes > self._config.etcd_quota_bytes * 0.9:
            _logger.error("etcd_quota_exceeded", size_bytes=size_bytes, setting="etcd_quota_bytes")
            return
        for alarm in (await self._local.call("Maintenance/Alarm", _CALL_TIMEOUT_S)).alarms:
            if alarm.alarm == _ALARM_NOSPACE:
                fields = {"action": _ALARM_DEACTIVATE, "member_id": alarm.member_id, "alarm": alarm.alarm}
                await self._local.call("Maintenance/Alarm", _CALL_TIMEOUT_S, **fields)
                _logger.info("etcd_alarm_cleared")
