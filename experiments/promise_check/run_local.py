"""Runs and checks one scenario on local clusters. Each ends by wiping f nodes and reading everything back.

With --defect the exit status is 0 only if the check that the defect names fails.
"""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from experiments.promise_check.check import check_directory
from experiments.promise_check.check_http import MAX_STALE_READ_S
from experiments.promise_check.cluster import Cluster, run_fedkin
from experiments.promise_check.defects import DEFECTS

PACKAGE = "experiments.promise_check"
FAULT_DURATION_S = 9
MAX_BACKUP_LAG_S = 60
RECORDERS = {
    "float32": ("record", "--encoding", "float32"),
    "int8": ("record", "--encoding", "int8"),
    "expiring": ("record", "--encoding", "int8", "--upload-retention-s", "15", "--weighting-rule", "fedamp"),
    "library-float32": ("record_library", "--encoding", "float32"),
    "library-int8": ("record_library", "--encoding", "int8"),
}


class Run(contextlib.ExitStack):
    def __init__(self, options):
        super().__init__()
        self.options, self.clusters, self.processes = options, [], []

    def create_cluster(self, node_count, first_port, *init_options, environment=None):
        directory = self.options.directory / f"cluster-{len(self.clusters)}"
        cluster = Cluster(directory, node_count, first_port, *init_options, environment=environment)
        self.clusters.append(self.enter_context(contextlib.closing(cluster)))
        if self.options.defect:
            cluster.command = [f"{PACKAGE}.defects", self.options.defect, "fedkin"]
        if self.options.loop_disks:
            cluster.create_loop_disks()
        return cluster

    def start_load(self):
        self.clusters[0].start_nodes(self.clusters[0].nodes)
        self.clusters[0].wait_until_ready()
        self.start_recorders("load")
        self.deadline = time.time() + self.options.duration_s
        time.sleep(20)

    def start_recorders(self, command):
        options = self.options
        for name in options.recorders:
            module, *arguments = RECORDERS[name]
            arguments += [
                f"--duration-s={options.duration_s}",
                f"--parameter-count={options.parameter_count}",
            ]
            if module == "record":
                arguments.append(f"--writes-per-s={options.writes_per_s}")
                arguments += ["--waits-for-archive"] * (options.scenario in ("restore", "site-loss"))
            paths = [options.directory / f"{name}.jsonl", *(cluster.admin_path for cluster in self.clusters)]
            prefix = [f"{PACKAGE}.defects", options.defect] if options.defect else []
            program = [sys.executable, "-m", *prefix, f"{PACKAGE}.{module}", command, *paths, *arguments]
            self.processes.append(process := subprocess.Popen(program))
            self.callback(process.kill)

    def wait_for_recorders(self):
        if any(process.wait() for process in self.processes):
            raise RuntimeError("a recorder has failed")

    def wipe_and_read_back(self):
        """The wiped nodes are those of as few slices as possible, and they stay down."""
        cluster = self.clusters[-1]
        cluster.wait_until_ready()
        if time.time() > self.deadline - 2:
            raise TimeoutError("the load ended before the last fault: raise --duration-s")
        time.sleep(self.deadline - 2 - time.time())
        with cluster.record_fault(
            "wipe f for good", list_nodes(cluster, cluster.fault_tolerance), cluster.wipe_nodes
        ):
            self.wait_for_recorders()
            self.start_recorders("read-back")
            self.wait_for_recorders()


def list_nodes(cluster, count):
    """Return `count` nodes, or the last ones if it is negative. Holders of one slice are adjacent."""
    nodes = sorted(cluster.nodes, key=lambda index: index % max(1, len(cluster.nodes) // 3))
    return nodes[:count] if count > 0 else nodes[count:]


def pause_nodes(cluster, name, indexes):
    with cluster.record_fault(name, indexes, lambda indexes: cluster.signal_nodes(indexes, signal.SIGSTOP)):
        time.sleep(FAULT_DURATION_S)
    cluster.signal_nodes(indexes, signal.SIGCONT)
    cluster.wait_until_ready()


def restart_nodes(cluster, name, indexes, stop_nodes=None, duration_s=FAULT_DURATION_S):
    with cluster.record_fault(name, indexes, stop_nodes or cluster.kill_nodes):
        time.sleep(duration_s)
    cluster.start_nodes(indexes)
    cluster.wait_until_ready()


def run_faults(run, options):
    cluster = run.create_cluster(options.node_count, options.first_port)
    count = cluster.fault_tolerance
    run.start_load()
    pause_nodes(cluster, "pause f", list_nodes(cluster, count))
    restart_nodes(cluster, "kill f", list_nodes(cluster, -count))
    pause_nodes(cluster, "pause a majority", list_nodes(cluster, -count - 1))
    restart_nodes(cluster, "kill a majority", list_nodes(cluster, count + 1), duration_s=MAX_STALE_READ_S + 6)
    restart_nodes(cluster, "kill all", cluster.nodes, duration_s=0)
    restart_nodes(cluster, "wipe f", list_nodes(cluster, -count), cluster.wipe_nodes, 0)


def run_outage(run, options):
    """A short scenario for the defects."""
    cluster = run.create_cluster(options.node_count, options.first_port)
    run.start_load()
    pause_nodes(cluster, "pause a majority", list_nodes(cluster, cluster.fault_tolerance + 1))
    if options.loop_disks:
        restart_nodes(cluster, "kill all", cluster.nodes, duration_s=0)


def run_upgrade(run, options):
    """The old release stores uploads with all nodes, and then without f of them, which stay behind."""
    environment = os.environ | {"PYTHONPATH": str(options.previous_source)}
    cluster = run.create_cluster(options.node_count, options.first_port, environment=environment)
    count = cluster.fault_tolerance
    run.start_load()
    with cluster.record_fault("kill f", list_nodes(cluster, -count), cluster.kill_nodes):
        time.sleep(FAULT_DURATION_S)
    with cluster.record_fault(
        "upgrade", list_nodes(cluster, count + 1), cluster.stop_nodes, isolated_nodes=[]
    ):
        cluster.environment = None
    cluster.start_nodes(cluster.nodes)
    cluster.wait_until_ready()
    restart_nodes(cluster, "wipe f", list_nodes(cluster, -count), cluster.wipe_nodes, 0)


def run_move(run, options):
    """All nodes of one cluster are killed at a step of each of the first moves, which is then repeated."""
    source = run.create_cluster(options.node_count, options.first_port)
    destination = run.create_cluster(options.new_node_count, options.first_port + 4 * options.node_count)
    destination.start_nodes(destination.nodes)
    destination.wait_until_ready()
    run.start_load()
    kills = [("Pausing the source", source), ("Activating the destination", destination)]
    with destination.record_fault("move", [], list):
        for name in options.recorders:
            arguments = ("federation", "move", name, "--admin-file", source.admin_path)
            arguments += ("--to", destination.admin_path)
            command = [sys.executable, "-m", "fedkin", *arguments]
            with subprocess.Popen(
                command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
            ) as move:
                if kills:
                    step, cluster = kills.pop()
                    next(line for line in move.stderr if step in line)
                    restart_nodes(cluster, "kill all in a move", cluster.nodes, duration_s=0)
                move.communicate()
            if move.returncode:
                run_fedkin(*arguments)


def run_restore(run, options):
    """The new cluster has the addresses, the CA and the archive of the lost one."""
    lost = run.create_cluster(
        options.node_count, options.first_port, "--archive", options.directory / "archive"
    )
    new = run.create_cluster(options.new_node_count, options.first_port, "--replaces", lost.directory)
    run.start_load()
    backup_start_s = time.time()
    for name in options.recorders:
        run_fedkin(
            "federation", "backup", name, lost.directory / f"{name}.backup", "--admin-file", lost.admin_path
        )
    time.sleep(15)
    fields = {"cluster": new.endpoints, "backup_start_s": backup_start_s}
    with lost.record_fault("restore", lost.nodes, lost.wipe_nodes, **fields):
        new.start_nodes(new.nodes)
        new.wait_until_ready()
        for name in options.recorders:
            run_fedkin(
                "federation", "restore", lost.directory / f"{name}.backup", "--admin-file", new.admin_path
            )
            run_fedkin(
                "federation", "resume", name, "--take-over", "--confirm", name, "--admin-file", new.admin_path
            )


def run_site_loss(run, options):
    """Nothing survives but the archive, which must have every upload from before the last minute."""
    lost = run.create_cluster(
        options.node_count, options.first_port, "--archive", options.directory / "archive"
    )
    new = run.create_cluster(options.new_node_count, options.first_port, "--replaces", lost.directory)
    run.start_load()
    restart_nodes(lost, "kill f", list_nodes(lost, lost.fault_tolerance))
    time.sleep(MAX_BACKUP_LAG_S)
    fields = {"cluster": new.endpoints, "backup_start_s": time.time() - MAX_BACKUP_LAG_S}
    with lost.record_fault("restore", lost.nodes, lost.wipe_nodes, **fields):
        new.start_nodes(new.nodes)
        new.wait_until_ready()
        for name in options.recorders:
            run_fedkin("federation", "restore", "--from-archive", name, "--admin-file", new.admin_path)
            run_fedkin(
                "federation", "resume", name, "--take-over", "--confirm", name, "--admin-file", new.admin_path
            )


SCENARIOS = {
    "faults": run_faults,
    "outage": run_outage,
    "upgrade": run_upgrade,
    "move": run_move,
    "restore": run_restore,
    "site-loss": run_site_loss,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--node-count", type=int, default=5)
    parser.add_argument("--new-node-count", type=int, default=5, help="For a move or a restore.")
    parser.add_argument("--first-port", type=int, default=7400)
    parser.add_argument("--duration-s", type=float, default=270)
    parser.add_argument("--parameter-count", type=int, default=20_000)
    parser.add_argument("--writes-per-s", type=float, default=12, help="For each HTTP recorder.")
    parser.add_argument("--recorders", nargs="+", choices=RECORDERS, default=list(RECORDERS))
    parser.add_argument("--previous-source", type=Path, help="For an upgrade: src/ of the old release.")
    parser.add_argument("--defect", choices=DEFECTS)
    parser.add_argument("--loop-disks", action="store_true", help="Kills are power losses. Needs root.")
    options = parser.parse_args()
    options.directory.mkdir(parents=True)
    with Run(options) as run:
        SCENARIOS[options.scenario](run, options)
        run.wipe_and_read_back()
    failed_checks = check_directory(options.directory)
    expected_check = DEFECTS[options.defect][1] if options.defect else None
    sys.exit(expected_check not in failed_checks if expected_check else bool(failed_checks))


if __name__ == "__main__":
    main()
