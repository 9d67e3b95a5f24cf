"""Ends a rolling upgrade by raising the cluster's level."""

from collections.abc import Sequence

import structlog

from fedkin.ledger.levels import MAX_LEVEL
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import LevelRecord
from fedkin.ledger.rules.levels import list_unprepared_nodes
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.messages import NodeStatus
from fedkin.server.state.context import NodeContext

_logger = structlog.get_logger()


async def finalize_upgrade(context: NodeContext, nodes: Sequence[NodeStatus]) -> None:
    """Raises `ConflictError` unless all `nodes` are ready and support the next level, or none supports it.

    A node is ready only after it has reported its release. Any other may have been changed meanwhile.
    """
    cluster = context.state.cluster
    level = cluster.level + 1
    if max(MAX_LEVEL, *(node.max_level for node in nodes)) < level:
        return
    if cluster.resize:
        raise ConflictError("a resize is in progress: wait for its end, or cancel it")
    if indexes := list_unprepared_nodes(cluster, level):
        raise ConflictError(f"the nodes {indexes} have not reported a release of level {level}: upgrade them")
    if indexes := [node.index for node in nodes if node.state != "ready"]:
        raise ConflictError(f"the nodes {indexes} are not ready: wait until the status shows them as ready")
    outcome = await context.ledger.commit(LevelRecord(level))
    if outcome.verdict is Verdict.PREDECESSOR_CHANGED:
        raise ConflictError(
            f"level {level} is rejected: a resize has begun, or a node has a new disk or release"
        )
    _logger.info("upgrade_finalized", level=level)
