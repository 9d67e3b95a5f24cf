"""Runs the history's maintenance and its scrub."""

import asyncio
import math
import random
import sqlite3
import threading
import time

import structlog

from fedkin.ledger.history.journal import read_journal
from fedkin.ledger.history.pacing import Pacer
from fedkin.ledger.history.piece import DamagedPieceError
from fedkin.ledger.history.store import HistoryStore
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.ledger.replica import HistoryIncompleteError, Replica
from fedkin.protocol.errors import ConfigurationError, UnavailableError
from fedkin.protocol.files import SHORTAGE_ERRORS
from fedkin.server.state.context import NodeContext

_POLL_INTERVAL_S = 1.0
_RETRY_DELAY_S = 5.0
_MIN_FAILURE_COUNT = 2
_UNREADABLE_HINT = "if it repeats, restart this node while the others serve. Back up a single node first"
_IDLE_TIME_RATIO = 50
"""A check of many federations' pieces is followed by a pause of this many times its CPU time."""
_MAX_PAUSE_S = 5.0
_MAX_WORK_PAUSE_S = 0.1
"""Between two steps. A long step has paused by itself."""
_GOLDEN_RATIO = 1.618
_SCRUB_INTERVAL_S = 5.0
_MIN_SCRUB_COST_BYTES = 2 * 2**20
"""It bounds the CPU time for the small pieces of many federations."""

_logger = structlog.get_logger()


async def maintain_history(context: NodeContext) -> None:
    maintenance = context.replica.database.history_maintenance

    stop_event = threading.Event()
    maintenance.journal_fraction = 1 - context.config.node_index * _GOLDEN_RATIO % 1 / 2

    def run_step() -> float:
        """Return the pause after it."""
        started_at_s = time.thread_time()
        had_work = maintenance.run_step(
            has_space=not context.fragments.is_full,
            has_all_models=_is_history_complete(context.replica),
            pause=Pacer(stop_event).pause_if_due,
        )
        cpu_time_s = time.thread_time() - started_at_s
        return (
            min(cpu_time_s, _MAX_WORK_PAUSE_S)
            if had_work
            else max(_POLL_INTERVAL_S, _IDLE_TIME_RATIO * cpu_time_s)
        )

    failure_count = 0
    while True:
        try:
            pause_s = min(await asyncio.to_thread(run_step), _MAX_PAUSE_S)
            maintenance.last_error = None
        except asyncio.CancelledError:
            stop_event.set()
            raise
        except (OSError, sqlite3.OperationalError, UnavailableError) as error:
            _logger.warning("history_maintenance_failed", cause=str(error))
            maintenance.last_error, pause_s = str(error), _RETRY_DELAY_S
            failure_count = failure_count + 1 if _can_replace_earlier_history(context, error) else 0
            # Nodes wait for different times, so that two with damage do not exit at once.
            if failure_count >= _MIN_FAILURE_COUNT + context.config.node_index:
                context.replica.database.report_unreadable_file(str(error))
        await asyncio.sleep(pause_s)


def _can_replace_earlier_history(context: NodeContext, error: Exception) -> bool:
    """Whether an earlier release's file is damaged, and the other nodes serve without this one.

    That file has no ranges that a peer could repair, so the node needs a new ledger.
    """
    earlier = context.replica.database.history.store.view.earlier_history
    if not (earlier and isinstance(error, DamagedPieceError) and error.path == earlier.path):
        return False
    statuses = context.peers.get_serving_nodes()
    statuses.pop(context.config.node_index, None)
    intact_count = sum(each.has_quorum and not each.has_history_gap for each in statuses.values())
    return intact_count >= get_quorum_size(context.peers.node_count)


async def scrub_history(replica: Replica, bytes_per_s: float) -> None:
    """Verify every file again and again."""
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(_scrub_state(replica, bytes_per_s))
        tasks.create_task(_scrub_journal(replica, bytes_per_s))
        tasks.create_task(_scrub_pieces(replica.database.history.store, bytes_per_s))


async def verify_history(replica: Replica) -> None:
    """Read every file once, at full speed. Raises `ConfigurationError` for damage without a repair."""
    try:
        await _verify_state(replica, math.inf)
    except sqlite3.DatabaseError as error:
        raise ConfigurationError(f"it cannot read ledger.sqlite ({error}): restart it") from error
    await _verify_journal(replica)
    await _verify_pieces(replica.database.history.store, math.inf)


async def _scrub_state(replica: Replica, bytes_per_s: float) -> None:
    while True:
        await asyncio.sleep(_SCRUB_INTERVAL_S)
        try:
            await _verify_state(replica, bytes_per_s)
        except sqlite3.DatabaseError as error:
            _logger.warning("ledger_unreadable", cause=str(error), hint=_UNREADABLE_HINT)


async def _verify_state(replica: Replica, bytes_per_s: float) -> None:
    """The next checkpoint rewrites damaged rows from memory, which a restart could not."""
    steps = replica.database.iterate_state_checks()
    while (size_bytes := await asyncio.to_thread(next, steps, None)) is not None:
        await asyncio.sleep(max(size_bytes, _MIN_SCRUB_COST_BYTES) / bytes_per_s)


async def _scrub_journal(replica: Replica, bytes_per_s: float) -> None:
    """Its damage costs a start the whole ledger, so it does not wait for a pass over the pieces."""
    store = replica.database.history.store
    while True:
        await asyncio.sleep(_SCRUB_INTERVAL_S + store.view.manifest.journal.size_bytes / bytes_per_s)
        await _verify_journal(replica)


async def _verify_journal(replica: Replica) -> None:
    store = replica.database.history.store
    journal = store.view.manifest.journal
    try:
        await asyncio.to_thread(read_journal, store.directory, journal)
    except (OSError, ValueError) as error:
        _raise_shortage(error)
        if journal.name == store.view.manifest.journal.name:
            _logger.error("history_damaged", cause=str(error))
            replica.database.history_maintenance.request_new_journal()


async def _scrub_pieces(store: HistoryStore, bytes_per_s: float) -> None:
    while True:
        await asyncio.sleep(_SCRUB_INTERVAL_S)
        await _verify_pieces(store, bytes_per_s)


async def _verify_pieces(store: HistoryStore, bytes_per_s: float) -> None:
    """The order is random, so that restarts starve no file."""
    for piece in random.sample(pieces := store.view.list_pieces(), len(pieces)):
        try:
            await asyncio.to_thread(piece.verify_file)
        except DamagedPieceError as error:
            _raise_shortage(error.__cause__)
            store.report_damage(error)
        await asyncio.sleep(max(piece.info.size_bytes, _MIN_SCRUB_COST_BYTES) / bytes_per_s)


def _raise_shortage(error: BaseException | None) -> None:
    """It is no damage, and the file is not verified either."""
    if isinstance(error, OSError) and error.errno in SHORTAGE_ERRORS:
        raise error


def _is_history_complete(replica: Replica) -> bool:
    try:
        replica.check_history_complete()
    except HistoryIncompleteError:
        return False
    return True
