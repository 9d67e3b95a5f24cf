"""Counts each federation's retained uploads, and refuses those above a storage limit."""

import asyncio
import time
from contextlib import suppress
from dataclasses import dataclass

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.ledger.state import Federation, Retention
from fedkin.protocol.errors import UnavailableError, UploadRefusedError
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.storage.appender import DiskSpace

NEARLY_FULL_USAGE = 0.85
"""The rest of a disk is for the federations that are within their shares of it."""
_PEER_USAGE_MARGIN = 0.15
"""A peer's usage is a heartbeat old, in which a small disk can fill by this much."""
REFRESH_INTERVAL_S = 1.0


class StorageLimitError(UploadRefusedError):
    pass


def get_disk_usage(space: DiskSpace) -> float:
    """Return the used part of the space that fragments can have."""
    return space.size_bytes / max(1, space.size_bytes + space.available_bytes)


@dataclass(slots=True)
class _Counts:
    expired_count: int
    retention_key: tuple[int, int]
    """That of the `Retention` under which `expired_count` was determined."""
    had_backfill: bool
    """If so, `expired_count` is an estimate."""


class StorageUsage:
    """The ledger counts a federation's uploads. Only the number of expired ones needs the history."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._counts: dict[int, _Counts] = {}
        self._reserved_counts: dict[int, int] = {}
        self._bytes_per_share = 0.0
        """What a federation may store while too few nodes have much space left, and otherwise 0."""

    def get_storage_bytes(self, runtime: FederationRuntime) -> int | None:
        """Return None until the expired uploads have been counted."""
        federation = runtime.federation
        if counts := self._counts.get(federation.federation_id):
            return (
                max(0, self._get_upload_count(federation) - counts.expired_count) * runtime.schema.size_bytes
            )
        if federation.retention.upload_horizon or federation.lifecycle.imported:
            return None
        return self._get_upload_count(federation) * runtime.schema.size_bytes

    def is_at_storage_limit(self, runtime: FederationRuntime) -> bool:
        """Whether the stored uploads alone leave no space for another within `max_storage_bytes`."""
        if (max_bytes := runtime.federation.settings.max_storage_bytes) is None:
            return False
        return (self.get_storage_bytes(runtime) or 0) + runtime.schema.size_bytes > max_bytes

    def find_refusal(self, runtime: FederationRuntime) -> str | None:
        federation, settings = runtime.federation, runtime.federation.settings
        if not self._bytes_per_share and get_disk_usage(self._context.fragments.space) >= NEARLY_FULL_USAGE:
            self._bytes_per_share = self._compute_bytes_per_share()
        if settings.max_storage_bytes is None and not self._bytes_per_share:
            return None
        reserved_count = self._reserved_counts.get(federation.federation_id, 0)
        size_bytes = (self.get_storage_bytes(runtime) or 0) + reserved_count * runtime.schema.size_bytes
        max_bytes = settings.max_storage_bytes
        if max_bytes is not None and size_bytes + runtime.schema.size_bytes > max_bytes:
            return (
                f"federation {federation.name!r} has {size_bytes} bytes of uploads, and another would exceed "
                f"its max_storage_bytes, {max_bytes}: raise that, or shorten upload_retention_s"
            )
        if (
            0 < (max_bytes := round(self._bytes_per_share * settings.share)) < size_bytes
            and self._is_space_low()
        ):
            return (
                f"the disks are nearly full, and federation {federation.name!r} has {size_bytes} bytes of "
                f"uploads where its share allows {max_bytes}: add space, or shorten upload_retention_s"
            )
        return None

    def get_max_ordinal(self, runtime: FederationRuntime) -> int:
        """Return the limit that the ledger applies to a new upload, since other nodes add uploads too.

        Until the expired uploads are counted, all count as retained.
        """
        if (max_bytes := runtime.federation.settings.max_storage_bytes) is None:
            return 0
        counts = self._counts.get(runtime.federation_id)
        return (max_bytes // runtime.schema.size_bytes + (counts.expired_count if counts else 0)) or -1

    async def wait_until_counted(self, runtime: FederationRuntime, deadline: float) -> bool:
        """Return whether the expired uploads are counted by the monotonic time `deadline`."""
        while self.get_storage_bytes(runtime) is None and time.monotonic() < deadline:
            await asyncio.sleep(HEARTBEAT_INTERVAL_S / 4)
        return self.get_storage_bytes(runtime) is not None

    def reserve_upload(self, runtime: FederationRuntime) -> None:
        """Count a new upload until `release_upload`, or raise `StorageLimitError`."""
        if refusal := self.find_refusal(runtime):
            raise StorageLimitError(refusal)
        federation_id = runtime.federation.federation_id
        self._reserved_counts[federation_id] = self._reserved_counts.get(federation_id, 0) + 1

    def release_upload(self, runtime: FederationRuntime) -> None:
        federation_id = runtime.federation.federation_id
        if count := self._reserved_counts.pop(federation_id) - 1:
            self._reserved_counts[federation_id] = count

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow_disk_usage())
            await self._follow_expiries()

    async def _follow_disk_usage(self) -> None:
        while True:
            self._bytes_per_share = self._compute_bytes_per_share()
            await asyncio.sleep(REFRESH_INTERVAL_S)

    def _is_space_low(self) -> bool:
        """Whether a quorum serves, and no quorum has much space left."""
        context = self._context
        usages = {index: status.disk_usage for index, status in context.peers.get_serving_nodes().items()}
        if len(usages) < (quorum_size := get_quorum_size(context.state.cluster.node_count)):
            return False
        own_usage = usages[context.config.node_index] = get_disk_usage(context.fragments.space)
        max_usage = NEARLY_FULL_USAGE - _PEER_USAGE_MARGIN * (own_usage >= NEARLY_FULL_USAGE)
        return sum(usage < max_usage for usage in usages.values()) < quorum_size

    def _compute_bytes_per_share(self) -> float:
        runtimes = self._context.registry.runtimes.values()
        if len(runtimes) < 2 or not self._is_space_low():
            return 0.0
        capacity_bytes = sum(self.get_storage_bytes(each) or 0 for each in runtimes) / NEARLY_FULL_USAGE
        return capacity_bytes / sum(each.federation.settings.share for each in runtimes)

    async def _follow_expiries(self) -> None:
        replica = self._context.replica
        while True:
            state = replica.state
            for federation_id in self._counts.keys() - state.federations_by_id.keys():
                del self._counts[federation_id]
            changed = [
                (each, each.retention, self._get_upload_count(each), bool(each.lifecycle.pending_backfill))
                for each in state.federations.values()
                if self._needs_count(each)
            ]
            position = state.cluster.position
            # Uploads may wait for a first count. A gap stops `synced_position`, but has no retained upload.
            is_first = any(each.federation_id not in self._counts for each, *_ in changed)
            while changed and replica.synced_position < position:
                if (is_first or replica.history_gap) and await replica.write_checkpoint():
                    break
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            for federation, retention, upload_count, had_backfill in changed:
                with suppress(UnavailableError):
                    count = await self._count_expired_uploads(federation, retention, upload_count)
                    count = _exclude_pending_uploads(federation, retention, count)
                    self._counts[federation.federation_id] = _Counts(
                        count, _get_retention_key(retention), had_backfill
                    )
            await asyncio.sleep(REFRESH_INTERVAL_S)

    def _needs_count(self, federation: Federation) -> bool:
        if counts := self._counts.get(federation.federation_id):
            has_backfill_ended = counts.had_backfill and not federation.lifecycle.pending_backfill
            return has_backfill_ended or counts.retention_key != _get_retention_key(federation.retention)
        return federation.lifecycle.phase != "importing"

    async def _count_expired_uploads(
        self, federation: Federation, retention: Retention, upload_count: int
    ) -> int:
        """All uploads after the horizon and an import are retained, so the first one's ordinal suffices."""
        horizon, retained_count = _get_retention_key(retention)
        progress = federation.lifecycle.imported
        imported_round_id = progress.summary.round_id if progress and progress.summary else 0
        if not upload_count or not (horizon or imported_round_id):
            return 0
        async for page in self._context.replica.iterate_retained_uploads(horizon, federation=federation.name):
            for upload in (each for each in page if each.federation == federation.name):
                if upload.round_id > imported_round_id:
                    return upload.ordinal - 1 - retained_count
                retained_count += 1
        return upload_count - retained_count

    def _get_upload_count(self, federation: Federation) -> int:
        return federation.table.upload_count


def _exclude_pending_uploads(federation: Federation, retention: Retention, expired_count: int) -> int:
    """The uploads that a backfill has yet to copy pass for expired. The source has counted them."""
    backfill, progress = federation.lifecycle.pending_backfill, federation.lifecycle.imported
    if not (backfill and progress and (summary := progress.summary) and summary.retained_count):
        return expired_count
    horizon, pinned_count = _get_retention_key(retention)
    if (id_count := backfill.base.upload_id + backfill.id_offset - horizon) <= 0:
        return expired_count
    # Those that have expired since no longer count. Other federations' ids make this an upper bound.
    later_count = summary.upload_count - backfill.base.upload_count
    retained_count = min(summary.retained_count, pinned_count + id_count + later_count)
    return min(expired_count, max(0, summary.upload_count - retained_count))


def _get_retention_key(retention: Retention) -> tuple[int, int]:
    """Return the horizon, and the number of pinned uploads."""
    return retention.upload_horizon, len(retention.pinned_upload_ids) // 8
