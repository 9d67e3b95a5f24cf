"""Periodic checks of the local etcd member: its liveness, its size, the NOSPACE alarm and its leadership."""

import asyncio
import time
from typing import Any

import structlog
from prometheus_client import Gauge

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.leadership import Leadership
from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError

_CHECK_INTERVAL_S = 2.0
DEFRAGMENT_TIMEOUT_S = 120.0
_MAX_UNUSED_BYTES = 256 * 2**20
_ALARM_DEACTIVATE = 2
_ALARM_NOSPACE = 1

_DATABASE_BYTES = Gauge("fedkin_etcd_database_bytes", "Size of the local etcd member's database file.")
_logger = structlog.get_logger()


def should_defragment(size_bytes: int, used_bytes: int, node_index: int) -> bool:
    """etcd reuses free pages, so only a file that grew during a backlog is worth the pause of a rewrite.

    The threshold differs by node, so that the members rarely pause together.
    """
    return size_bytes - used_bytes > max(3 * used_bytes, _MAX_UNUSED_BYTES) * (1 + node_index / 32)


class EtcdMaintenance:
    def __init__(self, config: NodeConfig, local: EtcdConnection, leadership: Leadership) -> None:
        self._config = config
        self._local = local
        self._timeouts = local.timeouts
        self._leadership = leadership
        self._failure_count = 0
        self._quota_usage = 0.0

    @property
    def quota_usage(self) -> float:
        """The fraction of `etcd_quota_bytes` in use, or 1 during a NOSPACE alarm or without a status."""
        return self._quota_usage if self.is_responsive else 1.0

    @property
    def is_responsive(self) -> bool:
        """False while the member is frozen."""
        return self._failure_count < 2

    async def get_status(self) -> Any:
        try:
            status = await self._local.call(
                "Maintenance/Status", self._timeouts.response_s, require_leader=False
            )
        except EtcdError:
            self._failure_count += 1
            raise
        self._failure_count = 0
        return status

    async def run(self) -> None:
        # Each node has its own phase, for the same reason as its own threshold.
        await asyncio.sleep(_CHECK_INTERVAL_S * self._config.node_index / self._config.node_count)
        while True:
            try:
                await self._reclaim_space(await self.get_status())
                await self._leadership.transfer_if_slow()
            except EtcdError as error:
                _logger.debug("etcd_maintenance_failed", error=str(error))
            await asyncio.sleep(_CHECK_INTERVAL_S)

    async def _reclaim_space(self, status: Any) -> None:
        _DATABASE_BYTES.set(status.db_size)
        has_alarm = any("NOSPACE" in error for error in status.errors)
        self._quota_usage = 1.0 if has_alarm else status.db_size_in_use / self._config.etcd_quota_bytes
        if has_alarm and status.db_size > self._config.etcd_quota_bytes * 0.75:
            # db_size_in_use falls only with later writes, which the alarm refuses, or with a rewrite.
            _logger.error("etcd_quota_exceeded", size_bytes=status.db_size, setting="etcd_quota_bytes")
            await self._defragment_database()
        elif has_alarm:
            await self._clear_alarms()
        elif should_defragment(status.db_size, status.db_size_in_use, self._config.node_index):
            await self._defragment_database()

    async def _defragment_database(self) -> None:
        await self._leadership.transfer()
        start_time = time.monotonic()
        await self._local.call("Maintenance/Defragment", DEFRAGMENT_TIMEOUT_S)
        duration_s = time.monotonic() - start_time
        _logger.info("etcd_defragmented", duration_s=round(duration_s, 3))
        # The member is paused during a rewrite. This keeps it available nine tenths of the time.
        await asyncio.sleep(9 * duration_s)

    async def _clear_alarms(self) -> None:
        """Clear all NOSPACE alarms, including a removed member's. A full member raises its own again."""
        for alarm in (await self._local.call("Maintenance/Alarm", self._timeouts.commit_s)).alarms:
            if alarm.alarm == _ALARM_NOSPACE:
                fields = {"action": _ALARM_DEACTIVATE, "member_id": alarm.member_id, "alarm": alarm.alarm}
                await self._local.call("Maintenance/Alarm", self._timeouts.commit_s, **fields)
                _logger.info("etcd_alarm_cleared")
