"""One resize run: a cluster passes through several sizes under load, and loses a minority after each."""

import asyncio
import contextlib
import functools
import random
import re
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Literal, TypeAlias, get_args

from faults.fleet import RecordingFleet
from faults.history import Completion, Event, FaultEvent, History, HistoryWriter, Incident, load_history
from faults.injector import Injector
from faults.network import mark_connections, partition_nodes
from faults.next_release import get_release_path, read_release_offset
from faults.report import Report, create_report
from faults.resize_launcher import get_hold_path
from faults.runner import HISTORY_NAME, NODE_SETTINGS, RECOVERY_TIMEOUT_S
from faults.traffic import TrafficSettings, verify_durability
from faults.workload import Workload
from fedkin.client.admin.audit import iterate_fragment_reports
from fedkin.client.http.transport import DEFAULT_TIMEOUT_S
from fedkin.protocol.resize import ResizeStep
from fedkin.server.resize.planner import ABSENCE_TIMEOUT_S
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until

LAUNCHER = [sys.executable, "-m", "faults.resize_launcher"]
STEP_FAULTS = ("kill", "pause", "wipe", "terminate", "roll_back")
_MAX_FAULT_DELAY_S = 0.3
"""After a step is released, so that a fault can precede, meet or follow the next one."""
_LOSS_PATTERN = re.compile('"(history_may_be_lost|upload_lost|node_failed|ledger_differs_from_peers)"')
_SLEEPING_INDEX = 0
"""This client syncs only before the first resize and after the last."""


Scenario: TypeAlias = Literal["none", "failures", "partitions", "upgrade"]
"""What happens at the end of each step. `partitions` needs root in a private network namespace."""


class ResizeInjector(Injector):
    def partition(self, nodes: list[int]) -> contextlib.AbstractContextManager[None]:
        return partition_nodes(nodes)


class ResizeRunner:
    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        self.events: list[Event] = []
        self._cluster = cluster
        self._injector = ResizeInjector(cluster, seed)
        self._random = random.Random(seed)

    def resize_cluster(self, node_count: int, scenario: Scenario) -> None:
        cluster, start_s = self._cluster, time.time()
        node_counts = cluster.node_count, node_count
        paths = [
            get_hold_path(cluster.directory, step) for step in get_args(ResizeStep) if scenario != "none"
        ]
        for path in paths:
            path.touch()
        if scenario == "upgrade":
            self._install_release(range(cluster.node_count, node_count))
        cluster.begin_resize(node_count)
        for step_index, path in enumerate(paths):
            self._wait_for_all_nodes(min(node_counts))
            path.write_text("")  # The step may have been complete before the last fault.
            wait_until(path.read_text, f"the resize waits for {path.name}", RECOVERY_TIMEOUT_S)
            path.unlink()
            time.sleep(self._random.uniform(0, _MAX_FAULT_DELAY_S))
            may_exit = path == paths[-1]
            if scenario == "upgrade":
                for node in range(step_index, node_count, len(paths)):
                    self._wait_for_all_nodes(min(node_counts))
                    self._inject_fault("upgrade", [node], lambda: None)
            elif scenario == "partitions":
                nodes = self._choose_minority(node_counts, may_exit)
                duration_s = self._random.choice([3, 1.5 * ABSENCE_TIMEOUT_S])
                self._inject_fault("partition", nodes, functools.partial(time.sleep, duration_s))
            else:
                name, nodes = self._random.choice(STEP_FAULTS), self._choose_minority(node_counts, may_exit)
                self._inject_fault(name, nodes, lambda: time.sleep(self._random.uniform(0.5, 3)))
        cluster.finish_resize(RECOVERY_TIMEOUT_S)
        self._wait_for_all_nodes(node_count)
        if scenario == "upgrade":
            self._inject_fault("finalize", [], lambda: None)
        print(f"{node_counts[0]} to {node_count} nodes took {time.time() - start_s:.1f} s", file=sys.stderr)

    def wipe_minority(self) -> None:
        """Every retained upload must be readable without these nodes, and durable after their repair."""
        cluster = self._cluster

        def read_uploads() -> None:
            if failures := [each for each in iterate_fragment_reports(cluster.admin) if not each.is_readable]:
                self.events.append(Incident(time_s=time.time(), message=f"unreadable: {failures[:3]}"))

        self._inject_fault("wipe", self._choose_minority([cluster.node_count]), read_uploads)
        self._wait_for_all_nodes(cluster.node_count)
        self.events.append(verify_durability(cluster.admin))

    def _install_release(self, added_nodes: range) -> None:
        """Give `added_nodes` the release of node 0, since the cluster's level may exclude an earlier one."""
        config = self._cluster.configs[0]
        for node in added_nodes:
            (directory := self._cluster.directory / f"node-{node}").mkdir(exist_ok=True)
            (directory / get_release_path(config).name).write_text(str(read_release_offset(config)))

    def _choose_minority(self, node_counts: Sequence[int], may_exit: bool = False) -> list[int]:
        """Return as many nodes as are a minority of each of `node_counts`."""
        candidate_count = node_counts[-1] if may_exit else max(node_counts)
        nodes: list[int] = []
        for node in self._random.sample(range(candidate_count), candidate_count):
            if all(sum(each < count for each in [*nodes, node]) <= count // 2 for count in node_counts):
                nodes.append(node)
        return sorted(nodes)

    def _inject_fault(self, name: str, nodes: list[int], hold_fault: Callable[[], None]) -> None:
        print(f"{(start_s := time.time()):.3f} {name} {nodes}", file=sys.stderr)
        with getattr(self._injector, name)(nodes):
            injected_s = time.time()
            hold_fault()
            healing_s = time.time()
        event = FaultEvent(
            names=[name],
            node_indexes=nodes,
            has_quorum=True,
            start_s=start_s,
            injected_s=injected_s,
            healing_s=healing_s,
            recovered_s=time.time(),
        )
        self.events.append(event)

    def _wait_for_all_nodes(self, node_count: int) -> None:
        """A further fault must not add to the last one. A seal during the wait can remove nodes."""
        cluster = self._cluster

        def are_nodes_ready() -> bool:
            member_count = len(cluster.admin.get_resize_status().members)
            return all(map(cluster.is_node_ready, range(max(node_count, member_count))))

        wait_until(are_nodes_ready, "all nodes are ready", RECOVERY_TIMEOUT_S)


def run_resizes(
    directory: Path,
    node_counts: Sequence[int],
    settings: TrafficSettings,
    *,
    scenario: Scenario,
    tls: bool,
    timeout_s: float = DEFAULT_TIMEOUT_S,
) -> Report:
    """Check the history of library clients. Each call of theirs that raises is an incident."""
    workload = Workload(settings.parameter_count)
    events: list[Event] = []
    sync_counts = [0] * settings.client_count

    async def sync_client(fleet: RecordingFleet, index: int) -> None:
        start_s = time.time()
        await fleet.sync(index)
        sync_counts[index] += 1
        events.append(
            Completion(client_id=client_ids[index], source="library", start_s=start_s, end_s=time.time())
        )

    async def sync_repeatedly(fleet: RecordingFleet, index: int, stop_event: asyncio.Event) -> None:
        generator = random.Random(f"{settings.seed}/{index}")
        while not stop_event.is_set():
            await sync_client(fleet, index)
            with contextlib.suppress(TimeoutError):
                interval_s = generator.uniform(0, 2 * settings.client_count / settings.syncs_per_s)
                await asyncio.wait_for(stop_event.wait(), interval_s)

    def wait_for_syncs() -> None:
        """A client learns the added nodes from a sync."""
        counts = list(enumerate(sync_counts))[_SLEEPING_INDEX + 1 :]
        wait_until(
            lambda: all(sync_counts[index] > count + 1 for index, count in counts),
            "each client syncs",
            RECOVERY_TIMEOUT_S,
        )

    def run_steps(runner: ResizeRunner) -> None:
        for node_count in node_counts[1:]:
            runner.resize_cluster(node_count, scenario)
            wait_for_syncs()
            runner.wipe_minority()

    async def run_traffic(fleet: RecordingFleet, runner: ResizeRunner) -> None:
        await sync_client(fleet, _SLEEPING_INDEX)
        async with asyncio.TaskGroup() as tasks:
            stop_event = asyncio.Event()
            for index in range(_SLEEPING_INDEX + 1, settings.client_count):
                tasks.create_task(sync_repeatedly(fleet, index, stop_event))
            await asyncio.to_thread(run_steps, runner)
            stop_event.set()
        await sync_client(fleet, _SLEEPING_INDEX)
        await asyncio.gather(*map(fleet.read_back, range(settings.client_count)))

    if scenario == "partitions":
        mark_connections()
    with LocalCluster(
        node_counts[0],
        directory=directory / "cluster",
        tls=tls,
        node_settings=NODE_SETTINGS,
        node_command=LAUNCHER,
    ) as cluster:
        cluster.create_federation(settings.federation, workload.initial_parameters)
        client_ids = [f"{settings.client_prefix}-{index}" for index in range(settings.client_count)]
        credentials = cluster.create_credentials(settings.federation, client_ids)
        fleet, runner = (
            RecordingFleet(credentials, directory / "clients", workload, timeout_s=timeout_s),
            ResizeRunner(cluster, settings.seed),
        )
        asyncio.run(run_traffic(fleet, runner))
    for path in directory.glob("cluster/node-*/node.log"):
        if lines := [line for line in path.read_text().splitlines() if _LOSS_PATTERN.search(line)]:
            events.append(Incident(time_s=time.time(), message=f"{path}: {lines[0]}"))
    if fleet.failed_call_count:
        events.append(Incident(time_s=time.time(), message=f"{fleet.failed_call_count} calls of sync raised"))
    return _create_report(fleet.create_history(max(node_counts)), [*events, *runner.events], directory)


def _create_report(history: History, events: list[Event], directory: Path) -> Report:
    with HistoryWriter(directory / HISTORY_NAME, history.header) as writer:
        for event in history.events + events:
            writer.write_event(event)
    return create_report(load_history([directory / HISTORY_NAME]))
