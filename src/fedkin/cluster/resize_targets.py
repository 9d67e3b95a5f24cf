"""Chooses the members of the next resize towards the addresses that an operator has requested. All pure."""

import itertools
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from fedkin.ledger.placement.configuration import create_configuration
from fedkin.ledger.placement.durability import get_fault_tolerance
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.members import Member
from fedkin.protocol.messages import MAX_NODE_COUNT

SECOND_ETCD_PORT_OFFSET = 200
"""A node runs two logs during a resize, so its etcd ports alternate between PORT + 2 and PORT + 202."""


def get_http_address(member: Member) -> str:
    return member.get_address(member.http_port)


def plan_members(
    current: Sequence[Member], requested: Sequence[Member], generation: int, down_nodes: Collection[int] = ()
) -> list[Member] | None:
    """Return None if `current` has the `requested` addresses and zones, in any order.

    One resize changes the node count, or replaces one machine. It also replaces those of `down_nodes`.
    """
    final = _assign_indexes(current, requested, down_nodes)
    used_addresses = set(map(get_http_address, current))
    changed_nodes = [
        node
        for node, member in enumerate(final[: len(current)])
        # A machine with a removed index is erased before it can take another.
        if get_http_address(member) not in used_addresses
    ]
    replaced_nodes = [node for node in changed_nodes if node in down_nodes]
    if len(final) == len(current):
        replaced_nodes = replaced_nodes or changed_nodes[:1]
        if not changed_nodes and [each.zone for each in final] == [each.zone for each in current]:
            return None
    del replaced_nodes[get_fault_tolerance(min(len(current), len(final))) :]
    members = [
        replace(member, first_generation=generation)
        if node >= len(current) or node in replaced_nodes
        else replace(current[node], zone=member.zone)
        for node, member in enumerate(final)
    ]
    return _assign_etcd_ports(current, members)


def _assign_indexes(
    current: Sequence[Member], requested: Sequence[Member], down_nodes: Collection[int]
) -> list[Member]:
    """Return `requested` by node index. A member without a zone keeps the one that it has."""
    node_count, by_address = len(requested), {get_http_address(each): each for each in requested}
    if node_count % 2 == 0 or node_count > MAX_NODE_COUNT:
        raise ConfigurationError(f"{node_count} addresses, expected an odd number up to {MAX_NODE_COUNT}")
    if len(by_address) < node_count:
        raise ConfigurationError("an address is given more than once")
    if node_count == 1 and (address := get_http_address(current[0])) not in by_address:
        raise ConfigurationError(
            f"a cluster of one node keeps node 0, {address}. Replace it while the cluster has three "
            "nodes, or move it with its disk by 'fedkin cluster move'"
        )
    final: dict[int, Member] = {}
    for node, member in enumerate(current):
        if each := by_address.pop(address := get_http_address(member), None):
            each = replace(each, zone=each.zone or (member.zone if node_count > 1 else None))
            if node < node_count:
                final[node] = each
            else:
                by_address[address] = each  # After the new machines, which are available at once.
    free_nodes = sorted(set(range(node_count)) - set(final), key=lambda node: (node not in down_nodes, node))
    final.update(zip(free_nodes, by_address.values(), strict=True))
    members = [final[node] for node in range(node_count)]
    try:
        create_configuration(members)
    except ValueError as error:
        raise ConfigurationError(str(error)) from error
    return members


def _assign_etcd_ports(current: Sequence[Member], members: Sequence[Member]) -> list[Member]:
    used = {(each.host, port) for each in current for port in each.ports}
    used |= {(each.host, port) for each in members for port in each.ports[:2]}
    result = []
    for member in members:
        port = next(
            port
            for port in itertools.count(member.http_port + 2, SECOND_ETCD_PORT_OFFSET)
            if used.isdisjoint([(member.host, port), (member.host, port + 1)])
        )
        if port >= 65535:
            raise ConfigurationError(f"{get_http_address(member)} needs the port {port + 1}, above 65535")
        used |= {(member.host, port), (member.host, port + 1)}
        result.append(replace(member, etcd_client_port=port, etcd_peer_port=port + 1))
    return result
