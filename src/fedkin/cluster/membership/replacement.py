"""Replaces the etcd member of a node whose data is lost, old or corrupt.

The node retires its old member, adds a learner, catches up, removes one retired voter and promotes the
learner. etcd admits one learner at a time, so the learner is the lock that serializes replacements. Its URL
names that voter, which is removed before the learner ever is, so a delayed removal of it does nothing. The
voter count stays at N or N - 1, and a quorum therefore spans f + 1 nodes. See journal/returning-nodes.md.
"""

import asyncio
import itertools
import math
import re
import secrets
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, Literal
from urllib.parse import urlsplit

import msgspec
import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.process import get_member_name
from fedkin.cluster.network.peers import GenerationPeers, PeerError
from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError
from fedkin.protocol.errors import ConfigurationError

_RETIRED_URL_PREFIX = "unix://retired-"
_RETRY_INTERVAL_S = 0.1
_CALL_TIMEOUT_S = 1.0
# A node that waits to add its learner removes another node's after this time, by that node's liveness.
_DEAD_LEARNER_TIMEOUT_S = 3.0
_LIVE_LEARNER_TIMEOUT_S = 120.0

_logger = structlog.get_logger()


class GetProcessId(msgspec.Struct, frozen=True):
    """Asks a peer which process it reaches under `node_index`."""

    node_index: int


@dataclass(frozen=True)
class EtcdMember:
    id: int
    name: str
    peer_url: str
    is_learner: bool
    replaced_id: int | None = None
    """The voter that a learner's URL names, or 0 if none was retired. None for an earlier release's URL."""

    @property
    def is_retired(self) -> bool:
        return self.peer_url.startswith(_RETIRED_URL_PREFIX)


@dataclass(frozen=True)
class Learner:
    member_id: int
    cluster_id: int
    peer_url: str
    generation: int


@dataclass(frozen=True)
class Step:
    action: Literal["retire", "remove", "add", "wait", "promote", "done", "restart"]
    member_id: int = 0


def plan_addition(members: Sequence[EtcdMember], name: str, peer_url: str) -> Step:
    """Return the next step of a node that has no usable member, up to the addition of its learner.

    `add` has the id of the voter that the learner replaces. `remove` stands for `plan_eviction`.
    """
    for member in members:
        if not member.is_retired and (member.name == name if member.name else member.peer_url == peer_url):
            return Step("remove" if member.is_learner else "retire", member.id)
    if learner := next((member for member in members if member.is_learner), None):
        return Step("wait", learner.id)
    # The member of a node that has moved away from `peer_url` keeps it until that node starts.
    if any(member.peer_url == peer_url for member in members):
        return Step("wait")
    return Step("add", _choose_retired_voter(members))


def plan_eviction(members: Sequence[EtcdMember], node_count: int) -> Step:
    """Return the next step towards the removal of the learner: first that of the voter which it replaces."""
    voters = [member for member in members if not member.is_learner]
    learner = next(member for member in members if member.is_learner)
    replaced_id = _choose_retired_voter(voters) if learner.replaced_id is None else learner.replaced_id
    is_pending = len(voters) >= node_count and any(
        each.id == replaced_id and each.is_retired for each in voters
    )
    return Step("remove", replaced_id if is_pending else learner.id)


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
    step = plan_eviction(members, node_count)
    # After a delayed addition, another learner may have replaced that voter.
    return Step("restart") if step.member_id == member_id else step


def _choose_retired_voter(members: Sequence[EtcdMember]) -> int:
    """Return the earliest one's id, or 0. The member of an unstamped URL may be running, so it is last."""
    retired = [each for each in members if each.is_retired and not each.is_learner]
    return min(((_get_retirement_index(each) or math.inf, each.id) for each in retired), default=(0, 0))[1]


def get_retired_url(member_id: int, raft_index: int = 0) -> str:
    """Return a unique URL that reaches nothing, so that the learner gets no message for the old member."""
    return f"{_RETIRED_URL_PREFIX}{member_id:x}:{raft_index}"


def _get_retirement_index(member: EtcdMember) -> int:
    """It is 0 before release 0.4.0."""
    return int(member.peer_url.rpartition(":")[2])


def create_learner_url(peer_url: str) -> str:
    """Return a URL that reaches `peer_url`, and that no member has had.

    When etcd 3.6 replays its log, it skips the retirement of a member that was removed later. It then rejects
    the addition of a learner with that member's URL, and panics at every start.
    """
    return peer_url.replace("://", f"://learner-{secrets.token_hex(4)}@", 1)


def add_replaced_id(learner_url: str, member_id: int) -> str:
    return learner_url.replace("@", f"-replaces-{member_id:x}@", 1)


def parse_replaced_id(peer_url: str) -> int | None:
    match = re.search(r"-replaces-([0-9a-f]+)@", peer_url)
    return int(match[1], 16) if match else None


def get_address(peer_url: str) -> str:
    return urlsplit(peer_url).netloc.rpartition("@")[2]


def get_plain_url(peer_url: str) -> str:
    return urlsplit(peer_url)._replace(netloc=get_address(peer_url)).geturl()


class MemberReplacement:
    """Carries out the plans through the other nodes' members. Every step may be interrupted and repeated."""

    def __init__(
        self, config: NodeConfig, peers: GenerationPeers, connections: Sequence[EtcdConnection]
    ) -> None:
        self._config = config
        self._peers = peers
        self._local = connections[config.node_index]
        self._timeouts = self._local.timeouts
        self._connections = connections
        self._remote_indexes = itertools.cycle(sorted(set(range(config.node_count)) - {config.node_index}))
        self._remote_index = next(self._remote_indexes)
        self._name = get_member_name(config.node_index)
        self._peer_url = config.get_etcd_peer_url(config.node_index)
        self._process_id = secrets.token_hex(8)
        peers.register(GetProcessId, self._handle_process_id_request)

    @property
    def _remote(self) -> EtcdConnection:
        return self._connections[self._remote_index]

    async def has_remote_quorum(self) -> bool:
        for _ in range(self._config.node_count - 1):
            try:
                await self._get_revision()
                return True
            except EtcdError as error:
                await self._handle_error(error)
        return False

    async def add_learner(
        self, last_peer_url: str, record_generation: Callable[[int], Awaitable[None]]
    ) -> Learner:
        """Retire the node's member, and add a new one.

        `last_peer_url` is that of the disk's last member. Raises `ConfigurationError` if another machine has
        taken over this node. `record_generation` makes the peers take every earlier disk for old.
        """
        name, peer_url = self._name, self._peer_url
        learner_id, wait_start_time = -1, 0.0
        while True:
            try:
                members = await self._list_members()
                step = plan_addition(members, name, peer_url)
                if step.action != "wait":
                    await self._check_not_superseded(members, last_peer_url)
                if step.action == "add":
                    learner_url = add_replaced_id(create_learner_url(peer_url), step.member_id)
                    added = await self._change_membership(
                        "MemberAdd", peer_urls=[learner_url], is_learner=True
                    )
                    member, generation = added.member, await self._get_raft_index()
                    return Learner(member.id, added.header.cluster_id, member.peer_urls[0], generation)
                if step.action == "wait":
                    if step.member_id != learner_id:
                        learner_id, wait_start_time = step.member_id, time.monotonic()
                        if not learner_id:
                            _logger.warning("waiting_for_moved_node", previous_peer_url=peer_url)
                    if learner_id and time.monotonic() - wait_start_time > self._get_learner_timeout(members):
                        await self._advance_eviction(members)
                    await asyncio.sleep(_RETRY_INTERVAL_S)
                elif step.action == "retire":
                    # The old member must never run again, since the next promotion removes it.
                    await record_generation(await self._get_raft_index())
                    retired_url = get_retired_url(step.member_id, await self._get_raft_index())
                    await self._change_membership("MemberUpdate", id=step.member_id, peer_urls=[retired_url])
                else:
                    await self._advance_eviction(members)
            except EtcdError as error:
                await self._handle_error(error)

    async def remove_learner(self) -> None:
        """Let other nodes replace their members until the next attempt, which removes it in any case."""
        with suppress(EtcdError):
            members = await self._list_members()
            while plan_addition(members, self._name, self._peer_url).action == "remove":
                await self._advance_eviction(members)
                members = await self._list_members()

    async def wait_until_caught_up(self) -> None:
        """etcd's own check admits a learner that still lacks a tenth of the log."""
        revision = None
        while True:
            try:
                # After a snapshot, etcd opens its client port only once an entry has followed, such as this.
                current_revision = await self._get_revision()
                revision = revision or current_revision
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

    async def update_peer_url(self) -> str | None:
        """Give the node's member the configured address, and return its URL. None if removed or retired."""
        while True:
            member = None
            try:
                members, peer_url = await self._list_members(), self._peer_url
                if not (member := self._find_own_member(members)):
                    return None
                # etcd refuses a URL that another member still has, as when two nodes exchange addresses.
                if any(other.peer_url == peer_url and other != member for other in members):
                    peer_url = create_learner_url(peer_url)
                await self._change_membership("MemberUpdate", id=member.id, peer_urls=[peer_url])
                return peer_url
            except EtcdError as error:
                await self._handle_error(error)
                # Raft drops a change while another is pending, and all dropped ones time out together.
                if member:
                    await asyncio.sleep(self._config.node_index * self._timeouts.idle_s)

    async def release_address(self) -> None:
        """With a quorum, give a member that still has this node's address the one of its own node.

        etcd 3.4 takes a heartbeat for that member as its own, and panics if it lacks the committed entries.
        """
        config = self._config
        peer_urls = {get_member_name(i): config.get_etcd_peer_url(i) for i in range(config.node_count)}
        for _ in range(config.node_count - 1):
            try:
                for member in await self._list_members():
                    if member.peer_url == self._peer_url != peer_urls.get(member.name, self._peer_url):
                        peer_url = create_learner_url(peer_urls[member.name])
                        await self._change_membership("MemberUpdate", id=member.id, peer_urls=[peer_url])
                        # The leader may apply the change after the member that has answered.
                        await self._get_revision()
                return
            except EtcdError as error:
                await self._handle_error(error)

    async def revert_retirement(self, member_id: int) -> None:
        """Undo a replacement that a release before 0.4.0 began on another disk, and did not finish."""
        while True:
            try:
                members = await self._list_members()
                if not any(member.id == member_id and member.is_retired for member in members):
                    return
                for member in members:
                    if member.is_learner and member.peer_url == self._peer_url:
                        await self._change_membership("MemberRemove", id=member.id)
                await self._change_membership("MemberUpdate", id=member_id, peer_urls=[self._peer_url])
            except EtcdError as error:
                await self._handle_error(error)

    async def _advance_eviction(self, members: Sequence[EtcdMember]) -> None:
        await self._change_membership(
            "MemberRemove", id=plan_eviction(members, self._config.node_count).member_id
        )

    def _find_own_member(self, members: Sequence[EtcdMember]) -> EtcdMember | None:
        return next((each for each in members if each.name == self._name and not each.is_retired), None)

    async def _check_not_superseded(self, members: Sequence[EtcdMember], last_peer_url: str) -> None:
        """If the disk last ran at this address and the member has another, the node has moved away."""
        address, member = get_address(self._peer_url), self._find_own_member(members)
        has_moved_away = (
            member
            and not member.is_learner
            and get_address(member.peer_url) != address == get_address(last_peer_url)
        )
        indexes = range(self._config.node_count)
        process_ids = await asyncio.gather(
            *(self._get_process_id(index, self._config.node_index) for index in indexes)
        )
        if has_moved_away or set(process_ids) - {None, self._process_id}:
            raise ConfigurationError(
                f"another machine has taken over node {self._config.node_index}"
                + (f", whose etcd member is at {get_address(member.peer_url)}" if member else "")
                + f". The cluster is unchanged. To move the node to {address}, stop that machine, run "
                "'fedkin cluster move', and start this one on an empty data directory"
            )

    async def _get_process_id(self, peer_index: int, node_index: int) -> str | None:
        with suppress(PeerError):
            request = GetProcessId(node_index)
            process_id, _ = await self._peers.call(peer_index, request, str, timeout_s=_CALL_TIMEOUT_S)
            return process_id or None
        return None

    async def _handle_process_id_request(
        self, request: GetProcessId, buffers: Sequence[object]
    ) -> tuple[str, Sequence[bytes]]:
        if (index := request.node_index) == self._config.node_index:
            return self._process_id, ()
        return await self._get_process_id(index, index) or "", ()

    async def _get_raft_index(self) -> int:
        return int((await self._remote.call("Maintenance/Status", self._timeouts.response_s)).raft_index)

    async def _get_revision(self) -> int:
        # The member of a frozen node would use up the timeout. If no node is alive, this changes nothing.
        for _ in range(self._config.node_count - 1):
            if not self._peers.is_alive(self._remote_index):
                self._remote_index = next(self._remote_indexes)
        return await self._remote.get_committed_revision(self._timeouts.commit_s)

    async def _list_members(self) -> list[EtcdMember]:
        # In etcd 3.4 MemberList is a local read. The linearizable read before it makes it current.
        await self._get_revision()
        response = await self._remote.call("Cluster/MemberList", self._timeouts.response_s)
        return [
            EtcdMember(
                item.id,
                item.name,
                get_plain_url(url := item.peer_urls[0]),
                item.is_learner,
                parse_replaced_id(url),
            )
            for item in response.members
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
        self._remote_index = next(self._remote_indexes)
        await asyncio.sleep(_RETRY_INTERVAL_S)
