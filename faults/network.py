"""Partitions between nodes that share the loopback interface of a private network namespace.

Each node runs under its own group id. nftables marks every connection with the node that opened it and the
node that listens, and drops arriving packets by that mark. Needs root and nftables.
"""

import contextlib
import itertools
import subprocess
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

from faults import delay
from faults.disk import run_command
from fedkin.cluster.config import Member
from fedkin.protocol.messages import MAX_NODE_COUNT

FIRST_GROUP_ID = 61000
CLIENTS = 63
"""Denotes all clients where a node index is expected."""

Link = tuple[int, int]


def _get_mark(source: int, target: int) -> int:
    return 4096 + 64 * source + target


class Network:
    def __init__(self, members: list[Member]) -> None:
        self._table_numbers = itertools.count()
        self._node_count = len(members)
        rules = []
        for target, member in enumerate(members):
            rules.append(f"tcp dport {member.http_port} ct mark set {_get_mark(CLIENTS, target)}")
            ports = f"{{ {member.peer_port}, {member.etcd_client_port}, {member.etcd_peer_port} }}"
            for source in range(len(members)):
                mark = _get_mark(source, target)
                rules.append(f"meta skgid {FIRST_GROUP_ID + source} tcp dport {ports} ct mark set {mark}")
        _create_table("marks", "output", ["ct state != new accept", *rules])

    @contextlib.contextmanager
    def drop_packets(self, links: Iterable[Link], keep_replies: bool = False) -> Iterator[None]:
        """Drop the packets of each (source, target) link.

        With `keep_replies`, connections that the target opened still work, as behind a firewall.
        """
        rules = []
        for source, target in links:
            rules += [f"{match} drop" for match in _match_packets(source, target)[: 1 if keep_replies else 2]]
        table_name = f"partition{next(self._table_numbers)}"
        _create_table(table_name, "input", rules)
        try:
            yield
        finally:
            run_command("nft", "delete", "table", "ip", table_name)

    @contextlib.contextmanager
    def limit_rates(self, nodes: list[int], mbit_per_s: int) -> Iterator[None]:
        """Limit what each node sends, and what it receives, to `mbit_per_s`. Needs iproute2."""
        commands, rules = ["qdisc add dev lo root handle 1: htb"], []
        limits = f"rate {mbit_per_s}mbit quantum 65536 burst 256k cburst 256k"
        for node, is_sending in itertools.product(nodes, (True, False)):
            class_id = f"1:{1 + 2 * node + is_sending:x}"
            commands.append(f"class add dev lo parent 1: classid {class_id} htb {limits}")
            for other in {*range(self._node_count), CLIENTS} - {node}:
                source, target = (node, other) if is_sending else (other, node)
                rules += [f"{match} meta priority set {class_id}" for match in _match_packets(source, target)]
        run_command("tc", "-batch", "-", input_text="\n".join([*commands, ""]))
        _create_table("rates", "postrouting", rules)
        try:
            yield
        finally:
            run_command("nft", "delete", "table", "ip", "rates")
            run_command("tc", "qdisc", "del", "dev", "lo", "root")

    @contextlib.contextmanager
    def delay_packets(self, links: Iterable[Link], delay_s: float) -> Iterator[None]:
        """Delay the packets of each (source, target) link, through a TUN device. Needs iproute2."""
        number = 1 + next(self._table_numbers)
        name = f"delay{number}"
        commands = [
            f"tuntap add mode tun name {name}",
            f"link set {name} mtu 65535 txqueuelen 10000 up",
            f"route add default dev {name} src 127.0.0.1 table {1000 + number}",
            f"rule add preference 1 fwmark {number} table {1000 + number}",
            # The rule for local addresses must follow that one.
            f"rule add preference {1 + number} table local",
            "rule del table local",
        ]
        run_command("ip", "-batch", "-", input_text="\n".join([*commands, ""]))
        for setting in ("route_localnet", "accept_local"):
            Path("/proc/sys/net/ipv4/conf", name, setting).write_text("1")
        command = [sys.executable, delay.__file__, name, str(delay_s)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            if not process.stdout or not process.stdout.readline():
                raise RuntimeError(f"cannot attach to the TUN device {name}")
            rules = [f"{match} meta mark set {number}" for link in links for match in _match_packets(*link)]
            _create_table(name, "output", rules, chain_type="route", priority=1)
            try:
                yield
            finally:
                run_command("nft", "delete", "table", "ip", name)
        run_command("ip", "link", "delete", name)


def mark_connections() -> None:
    """Set one bit in each connection's mark for the node at either end. A resize changes the ports."""
    rules = [
        f"meta skgid {FIRST_GROUP_ID + node} ct mark set ct mark or {1 << node}"
        for node in range(MAX_NODE_COUNT)
    ]
    _create_table("marks", "output", rules)


@contextlib.contextmanager
def partition_nodes(nodes: list[int]) -> Iterator[None]:
    """Separate `nodes` from all other nodes, after `mark_connections`. Clients reach both sides."""
    mask = sum(1 << node for node in nodes)
    _create_table("partition", "input", [f"ct mark and {mask} != 0 ct mark and {2**32 - 1 - mask} != 0 drop"])
    try:
        yield
    finally:
        run_command("nft", "delete", "table", "ip", "partition")


def _match_packets(source: int, target: int) -> list[str]:
    """Match the packets from `source` to `target`: on connections that it opened, then on the others."""
    return [
        f"ct direction original ct mark {_get_mark(source, target)}",
        f"ct direction reply ct mark {_get_mark(target, source)}",
    ]


def _create_table(
    name: str, hook: str, rules: list[str], chain_type: str = "filter", priority: int = 0
) -> None:
    lines = [
        f"table ip {name} {{",
        "chain rules {",
        f"type {chain_type} hook {hook} priority {priority}",
        *rules,
        "}",
        "}\n",
    ]
    run_command("nft", "-f", "-", input_text="\n".join(lines))
