"""Partitions between nodes that share the loopback interface of a private network namespace.

Each node runs under its own group id. nftables marks every connection with the node that opened it and the
node that listens, and drops arriving packets by that mark. Needs root and nftables.
"""

import contextlib
import itertools
from collections.abc import Iterable, Iterator

from faults.disk import run_command
from fedkin.cluster.config import Member

FIRST_GROUP_ID = 61000
CLIENTS = 63
"""Denotes all clients where a node index is expected."""

Link = tuple[int, int]


def _get_mark(source: int, target: int) -> int:
    return 4096 + 64 * source + target


class Network:
    def __init__(self, members: list[Member]) -> None:
        self._table_numbers = itertools.count()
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
            rules.append(f"ct direction original ct mark {_get_mark(source, target)} drop")
            if not keep_replies:
                rules.append(f"ct direction reply ct mark {_get_mark(target, source)} drop")
        table_name = f"partition{next(self._table_numbers)}"
        _create_table(table_name, "input", rules)
        try:
            yield
        finally:
            run_command("nft", "delete", "table", "ip", table_name)


def _create_table(name: str, hook: str, rules: list[str]) -> None:
    lines = [
        f"table ip {name} {{",
        "chain rules {",
        f"type filter hook {hook} priority 0",
        *rules,
        "}",
        "}\n",
    ]
    run_command("nft", "-f", "-", input_text="\n".join(lines))
