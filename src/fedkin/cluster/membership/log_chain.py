"""One `Log` over the logs of successive generations. See journal/resize.md."""

import asyncio
import secrets
import time
from collections.abc import AsyncGenerator, Callable, Sequence
from contextlib import AsyncExitStack, aclosing, suppress

import structlog
from msgspec.structs import replace

from fedkin.cluster.config import Member, NodeConfig
from fedkin.cluster.generations import (
    derive_config,
    get_inactive_members,
    is_member_of,
    list_linked_members,
    list_logged_configurations,
)
from fedkin.cluster.membership.disk_identity import save_disk_identity
from fedkin.cluster.membership.log_client import connect_to_log
from fedkin.cluster.membership.log_directories import remove_unused_logs, save_members, verify_founder
from fedkin.cluster.membership.membership import Membership
from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S, Peers, PeerStatus
from fedkin.ledger.log.interface import (
    RETRY_DELAY_S,
    Log,
    LogTrimmedError,
    LogUnavailableError,
    NodeRemovedError,
)
from fedkin.ledger.placement.configuration import Configuration
from fedkin.ledger.placement.durability import get_quorum_size, get_quorum_value
from fedkin.ledger.replica import Replica
from fedkin.ledger.rules.resize import is_acting
from fedkin.ledger.state import ClusterState
from fedkin.protocol.errors import ConfigurationError

_MAX_SEAL_DELAY_S = 1.0
"""A node that applies no entry for this long, while a peer is in a later generation, takes a snapshot."""
_RESTART_DELAY_S = 2.0
_LOST_MEMBER_ERROR = (
    "it has lost its member of the next log, and waits for a quorum of the others. If most have lost theirs, "
    "run 'fedkin cluster resize --cancel', and repeat the resize"
)

_logger = structlog.get_logger()


class LogChain:
    """Runs this node's member of each log that the ledger's state names, and uses the current one.

    `first_membership` is that of node.toml, which has checked the disk before the ledger was opened.
    """

    def __init__(
        self, config: NodeConfig, peers: Peers, replica: Replica, first_membership: Membership
    ) -> None:
        self.memberships = {config.generation: first_membership}
        self.synced_status = PeerStatus()
        """It has the generations of the checkpoint."""
        self.target_error = ""
        self._config, self._peers, self._replica = config, peers, replica
        self._logs: dict[int, Log] = {}
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self._linked_step: tuple[int, int, int] | None = None
        self._start_id = 2**39 + secrets.randbits(39)
        self._is_snapshot_required = False
        self._opened_generation = self._oldest_stored_generation = 0
        self._subscription: asyncio.Timeout | None = None

    @property
    def has_configuration(self) -> bool:
        """False while the state is older than node.toml, as on the empty disk of an added node.

        A machine of an earlier generation gets that node.toml only after the seal, so its state needs it too.
        """
        config, cluster = self._config, self._cluster
        if config.member.first_generation < config.generation:
            return cluster.configuration.generation >= config.generation
        return cluster.last_generation >= config.generation

    @property
    def is_removed(self) -> bool:
        """Whether neither the current configuration nor a target has this node."""
        cluster = self._cluster
        last_configuration = cluster.resize.target if cluster.resize else cluster.configuration
        return (
            self.has_configuration
            and not is_member_of(self._config, last_configuration)
            and not is_member_of(self._config, cluster.configuration)
        )

    @property
    def is_acting(self) -> bool:
        """False on a removed node, and on the one of a replaced node's two machines that stands by."""
        config = self._config
        return not self.is_removed and is_acting(
            self._cluster, config.node_index, config.member.first_generation
        )

    @property
    def membership(self) -> Membership | None:
        """That in the current configuration."""
        if not is_member_of(self._config, self._cluster.configuration):
            return None
        return self.memberships.get(self._cluster.configuration.generation)

    @property
    def has_empty_disk(self) -> bool:
        """Whether the node has no ledger, and neither a member of a log nor a bootstrap."""
        return not self._cluster.position and self.memberships[self._config.generation].is_rejoining

    @property
    def _cluster(self) -> ClusterState:
        return self._replica.state.cluster

    @property
    def incarnation(self) -> int:
        """A node without a member has no witnesses of its disk, so each start counts as a new disk."""
        number = self.membership.incarnation if self.membership else self._start_id
        return (self._cluster.configuration.generation << 40) + number

    def is_voting(self, generation: int) -> bool:
        membership = self.memberships.get(generation)
        return generation in self._logs and membership is not None and membership.is_voting

    def get_timeline_id(self) -> str | None:
        return self.membership.get_timeline_id() if self.membership else None

    async def wait_until_unneeded(self) -> None:
        """Return once this node is removed, and another confirms that its log and data are not needed."""
        is_postponed = False
        while True:
            cluster = self._cluster
            if self.is_removed and any(
                index != self._config.node_index
                and status.last_generation >= cluster.last_generation
                and status.oldest_generation >= cluster.configuration.generation
                for index, status in self._peers.get_statuses().items()
            ):
                if not self.may_have_last_copies():
                    return
                if not is_postponed:
                    is_postponed = True
                    _logger.info("erasure_postponed", until="a quorum of other nodes has all uploads")
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    def update_peers(self) -> None:
        """Call it after each change of the state."""
        cluster = self._cluster
        step_position = cluster.resize.step_position if cluster.resize else 0
        step = cluster.configuration.generation, cluster.last_generation, step_position
        if step != self._linked_step and self.has_configuration:
            self._linked_step = step
            self._peers.set_members(list_linked_members(self._config, cluster), cluster.node_count)
            self._peers.set_inactive_members(*get_inactive_members(self._config, cluster))

    def link_later_members(self, generation: int, members: Sequence[Member]) -> None:
        """Link to the machines of a generation that neither node.toml nor the ledger has, to get a snapshot.

        A disk with data gains no node index: with a quorum of its own generation, it exits unchanged.
        """
        config, peers = self._config, self._peers
        generations = [each.first_generation for each in members[config.node_index :][:1]]
        is_later = generation > max(config.generation, self._cluster.last_generation)
        if is_later and generations == [config.member.first_generation]:
            known = peers.members[: peers.linked_count]
            linked = [*members, *known[len(members) :]]
            peers.set_members(linked if self.has_empty_disk else linked[: len(known)], peers.node_count)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._detect_missed_seal())
            while True:
                await self._sync_generations()
                for configuration in self._list_usable_configurations():
                    if configuration.generation not in self._tasks:
                        self._tasks[configuration.generation] = tasks.create_task(
                            self._run_log(configuration)
                        )
                await asyncio.sleep(RETRY_DELAY_S if self._cluster.resize else HEARTBEAT_INTERVAL_S)

    async def wait_until_joined(self) -> None:
        """Return once `subscribe` can either deliver entries or demand a snapshot."""
        await _wait_until(lambda: self._has_log() or self._is_behind() or self.is_removed)

    def needs_snapshot(self) -> bool:
        """False if the peer that was past a seal is gone, since the old log may still deliver that seal."""
        return self._is_snapshot_required or self._is_behind()

    async def append(self, entry: bytes, timeout_s: float) -> None:
        deadline = time.monotonic() + timeout_s
        log, _ = await self._get_log(timeout_s / 2, self._is_open)
        await log.append(entry, deadline - time.monotonic())

    async def subscribe(self, after_position: int) -> AsyncGenerator[tuple[int, bytes], None]:
        """Follow the current log. The caller subscribes again after a seal."""
        await _wait_until(lambda: not self.is_removed and (self._has_log() or self._is_behind()))
        configuration, self._is_snapshot_required = self._cluster.configuration, True
        if self._has_log():
            log = self._logs[configuration.generation]
            async with aclosing(log.subscribe(after_position - configuration.base_position)) as entries:
                with suppress(TimeoutError):
                    while True:
                        try:
                            async with asyncio.timeout(None) as self._subscription:
                                position, entry = await anext(entries)
                        finally:
                            self._subscription = None
                        yield configuration.base_position + position, entry
        self._is_snapshot_required = False
        raise LogTrimmedError(f"the log of generation {configuration.generation} is sealed")

    async def get_committed_position(self, timeout_s: float) -> int:
        log, base_position = await self._get_log(timeout_s, self._has_log)
        return base_position + await log.get_committed_position(timeout_s)

    async def trim(self, position: int) -> None:
        log, base_position = await self._get_log(0, self._has_log)
        if position > base_position:
            await log.trim(position - base_position)

    async def purge(self, position: int) -> None:
        """Return once no log file of this node holds an entry up to `position`."""
        while True:
            await _wait_until(
                lambda: (
                    self._oldest_stored_generation == self._cluster.configuration.generation
                    and self._has_log()
                )
            )
            configuration = self._cluster.configuration
            if not self.membership or position <= configuration.base_position:
                return
            task = asyncio.create_task(self.membership.purge_log(position - configuration.base_position))
            try:
                while self._cluster.configuration.generation == configuration.generation:
                    if (await asyncio.wait([task], timeout=RETRY_DELAY_S))[0]:
                        return task.result()
            finally:
                task.cancel()

    async def close(self) -> None:
        """The cancellation of `run` closes the logs."""

    async def _get_log(self, timeout_s: float, is_usable: Callable[[], bool]) -> tuple[Log, int]:
        """Return the current log and its base position."""
        deadline = time.monotonic() + timeout_s
        while not self.is_removed:
            configuration = self._cluster.configuration
            if is_usable():
                return self._logs[configuration.generation], configuration.base_position
            if time.monotonic() >= deadline:
                raise LogUnavailableError(f"the log of generation {configuration.generation} is not open")
            await asyncio.sleep(RETRY_DELAY_S)
        raise NodeRemovedError(f"a resize has removed node {self._config.node_index}")

    def may_have_last_copies(self) -> bool:
        """A cancelled replacement has counted as a holder, without a conversion that copies its uploads."""
        config, cluster = self._config, self._cluster
        if (
            not self.is_removed
            or config.node_index >= cluster.node_count
            or config.member.first_generation <= cluster.configuration.generation
        ):
            return False
        complete_count = sum(
            index != config.node_index
            and status.applied_position >= cluster.position
            and not (status.repair_backlog or status.lost_upload_count)
            for index, status in self._peers.get_serving_nodes().items()
        )
        return complete_count < get_quorum_size(cluster.node_count)

    def _has_log(self) -> bool:
        return self.has_configuration and self._cluster.configuration.generation in self._logs

    def _is_open(self) -> bool:
        """A log's first entry waits until the state at the seal survives any minority of its members."""
        cluster, configuration = self._cluster, self._cluster.configuration
        if self._opened_generation != configuration.generation:
            statuses = (self._peers.get_status(index) or PeerStatus() for index in range(cluster.node_count))
            synced_position = get_quorum_value(status.synced_position for status in statuses)
            if max(synced_position, cluster.position - 1) < configuration.base_position:
                return False
            self._opened_generation = configuration.generation
        return self._has_log()

    def _is_behind(self) -> bool:
        """Whether a peer's checkpoint has a configuration that this node lacks."""
        statuses = self._peers.get_statuses().values()
        if not self.has_configuration:
            has_peer = any(status.last_generation >= self._config.generation for status in statuses)
            return has_peer or self._config.node_count == 1  # The attempt reports the missing ledger.
        return any(status.generation > self._cluster.configuration.generation for status in statuses)

    def _is_pending_target(self, configuration: Configuration) -> bool:
        return self.has_configuration and configuration.generation > self._cluster.configuration.generation

    def _list_usable_configurations(self) -> list[Configuration]:
        """Return those whose logs this node may open now."""
        config, cluster = self._config, self._cluster
        if not self.has_configuration:
            # Its vote may be needed before any peer can export a snapshot.
            has_member = config.node_count > 1 and self.memberships[config.generation].has_member
            return [replace(config.configuration, generation=config.generation)] if has_member else []
        if self.has_empty_disk and self._peers.linked_count > config.node_count:
            return []  # See `link_later_members`.
        founder_ids = cluster.resize.founder_ids if cluster.resize else {}
        return [
            each
            for each in list_logged_configurations(cluster)
            if (
                is_member_of(config, each)
                and (config.node_index in founder_ids or not self._is_pending_target(each))
            )
            or (each.generation == cluster.configuration.generation and not self.is_removed)
        ]

    async def _sync_generations(self) -> None:
        """Write a checkpoint after each change of the configuration, and then delete the unused logs."""
        cluster, configuration = self._cluster, self._cluster.configuration
        used = [each.generation for each in list_logged_configurations(cluster)]
        status = PeerStatus(
            generation=cluster.configuration.generation,
            last_generation=cluster.last_generation,
            oldest_generation=used[0],
        )
        known = {*self.memberships, *self._tasks}
        unused = [each for each in known if each <= status.last_generation and each not in used]
        if (status != self.synced_status or unused) and await self._replica.write_checkpoint():
            self.synced_status = status
            for generation in unused:
                if membership := self.memberships.pop(generation, None):
                    membership.stop_answering()
                if task := self._tasks.pop(generation, None):
                    task.cancel()
                    await asyncio.wait([task])
                self.target_error = ""
            if self.has_configuration:
                with suppress(OSError):  # The logs and the saved members identify the disk too.
                    await asyncio.to_thread(save_disk_identity, self._config)
            if configuration.generation and is_member_of(self._config, configuration):
                await asyncio.to_thread(save_members, self._config, configuration)
            await asyncio.to_thread(remove_unused_logs, self._config, status.last_generation, used)
            self._oldest_stored_generation = used[0]

    async def _detect_missed_seal(self) -> None:
        while True:
            position, was_behind = self._cluster.position, self._is_behind()
            await asyncio.sleep(_MAX_SEAL_DELAY_S)
            if was_behind and position == self._cluster.position and self._subscription:
                self._subscription.reschedule(0)

    async def _run_log(self, configuration: Configuration) -> None:
        """A failure of a target's member must not stop a node that serves the current configuration."""
        while True:
            try:
                async with AsyncExitStack() as resources:
                    await self._open_log(configuration, resources)
            except (ConfigurationError, OSError) as error:
                if not self._is_pending_target(configuration):
                    raise
                self.memberships.pop(configuration.generation, None)
                self.target_error = str(error)
                _logger.error("resize_blocked", cause=str(error))
                await asyncio.sleep(_RESTART_DELAY_S)

    async def _open_log(self, configuration: Configuration, resources: AsyncExitStack) -> None:
        """Keep the log in `_logs` until cancelled."""
        config, generation = derive_config(self._config, configuration), configuration.generation
        if not is_member_of(self._config, configuration):
            self._logs[generation] = await connect_to_log(config, self._peers, resources)
            resources.callback(self._logs.pop, generation)
            await asyncio.Future()
        if (resize := self._cluster.resize) and self._is_pending_target(configuration):
            await asyncio.to_thread(verify_founder, config, resize.founder_ids.get(config.node_index, ""))
            self.memberships.pop(generation, None)  # It has read its state before the bootstrap.
        if generation not in self.memberships:
            self.memberships[generation] = await asyncio.to_thread(Membership, config, self._peers)
        membership = self.memberships[generation]
        is_lost = membership.is_rejoining and self._is_pending_target(configuration)
        self.target_error = _LOST_MEMBER_ERROR if is_lost else ""
        resources.push_async_callback(membership.close)
        is_log_unused = membership.was_copied and await self._confirm_pending_target(configuration)
        self._logs[generation] = await membership.join(is_log_unused=is_log_unused)
        resources.callback(self._logs.pop, generation)
        if is_lost:
            self.target_error = ""
        await membership.run()

    async def _confirm_pending_target(self, configuration: Configuration) -> bool:
        """Return whether the current log shows that `configuration` is a target that is not sealed yet."""
        while self._is_pending_target(configuration):
            with suppress(LogUnavailableError):
                position = await self.get_committed_position(_RESTART_DELAY_S)
                while self._cluster.position < position and self._is_pending_target(configuration):
                    await asyncio.sleep(RETRY_DELAY_S)
                return self._is_pending_target(configuration)
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        return False


async def _wait_until(condition: Callable[[], bool]) -> None:
    while not condition():
        await asyncio.sleep(RETRY_DELAY_S)
