"""Kills, wipes and rolls back a random minority at random moments, also while it is rejoining, under appends.

    PYTHONPATH=. python experiments/ledger_log/stress_membership.py --nodes 5 --rounds 20

After each round all nodes must be voters, and at the end they must hold every acknowledged entry.
"""

import contextlib
import itertools
import random
import shutil
import statistics
import threading
import time

import click

from tests.cluster.log_cluster import LogCluster


def append_repeatedly(cluster: LogCluster, should_stop: threading.Event) -> None:
    for number in itertools.takewhile(lambda _: not should_stop.is_set(), itertools.count()):
        with contextlib.suppress(Exception):
            cluster.append_entry(number % cluster.node_count, f"entry-{number}", timeout_s=0.4)
        time.sleep(0.001)


def run_round(cluster: LogCluster, generator: random.Random, copies: dict) -> float:
    """Return the time from the last start until every node votes."""
    victims = generator.sample(range(cluster.node_count), cluster.node_count // 2)
    for index in [*victims, *generator.choices(victims, k=generator.randrange(4))]:
        cluster.kill_node(index)
        fault = generator.choice(["kill", "wipe", "wipe", "roll back"])
        if fault == "wipe":
            cluster.wipe_node(index)
        elif fault == "roll back" and index in copies:
            cluster.restore_disk(index, copies[index])
        elif generator.random() < 0.5 or index not in copies:
            if index in copies:
                shutil.rmtree(copies[index])
            copies[index] = cluster.copy_disk(index)
        start_count = cluster.get_log_path(index).read_text().count("peer_reachable")
        cluster.start_node(index, wait=False)
        cluster.wait_for_log_event(index, "peer_reachable", start_count + 1)
        time.sleep(generator.random() * 0.6)
    start_time = time.monotonic()
    cluster.wait_until_ready(timeout_s=60)
    return time.monotonic() - start_time


@click.command(help=__doc__)
@click.option("--nodes", default=5)
@click.option("--rounds", default=20)
@click.option("--seed", default=0)
@click.option("--tls", is_flag=True)
@click.option("--directory", help="Keeps the nodes' logs.")
def main(nodes: int, rounds: int, seed: int, tls: bool, directory: str | None) -> None:
    generator, should_stop, copies = random.Random(seed), threading.Event(), {}
    with LogCluster(nodes, tls=tls, directory=directory) as cluster:
        thread = threading.Thread(target=append_repeatedly, args=(cluster, should_stop), daemon=True)
        thread.start()
        durations = [run_round(cluster, generator, copies) for _ in range(rounds)]
        should_stop.set()
        thread.join()
        cluster.assert_consistent()
        logs = "".join(cluster.get_log_path(index).read_text() for index in range(nodes))
    print(f"{len(cluster.acknowledged)} acknowledged entries, none lost")
    print(
        f"{logs.count('MemberAdd')} learners requested, {logs.count('old_disk_detected')} old disks detected"
    )
    print(f"recovery: median {statistics.median(durations):.1f} s, max {max(durations):.1f} s")


if __name__ == "__main__":
    main()
