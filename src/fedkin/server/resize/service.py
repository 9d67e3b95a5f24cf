"""The admin calls that begin, show and cancel a resize."""

import msgspec

from fedkin.cluster.generations import apply_configured_members
from fedkin.ledger.records import ResizeRecord, ResizeStepRecord
from fedkin.ledger.rules.resize import create_resize, list_converted_nodes
from fedkin.protocol.errors import ConflictError, InvalidRequestError
from fedkin.protocol.resize import NodeProgress, ResizeRequest, ResizeStatus
from fedkin.server.state.context import NodeContext


async def read_resize_status(context: NodeContext) -> ResizeStatus:
    context.check_serving()
    await context.ledger.wait_until_current()
    return get_resize_status(context)


def get_resize_status(context: NodeContext) -> ResizeStatus:
    cluster = context.state.cluster
    current = apply_configured_members(context.config, cluster.configuration)
    target_members = list(cluster.resize.target.members) if cluster.resize else []
    return ResizeStatus(
        current.generation,
        list(current.members),
        cluster.last_generation,
        cluster.resize.step if cluster.resize else None,
        target_members,
        [_get_progress(context, index) for index in range(len(target_members))],
        context.config.node_index,
    )


async def begin_resize(context: NodeContext, request: ResizeRequest) -> ResizeStatus:
    status = await read_resize_status(context)
    if not status.step and request.generation == status.last_generation + 1:
        record = ResizeRecord(request.generation, request.members, status.members)
        _validate_record(context, record)
        await context.ledger.commit(record)
        status = await read_resize_status(context)
    known = (status.generation, status.members), (status.last_generation, status.target_members or None)
    if (request.generation, request.members) not in known:
        raise ConflictError(
            f"cannot begin generation {request.generation}: the last resize has generation "
            f"{status.last_generation}, and {'is running' if status.step else 'has ended'}"
        )
    return status


async def cancel_resize(context: NodeContext, generation: int) -> ResizeStatus:
    context.check_serving()
    await context.ledger.commit(ResizeStepRecord(generation, "cancel"))
    status = await read_resize_status(context)
    if status.generation == generation:
        raise ConflictError(f"the cluster has switched to its {len(status.members)} nodes: resize it again")
    return status


def _validate_record(context: NodeContext, record: ResizeRecord) -> None:
    current, members = record.source_members, record.members
    try:
        new_nodes = create_resize(context.state.cluster, record).new_nodes
        for index in range(len(members)):
            msgspec.structs.replace(context.config, members=members, node_index=index).__post_init__()
    except ValueError as error:
        raise InvalidRequestError(str(error)) from error
    used_addresses = {member.get_address(port) for member in current for port in member.ports}
    for index, member in enumerate(members):
        is_kept = index not in new_nodes
        if is_kept and (member.host, member.ports[:2]) != (current[index].host, current[index].ports[:2]):
            raise InvalidRequestError(
                f"node {index} has another address, so its first_generation must be {record.generation}"
            )
        for address in map(member.get_address, member.ports[2:] if is_kept else member.ports):
            if address in used_addresses:
                raise InvalidRequestError(f"node {index} cannot use {address}, which the cluster uses now")


def _get_progress(context: NodeContext, index: int) -> NodeProgress:
    cluster = context.state.cluster
    resize = cluster.resize
    assert resize
    if resize.step == "joining" and index in resize.replaced_nodes:
        if not (standby := context.peers.get_inactive_statuses().get(index)):
            return NodeProgress(index, "unreachable")
        is_waiting = index in resize.standby_nodes and standby.is_target_voting
        return NodeProgress(index, "waiting" if is_waiting else "joining", error=standby.resize_error)
    if not (status := context.peers.get_status(index)):
        return NodeProgress(index, "unreachable")
    if not (status.is_serving and status.is_target_voting):
        return NodeProgress(index, "joining", error=status.resize_error)
    if status.is_disk_full or status.is_store_stalled:
        return NodeProgress(
            index, "waiting", error="its disk is full or stalled: repair it, or stop the node"
        )
    if index in list_converted_nodes(cluster):
        return NodeProgress(index, "converted")
    if resize.step != "converting":
        return NodeProgress(index, "waiting", error=status.resize_error)
    return NodeProgress(index, "converting", status.unconverted_count, status.resize_error)
