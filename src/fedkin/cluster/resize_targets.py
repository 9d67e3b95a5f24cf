"""Chooses the members of the next resize towards the addresses that an operator has requested. All pure."""

import itertools
from collections import Counter
from collections.abc import Collection, Hashable, Iterator, Sequence

from msgspec.structs import replace

from fedkin.ledger.placement.configuration import create_configuration
from fedkin.ledger.placement.durability import get_fault_tolerance, get_quorum_size
from fedkin.ledger.placement.grid import create_node_mask
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.members import Member
from fedkin.protocol.messages import MAX_NODE_COUNT

SECOND_ETCD_PORT_OFFSET = 200
"""A node runs two logs during a resize, so its etcd ports alternate between PORT + 2 and PORT + 202."""
_MAX_FAILED_SET_COUNT = 64
"""It bounds the search in a large cluster with many zones."""


def get_http_address(member: Member) -> str:
    return member.get_address(member.http_port)


def plan_members(
    current: Sequence[Member], requested: Sequence[Member], generation: int, down_nodes: Collection[int] = ()
) -> list[Member] | None:
    """Return None if `current` has the `requested` addresses and zones, in any order.

    One resize changes the node count, or replaces one machine. It also replaces those of `down_nodes`.
    Raises `ConfigurationError` unless this and every later resize towards `requested` is valid.
    """
    down_addresses = {get_http_address(current[node]) for node in down_nodes}
    members = _plan_step(current, requested, generation, down_addresses, {})
    return members and _assign_etcd_ports(current, members)


def _plan_step(
    current: Sequence[Member],
    requested: Sequence[Member],
    generation: int,
    down_addresses: set[str],
    errors: dict[Hashable, ConfigurationError],
) -> list[Member] | None:
    """Search depth first, and prefer the steps that leave the fewest dead machines.

    `errors` has the sets from which no sequence was found. Running machines of one zone count as equal.
    """
    by_address = _resolve_zones(current, requested)
    zones = {address: each.zone for address, each in by_address.items()}
    current_zones = {get_http_address(each): each.zone for each in current}
    if zones == current_zones:
        return None
    down_addresses = down_addresses & current_zones.keys()
    kinds = Counter((zone, address in zones) for address, zone in current_zones.items())
    if error := errors.get(key := (frozenset(kinds.items()), frozenset(down_addresses))):
        raise error
    candidates = list(_list_steps(current, by_address, generation, down_addresses))
    candidates.sort(key=lambda each: len(down_addresses & set(map(get_http_address, each)) - zones.keys()))
    for members in candidates:
        try:
            if cause := _find_invalidity(current, members, down_addresses, by_address.keys()):
                raise ConfigurationError(
                    "no safe sequence of resizes leads to these addresses: after a resize to "
                    f"{' '.join(map(_format_member, members))}, {cause}. A shrink removes the highest node "
                    "indexes, so keep the machines with the lowest ones, or replace those by new ones first"
                )
            _plan_step(members, requested, generation + 1, down_addresses, errors)
            return members
        except ConfigurationError as step_error:
            error = error or step_error
            if len(errors) >= _MAX_FAILED_SET_COUNT:
                break
    assert error
    errors[key] = error
    raise error


def _resolve_zones(current: Sequence[Member], requested: Sequence[Member]) -> dict[str, Member]:
    """Return `requested` by address. A member without a zone keeps the one that it has."""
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
    for member in current:
        if node_count > 1 and (each := by_address.get(address := get_http_address(member))):
            by_address[address] = replace(each, zone=each.zone or member.zone)
    if any(each.zone for each in by_address.values()):
        for address in (address for address, each in by_address.items() if not each.zone):
            raise ConfigurationError(f"{address} has no zone: give it as {address}@ZONE")
    try:
        create_configuration(list(by_address.values()))
    except ValueError as error:
        raise ConfigurationError(str(error)) from error
    return by_address


def _list_steps(
    current: Sequence[Member], by_address: dict[str, Member], generation: int, down_addresses: set[str]
) -> Iterator[list[Member]]:
    """Yield the members of each resize that comes closer to `by_address`, the preferred ones first."""
    node_count, addresses = len(by_address), list(map(get_http_address, current))
    down_nodes = {node for node, address in enumerate(addresses) if address in down_addresses}
    # A machine that is not requested keeps its real zone, not that of its successor.
    kept = [
        replace(each, zone=by_address.get(address, each).zone)
        for each, address in zip(current, addresses, strict=True)
    ]
    for should_pair_zones in (True, False):
        successors = _assign_indexes(current, by_address, down_nodes, should_pair_zones)
        # A machine with a removed index is erased before it can take another.
        nodes = [node for node, each in successors.items() if get_http_address(each) not in addresses]
        dead_nodes = [node for node in nodes if node in down_nodes]
        running_nodes = [node for node in nodes if node < len(current) and node not in down_nodes]
        steps = [(node_count, dead_nodes)] * bool(node_count != len(current) or dead_nodes or not successors)
        steps += [(len(current), dead_nodes)] * bool(dead_nodes)
        steps += [(len(current), [node]) for node in running_nodes if len(current) > 1]
        steps += [(node_count, [*dead_nodes, node]) for node in running_nodes if node_count < len(current)]
        for size, replaced_nodes in steps:
            replaced_nodes = replaced_nodes[: get_fault_tolerance(min(len(current), size))]
            members = [
                replace(successors[node], first_generation=generation)
                if node >= len(current) or node in replaced_nodes
                else kept[node]
                for node in range(size)
            ]
            # The zones are named once every machine has one.
            has_zones = all(each.zone for each in members)
            yield members if has_zones else [replace(each, zone=None) for each in members]


def _assign_indexes(
    current: Sequence[Member], by_address: dict[str, Member], down_nodes: set[int], should_pair_zones: bool
) -> dict[int, Member]:
    """Return the requested machine of each index that changes."""
    addresses = list(map(get_http_address, current))
    kept_nodes = {node for node, address in enumerate(addresses[: len(by_address)]) if address in by_address}
    free_nodes = sorted(
        set(range(len(by_address))) - kept_nodes, key=lambda node: (node not in down_nodes, node)
    )
    # The new machines come first, since they are available at once.
    machines = [each for address, each in by_address.items() if address not in addresses]
    machines += [by_address[address] for address in addresses[len(by_address) :] if address in by_address]
    successors = {}
    for node in (node for node in free_nodes if should_pair_zones and node < len(current)):
        if successor := next((each for each in machines if each.zone == current[node].zone), None):
            successors[node] = successor
            machines.remove(successor)
    successors.update(zip([node for node in free_nodes if node not in successors], machines, strict=True))
    return dict(sorted(successors.items()))


def _find_invalidity(
    current: Sequence[Member],
    members: Sequence[Member],
    down_addresses: set[str],
    requested_addresses: Collection[str],
) -> str:
    """Return why the resize to `members` could lose data with one zone, or never end. Otherwise return ""."""
    try:
        grid = create_configuration(members).grid
    except ValueError as error:
        return str(error).partition(":")[0]
    addresses = list(map(get_http_address, members))
    down = [address for address in addresses if address in down_addresses]
    # A requested machine may return, and the resize waits for it if its fragments are needed.
    holder_mask = create_node_mask(
        node for node, each in enumerate(addresses) if each not in down or each in requested_addresses
    )
    # A replacement votes in the next log, but the planner of the steps needs a quorum without it.
    replaced_count = sum(
        old != new for old, new in zip(map(get_http_address, current), addresses, strict=False)
    )
    is_durable = grid.is_durable(holder_mask, grid.standard_parity_count)
    if not is_durable or len(members) - len(down) - replaced_count < get_quorum_size(len(members)):
        return f"too few of the remaining machines would run, since these are down: {' '.join(down)}"
    return ""


def _format_member(member: Member) -> str:
    return get_http_address(member) + (f"@{member.zone}" if member.zone else "")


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
