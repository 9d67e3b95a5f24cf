"""Replaces the etcd member of a node whose data is lost, old or corrupt.

The node retires its old member, adds a learner, catches up, removes one retired voter and promotes the
learner. etcd admits one learner at a time, so the learner is the lock that serializes replacements. The voter
count stays at N or N - 1, and a quorum therefore always spans f + 1 nodes. See journal/returning-nodes.md.
"""

import asyncio
import itertools
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Literal

import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.process import get_member_name
from fedkin.cluster.network.peers import Peers
from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError

_RETIRED_URL_PREFIX = "unix://retired-"
_RETRY_INTERVAL_S = 0.1
# A node that waits to add its learner removes another node's after this time, by that node's liveness.
_DEAD_LEARNER_TIMEOUT_S = 3.0
_LIVE_LEARNER_TIMEOUT_S = 120.0

_logger = structlog.get_logger()


@dataclass(frozen=True)
class EtcdMember:
    id: int
    name: str
    peer_url: str
    is_learner: bool

    @property
    def is_retired(self) -> bool:
        return self.peer_url.startswith(_RETIRED_URL_PREFIX)


@dataclass(frozen=True)
class Step:
    action: Literal["retire", "remove", "add", "wait", "promote", "done", "restart"]
    member_id: int = 0


def plan_addition(members: Sequence[EtcdMember], name: str, peer_url: str) -> Step:
    """Return the next step of a node that has no usable member, up to the addition of its learner."""
    for member in members:
        if not member.is_retired and (member.name == name or member.peer_url == peer_url):
            return Step("remove" if member.is_learner else "retire", member.id)
    learner = next((member for member in members if member.is_learner), None)
    return Step("wait", learner.id) if learner else Step("add")


def plan_promotion(members: Sequence[EtcdMember], member_id: int, node_count: int) -> Step:
    """Return the next step of a node whose member `member_id` has caught up."""
    own = next((member for member in members if member.id == member_id), None)
    if own is None or own.is_retired:
        return Step("restart")
    if not own.is_learner:
        return Step("done")
    voters = [member for member in members if not member.is_learner]
    if len(voters) < node_count:
        return Step("promote", member_id)
    return Step("remove", min(member.id for member in voters if member.is_retired))


def get_retired_url(member_id: int) -> str:
    """Return a unique URL that reaches nothing. It frees the node's real URL for the learner."""
    return f"{_RETIRED_URL_PREFIX}{member_id:x}:0"


class MemberReplacement:
    """Carries out the plans through the other nodes' members. Every step may be interrupted and repeated."""

    def __init__(self, config: NodeConfig, peers: Peers, connections: Sequence[EtcdConnection]) -> None:
        self._config = config
        self._peers = peers
        self._local = connections[config.node_index]
        self._timeouts = self._local.timeouts
        self._remotes = itertools.cycle([other for other in connections if other is not self._local])
        self._remote = next(self._remotes)

    async def has_remote_quorum(self) -> bool:
        for _ in range(self._config.node_count - 1):
            try:
                await self._get_revision()
                return True
            except EtcdError as error:
                await self._handle_error(error)
        return False

    async def add_learner(self) -> tuple[dict[str, list[str]], int]:
        """Return the peer URLs by member name with which etcd must start, and the new member's generation."""
        name = get_member_name(self._config.node_index)
        peer_url = self._config.get_etcd_peer_url(self._config.node_index)
        learner_id, wait_start_time = 0, 0.0
        while True:
            try:
                members = await self._list_members()
                step = plan_addition(members, name, peer_url)
                if step.action == "add":
                    added = await self._change_membership("MemberAdd", peer_urls=[peer_url], is_learner=True)
                    status = await self._remote.call("Maintenance/Status", self._timeouts.response_s)
                    peer_urls = {
                        name if member.id == added.member.id else f"{member.id:x}": list(member.peer_urls)
                        for member in added.members
                    }
                    return peer_urls, status.raft_index
                if step.action == "wait":
                    if step.member_id != learner_id:
                        learner_id, wait_start_time = step.member_id, time.monotonic()
                    if time.monotonic() - wait_start_time > self._get_learner_timeout(members):
                        await self._change_membership("MemberRemove", id=learner_id)
                    await asyncio.sleep(_RETRY_INTERVAL_S)
                elif step.action == "retire":
                    await self._change_membership(
                        "MemberUpdate", id=step.member_id, peer_urls=[get_retired_url(step.member_id)]
                    )
                else:
                    await self._change_membership("MemberRemove", id=step.member_id)
            except EtcdError as error:
                await self._handle_error(error)

    async def wait_until_caught_up(self) -> None:
        """etcd's own check admits a learner that still lacks a tenth of the log."""
        revision = None
        while True:
            try:
                revision = revision or await self._get_revision()
                status = await self._local.call("Maintenance/Status", self._timeouts.response_s)
                if status.header.revision >= revision:
                    return
                await asyncio.sleep(_RETRY_INTERVAL_S)
            except EtcdError as error:
                await self._handle_error(error)

    async def promote_learner(self, member_id: int) -> bool:
        """Make the local member a voter. Returns False if it was removed in the meantime."""
        while True:
            try:
                step = plan_promotion(await self._list_members(), member_id, self._config.node_count)
                if step.action in ("done", "restart"):
                    return step.action == "done"
                await self._change_membership(
                    "MemberPromote" if step.action == "promote" else "MemberRemove", id=step.member_id
                )
            except EtcdError as error:
                await self._handle_error(error)

    async def set_peer_url(self, member_id: int, peer_url: str) -> None:
        while True:
            try:
                await self._change_membership("MemberUpdate", id=member_id, peer_urls=[peer_url])
                return
            except EtcdError as error:
                await self._handle_error(error)

    async def _get_revision(self) -> int:
        return await self._remote.get_committed_revision(self._timeouts.commit_s)

    async def _list_members(self) -> list[EtcdMember]:
        # In etcd 3.4 MemberList is a local read. The linearizable read before it makes it current.
        await self._get_revision()
        response = await self._remote.call("Cluster/MemberList", self._timeouts.response_s)
        return [
            EtcdMember(item.id, item.name, item.peer_urls[0], item.is_learner) for item in response.members
        ]

    async def _change_membership(self, method: str, **fields: Any) -> Any:
        _logger.info("etcd_membership_change", method=method, **fields)
        return await self._remote.call(f"Cluster/{method}", self._timeouts.commit_s, **fields)

    def _get_learner_timeout(self, members: Sequence[EtcdMember]) -> float:
        learner_url = next(member.peer_url for member in members if member.is_learner)
        is_alive = any(
            self._config.get_etcd_peer_url(index) == learner_url and self._peers.is_alive(index)
            for index in range(self._config.node_count)
        )
        return _LIVE_LEARNER_TIMEOUT_S if is_alive else _DEAD_LEARNER_TIMEOUT_S

    async def _handle_error(self, error: EtcdError) -> None:
        _logger.debug("etcd_membership_call_failed", error=str(error))
        self._remote = next(self._remotes)
        await asyncio.sleep(_RETRY_INTERVAL_S)
