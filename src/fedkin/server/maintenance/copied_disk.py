"""Suspends the federations of a cluster that has started from copies of its data directories."""

from contextlib import suppress

import structlog

from fedkin.cluster.membership.membership import Membership
from fedkin.ledger.records import CopiedDiskRecord
from fedkin.protocol.errors import OutcomeUnknownError, UnavailableError
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import compute_counter_floor, get_time_ms

_logger = structlog.get_logger()


async def confirm_disk(context: NodeContext, membership: Membership) -> None:
    """Return once the ledger has taken a start from copies into account. Call it before the node serves."""
    timeline_id = membership.restored_timeline_id
    while timeline_id and context.state.cluster.restored_timeline_id != timeline_id:
        with suppress(UnavailableError, OutcomeUnknownError):
            await context.ledger.commit(
                CopiedDiskRecord(
                    context.config.node_index,
                    context.state.cluster.restore_count,
                    compute_counter_floor(),
                    get_time_ms(),
                    timeline_id,
                )
            )
    if membership.was_copied:
        _logger.warning("copied_disk_detected", suspended_federations=context.state.list_suspended_names())
