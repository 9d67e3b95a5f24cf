"""Refuses the upgrade from a release before 0.3.0 on a node whose disk cannot hold the cluster's uploads.

A node that was down or repairing has only some of them, so it also asks its peers.
"""

import asyncio
import functools
import time
from contextlib import closing

import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.member_state import read_protocol_version
from fedkin.cluster.network.channel import Channel, ChannelGroup
from fedkin.cluster.network.endpoint import HANDSHAKE_TIMEOUT_S, Endpoint
from fedkin.cluster.network.integer_replies import request_integer, send_integer
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.migrations.cluster.upgrade_check import accept_waiting_peers
from fedkin.migrations.server.old_segments import OldSegments

SPACE_CHANNEL_NAME = "upgrade-space"
_RETRY_INTERVAL_S = 0.2
_MINORITY_TIMEOUT_S = 3.0
"""After a quorum has answered, the others get this long: one of the quorum may have an empty disk."""

_logger = structlog.get_logger()


def send_estimate(segments: OldSegments, channel: Channel) -> None:
    send_integer(channel, segments.estimate_required_bytes())


async def check_upgrade_space(config: NodeConfig) -> None:
    """Raises `ConfigurationError`. It changes no file, and waits until a quorum of nodes runs."""
    has_ledger = (config.data_path / "ledger.sqlite").exists()
    if not has_ledger or (config.data_path / "segments").exists():
        return
    segments = OldSegments(config)
    segments.check_disk_space(segments.estimate_required_bytes())
    if config.node_count == 1 or read_protocol_version(config):
        return
    _logger.info("upgrade_waiting_for_quorum")
    async with accept_waiting_peers(config) as endpoint:
        endpoint.servers[SPACE_CHANNEL_NAME] = functools.partial(send_estimate, segments)
        segments.check_disk_space(max(await _collect_estimates(config, endpoint)))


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
