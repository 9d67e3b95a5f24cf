"""Refuses the upgrade of a node whose disk cannot hold the converted history, or the cluster's uploads.

The uploads are converted from releases before 0.3.0. A node that was down or repairing has only some of
them, so it also asks its peers.
"""

import asyncio
import functools
import shutil
import time
from contextlib import closing

import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.member_state import read_protocol_version
from fedkin.cluster.network.channel import Channel, ChannelGroup
from fedkin.cluster.network.endpoint import HANDSHAKE_TIMEOUT_S, Endpoint
from fedkin.cluster.network.frames import PROTOCOL_VERSION
from fedkin.cluster.network.integer_replies import request_integer, send_integer
from fedkin.ledger.database.damage import get_history_directory
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.migrations.cluster.upgrade_check import accept_waiting_peers
from fedkin.migrations.database.history_conversion import MIN_FREE_BYTES
from fedkin.migrations.server.old_segments import OldSegments
from fedkin.protocol.errors import ConfigurationError

SPACE_CHANNEL_NAME = "upgrade-space"
_RETRY_INTERVAL_S = 0.2
_MINORITY_TIMEOUT_S = 3.0
"""After a quorum has answered, the others get this long: one of the quorum may have an empty disk."""

_logger = structlog.get_logger()


def send_estimate(segments: OldSegments, channel: Channel) -> None:
    send_integer(channel, segments.estimate_required_bytes())


def check_local_space(config: NodeConfig) -> None:
    """Raises `ConfigurationError`. It changes no file, and needs no peer."""
    if (config.data_path / "ledger.sqlite").exists():
        _check_history_space(config)
    if _has_old_segments(config):
        (segments := OldSegments(config)).check_disk_space(segments.estimate_required_bytes())


async def check_upgrade_space(config: NodeConfig) -> None:
    """Raises `ConfigurationError`. It changes no file, and waits until a quorum of nodes runs."""
    if not _has_old_segments(config) or config.node_count == 1 or read_protocol_version(config):
        return
    segments = OldSegments(config)
    _logger.info("upgrade_waiting_for_quorum")
    async with accept_waiting_peers(config) as endpoint:
        endpoint.servers[SPACE_CHANNEL_NAME] = functools.partial(send_estimate, segments)
        segments.check_disk_space(max(await _collect_estimates(config, endpoint)))


def _has_old_segments(config: NodeConfig) -> bool:
    return (config.data_path / "ledger.sqlite").exists() and not (config.data_path / "segments").exists()


def _check_history_space(config: NodeConfig) -> None:
    """The converted history takes about a third of the earlier file, which is deleted only at the end."""
    path = config.data_path / "ledger.sqlite"
    if get_history_directory(path).exists() or read_protocol_version(config) >= PROTOCOL_VERSION:
        return
    free_bytes = shutil.disk_usage(config.data_path).free
    required_bytes = path.stat().st_size // 2 + min(config.disk_reserve_bytes, MIN_FREE_BYTES)
    if free_bytes < required_bytes:
        raise ConfigurationError(
            f"the upgrade of {path} needs {required_bytes:,} free bytes, but its disk has {free_bytes:,}. "
            "Nothing was changed: add space, or shorten the retention with the earlier release"
        )


async def _collect_estimates(config: NodeConfig, endpoint: Endpoint) -> list[int]:
    estimates: list[int] = []
    indexes = [index for index in range(config.node_count) if index != config.node_index]
    deadline = 0.0
    while True:
        results = await asyncio.gather(*(_request_estimate(endpoint, index) for index in indexes))
        estimates += (result for result in results if result is not None)
        indexes = [index for index, result in zip(indexes, results, strict=True) if result is None]
        if len(estimates) + 1 >= get_quorum_size(config.node_count):
            deadline = deadline or time.monotonic() + _MINORITY_TIMEOUT_S
            if not indexes or time.monotonic() > deadline:
                return estimates
        await asyncio.sleep(_RETRY_INTERVAL_S)


async def _request_estimate(endpoint: Endpoint, node_index: int) -> int | None:
    with closing(ChannelGroup()) as group:
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                return await asyncio.to_thread(
                    request_integer, endpoint, node_index, SPACE_CHANNEL_NAME, group
                )
        except TimeoutError:
            return None
