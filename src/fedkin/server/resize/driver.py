"""This node's part of a resize. The ledger has all its state, so a restart continues it."""

import asyncio
import math
import shutil
import time
from collections.abc import Collection
from contextlib import suppress

import structlog

from fedkin.cluster.generations import derive_config, is_member_of
from fedkin.cluster.membership.log_chain import LogChain
from fedkin.cluster.membership.log_directories import create_founder
from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S, RECONNECT_TICK_COUNT
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.placement.configuration import Configuration, Resize
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.ledger.records import ConvertedRecord, FounderRecord, ResizeStepRecord, StandbyRecord
from fedkin.protocol.errors import ConfigurationError, OutcomeUnknownError, UnavailableError
from fedkin.server.holder.catch_up import CatchUp
from fedkin.server.holder.conversion import Conversion
from fedkin.server.holder.copier import LOST_RETRY_INTERVAL_S
from fedkin.server.maintenance.history import verify_history
from fedkin.server.maintenance.scrubbing import scrub_fragments
from fedkin.server.resize.planner import ABSENCE_TIMEOUT_S, plan_step
from fedkin.server.state.context import NodeContext

_RETRY_DELAY_S = 1.0
_LOST_UPLOAD_TIMEOUT_S = 3 * LOST_RETRY_INTERVAL_S
"""Another node retries an upload that it could not read, and then this one does."""

_logger = structlog.get_logger()


class ResizeDriver:
    def __init__(
        self, context: NodeContext, logs: LogChain, conversion: Conversion, catch_up: CatchUp
    ) -> None:
        self._catch_up = catch_up
        self._context, self._logs, self._conversion = context, logs, conversion
        self._error = ""
        self._standby_lost_ids: frozenset[int] = frozenset()
        self._seen_at: dict[int, float] = {}

    @property
    def error(self) -> str:
        return self._error or self._logs.target_error

    @property
    def is_target_voting(self) -> bool:
        resize = self._context.state.cluster.resize
        return resize is not None and self._logs.is_voting(resize.target.generation)

    @property
    def is_target_repaired(self) -> bool:
        resize = self._context.state.cluster.resize
        return bool(resize and (copier := self._catch_up.find_copier(resize.target)) and copier.is_repaired)

    def count_unconverted_uploads(self) -> int:
        resize = self._context.state.cluster.resize
        return (
            self._conversion.get_progress(resize.target)[0] if resize and resize.step == "converting" else 0
        )

    async def run(self) -> None:
        while True:
            step_id, started_at = self._get_step_id(), time.monotonic()
            async with asyncio.TaskGroup() as tasks:
                preparation = tasks.create_task(self._prepare_repeatedly())
                while step_id == self._get_step_id():
                    if step_id:
                        await self._advance_resize(started_at)
                    await asyncio.sleep(HEARTBEAT_INTERVAL_S)
                preparation.cancel()
            self._error = ""
            if not step_id:
                self._seen_at.clear()

    def _get_step_id(self) -> tuple[str, int] | None:
        resize = self._context.state.cluster.resize
        return (resize.step, resize.step_position) if resize else None

    async def _advance_resize(self, step_started_at: float) -> None:
        """The first node with a quorum does it. A second one at the same time does no harm.

        If no node has one, any may suspend: the log has the vote of a superseded machine, which serves again.
        """
        context, statuses = self._context, self._context.peers.get_statuses()
        waited_s = self._measure_wait_s(statuses, step_started_at)
        first_node = next((index for index in statuses if statuses[index].has_quorum), None)
        may_suspend = first_node is None and context.is_serving and context.is_member
        may_suspend = may_suspend and waited_s >= ABSENCE_TIMEOUT_S
        if first_node != context.peers.node_index and not may_suspend:
            return
        record = plan_step(context.state.cluster, statuses, waited_s)
        if record and record.action == "convert" and not self._are_standbys_linked():
            return
        if record and (record.action == "suspend" or not may_suspend):
            with suppress(UnavailableError, OutcomeUnknownError):
                if (await context.ledger.commit(record)).verdict is Verdict.APPLIED:
                    _logger.info("resize_advanced", generation=record.generation, action=record.action)

    def _are_standbys_linked(self) -> bool:
        """A `StandbyRecord` needs only outbound connections, and its machine or disk may fail later."""
        resize, statuses = self._context.state.cluster.resize, self._context.peers.get_inactive_statuses()
        assert resize
        standbys = [statuses.get(node) for node in resize.replaced_nodes]
        return all(
            each and each.is_target_voting and each.is_repaired and not each.resize_error for each in standbys
        )

    def _measure_wait_s(self, reachable_nodes: Collection[int], step_started_at: float) -> float:
        """Return `waited_s` of `plan_step`. A replaced node's machine changes with the step."""
        resize, now = self._context.state.cluster.resize, time.monotonic()
        if not resize or resize.step == "sealed":
            return now - step_started_at
        times = [step_started_at] * bool(resize.replaced_nodes)
        for node in range(resize.target.node_count):
            if node in reachable_nodes:
                self._seen_at[node] = now
            else:
                times.append(self._seen_at.setdefault(node, now))
        return now - max(times, default=now)

    async def _prepare_repeatedly(self) -> None:
        context = self._context
        while (resize := context.state.cluster.resize) and resize.step != "sealed":
            try:
                with suppress(UnavailableError, OutcomeUnknownError):
                    if is_member_of(context.config, resize.target):
                        await self._prepare_target(resize)
                    return
            except (ConfigurationError, OSError) as error:
                if not self._error:
                    _logger.error("resize_blocked", cause=str(error))
                self._error = str(error)
            await asyncio.sleep(_RETRY_DELAY_S)

    async def _prepare_target(self, resize: Resize) -> None:
        context, target, index = self._context, resize.target, self._context.config.node_index
        is_converting, step_position = resize.step == "converting", resize.step_position
        if index in resize.new_nodes and not is_converting:
            await self._check_inbound_links(resize.source)
        if index not in resize.founder_ids:
            await self._check_space(target)
            await context.replica.sync_history()
            founder_id = await asyncio.to_thread(create_founder, derive_config(context.config, target))
            await context.ledger.commit(FounderRecord(target.generation, index, founder_id))
        self._error = ""
        is_replacement = index in resize.replaced_nodes
        if is_replacement and not is_converting:
            await self._copy_as_standby()
            await context.ledger.commit(StandbyRecord(target.generation, index, step_position))
        elif is_converting:
            while not (incarnation := context.incarnation):
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            if target.node_count < resize.source.node_count and not is_replacement:
                await self._verify_kept_copies(resize)
            await self._conversion.convert_fragments(target)
            if is_replacement and not self._catch_up.list_lost_ids() <= self._standby_lost_ids:
                # The old machine may have their last copies, and the switch would erase it.
                await context.ledger.commit(ResizeStepRecord(target.generation, "suspend", step_position))
                return
            # After a restart, the checkpoint alone must suffice to start the target's member.
            await context.replica.sync_history()
            record = ConvertedRecord(target.generation, index, incarnation, step_position)
            await context.ledger.commit(record)

    async def _verify_kept_copies(self, resize: Resize) -> None:
        """The switch erases other copies, so damage must be found while they can still repair it."""
        await verify_history(self._context.replica)
        if resize.target.layout_tag == resize.source.layout_tag:  # Otherwise all fragments are built anew.
            await scrub_fragments(self._context.fragments, math.inf)

    async def _copy_as_standby(self) -> None:
        """This machine cannot read from the one that it replaces, so the other nodes must repair first."""
        while not self._catch_up.is_repaired:
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        deadline = time.monotonic() + _LOST_UPLOAD_TIMEOUT_S
        while self._catch_up.lost_ids and time.monotonic() < deadline:
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
            if not all(each.is_repaired for each in self._context.peers.get_serving_nodes().values()):
                deadline = time.monotonic() + _LOST_UPLOAD_TIMEOUT_S
        self._standby_lost_ids = self._catch_up.lost_ids

    async def _check_inbound_links(self, source: Configuration) -> None:
        """A new machine that only connects outward would count as failed from the switch on."""
        context, quorum_size = self._context, get_quorum_size(source.node_count)
        for _ in range(2 * RECONNECT_TICK_COUNT):
            if (
                len(context.peers.list_subscribed_nodes().intersection(range(source.node_count)))
                >= quorum_size
            ):
                return
            await context.ledger.wait_until_current()  # Otherwise the other nodes may be down.
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        address = (member := context.config.member).get_address(member.peer_port)
        raise ConfigurationError(f"no quorum of the nodes has connected to its peer_port, {address}")

    async def _check_space(self, target: Configuration) -> None:
        context, config = self._context, self._context.config
        required_bytes = await self._conversion.estimate_space_bytes(target)
        stored_bytes = context.fragments.space.size_bytes
        if target.layout_tag == context.state.cluster.configuration.layout_tag:
            required_bytes -= stored_bytes
        usage = await asyncio.to_thread(shutil.disk_usage, config.data_path)
        free_bytes = usage.free - config.disk_reserve_bytes
        if config.max_fragment_bytes:
            free_bytes = min(free_bytes, config.max_fragment_bytes - stored_bytes)
        if required_bytes > (free_bytes := max(free_bytes, 0)):
            raise ConfigurationError(
                f"its fragments need {required_bytes:,} further bytes, but disk_reserve_bytes and "
                f"max_fragment_bytes leave {free_bytes:,}"
            )
