"""One fault run: a local cluster, traffic, and a sequence of faults with a recovery after each."""

import asyncio
import contextlib
import itertools
import random
import shutil
import sys
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import psutil

from faults.access_traffic import run_access_traffic
from faults.history import FaultEvent, HistoryWriter, Incident, ResourceSample, load_history
from faults.injector import Injector, IsolatedInjector
from faults.launcher import get_sealing_path
from faults.next_release import get_release_path, read_release_offset
from faults.noisy_federation import run_noisy_federation
from faults.other_federations import check_other_federations, run_other_federations
from faults.previous_release import PREVIOUS_RELEASE_OFFSET, install_previous_release
from faults.replacements import run_replaced_federation
from faults.report import Report, create_report
from faults.schedule import DATA_FAULTS, RESTORE_FAULTS, Episode
from faults.statements import resume_federation
from faults.traffic import Traffic, TrafficSettings, open_traffic, verify_durability
from fedkin.protocol.errors import FedkinError
from fedkin.testing.local_cluster import LocalCluster

HISTORY_NAME = "history.jsonl"
RECOVERY_TIMEOUT_S = 120.0
SAMPLE_INTERVAL_S = 5.0
NODE_SETTINGS = {"disk_reserve_bytes": 256 * 2**20, "cache_bytes": 32 * 2**20}
LAUNCHER = [sys.executable, "-m", "faults.launcher"]
# Like a reboot, each start gives the node's monotonic clock another origin.
_TIME_NAMESPACE = ["sh", "-c", 'exec unshare --time --monotonic=$(($$ % 97 * 86400)) "$@"', "sh"]
_CORRUPTING_FAULTS = frozenset({"flip_bits", "tear_tail", "fail_reads"})
_FILLING_FAULTS = frozenset({"fill_disk", "fill_disk_reserve"})
_SPACE_POLL_INTERVAL_S = 0.005


class RecoveryError(Exception):
    """The cluster did not return to full health, so further faults would exceed what it tolerates."""


class EpisodeRunner:
    def __init__(self, injector: Injector, writer: HistoryWriter, seed: int) -> None:
        self._injector = injector
        self._cluster = injector.cluster
        self._node_count = len(self._cluster.configs)
        self._writer = writer
        self._random = random.Random(seed)
        self._ready_times_s: dict[int, float] = {}

    def run_episode(self, episode: Episode) -> None:
        order = self._random.sample(range(self._node_count), self._node_count)
        if episode.is_leader_first:
            leader = self._injector.find_leader()
            order.sort(key=lambda index: index != leader)
        if episode.is_slice_failure:
            slice_by_node = self._cluster.configs[0].configuration.slice_by_node
            order.sort(key=lambda index: slice_by_node[index] != max(slice_by_node))
        if episode.first_release:
            offsets = list(map(read_release_offset, self._cluster.configs))
            order.sort(key=offsets.__getitem__, reverse=episode.first_release == "newest")
        faults = [(fault.name, [order[rank] for rank in fault.ranks]) for fault in episode.faults]
        if episode.is_zone_failure:
            configuration = self._cluster.configs[0].configuration
            zone_nodes = configuration.list_zone_nodes(configuration.zone_by_node[order[0]])
            faults = [(name, zone_nodes) for name, _ in faults]
        names = [name for name, _ in faults]
        print(f"{time.time():.3f} {faults}, leader first: {episode.is_leader_first}", file=sys.stderr)
        start_s = time.time()
        with contextlib.ExitStack() as stack:
            for name, nodes in faults:
                stack.enter_context(getattr(self._injector, name)(nodes))
            injected_s = time.time()
            free_space_intervals_s = []
            if not episode.has_quorum and _FILLING_FAULTS.issuperset(names):
                free_space_intervals_s = self._poll_free_space(injected_s + episode.duration_s)
            time.sleep(max(0, injected_s + episode.duration_s - time.time()))
            healing_s = time.time()
        self._ready_times_s.clear()
        try:
            if RESTORE_FAULTS.intersection(names):
                self._resume_federation()
            self._wait_until("recover", self._describe_cluster_problem)
        finally:
            recovered_s = time.time()
            event = FaultEvent(
                names=names,
                node_indexes=sorted(
                    {index for name, nodes in faults if name != "skew_clock" for index in nodes}
                ),
                has_quorum=episode.has_quorum,
                start_s=start_s,
                injected_s=injected_s,
                healing_s=healing_s,
                recovered_s=recovered_s,
                ready_times_s=[
                    self._ready_times_s.get(index, recovered_s) for index in range(self._node_count)
                ],
                free_space_intervals_s=free_space_intervals_s,
            )
            self._writer.write_event(event)
        if _CORRUPTING_FAULTS.intersection(names):
            # The status cannot show corruption that no node has read yet.
            self._wait_until("repair corruption", lambda: verify_durability(self._cluster.admin).failures[:3])
        elif {*DATA_FAULTS, "cut_power", *RESTORE_FAULTS}.intersection(names):
            self._writer.write_event(verify_durability(self._cluster.admin))
        time.sleep(1)

    def _poll_free_space(self, deadline_s: float) -> list[list[tuple[float, float]]]:
        """Return `free_space_intervals_s`. Each interval extends to the polls before and after it."""
        intervals_s: list[dict[float, float]] = [{} for _ in range(self._node_count)]
        full_times_s = [time.time()] * self._node_count
        while (now_s := time.time()) < deadline_s:
            for index, config in enumerate(self._cluster.configs):
                if shutil.disk_usage(config.data_path).free > config.disk_reserve_bytes:
                    intervals_s[index][full_times_s[index]] = sys.float_info.max
                    continue
                if full_times_s[index] in intervals_s[index]:
                    intervals_s[index][full_times_s[index]] = time.time()
                full_times_s[index] = now_s
            time.sleep(_SPACE_POLL_INTERVAL_S)
        return [list(each.items()) for each in intervals_s]

    def _resume_federation(self) -> None:
        admin, name = self._cluster.admin, self._writer.header.federation

        def resume_federations() -> None:
            for each in sorted({name, *admin.get_cluster_status().suspended_federations}):
                resume_federation(admin, each)

        self._wait_until("suspend the federation", lambda: admin.get_phase(name).phase != "suspended")
        self._wait_until("resume the federations", resume_federations)

    def _describe_cluster_problem(self) -> object:
        for index in range(self._node_count):
            if self._cluster.is_node_ready(index):
                self._ready_times_s.setdefault(index, time.time())
            else:
                self._ready_times_s.pop(index, None)
            if not self._cluster.is_node_running(index):
                self._writer.write_event(
                    Incident(time_s=time.time(), message=f"node {index} exited by itself")
                )
                self._cluster.start_node(index, wait=False)
        status = self._cluster.admin.get_cluster_status()
        is_healthy = all(node.state == "ready" for node in status.nodes)
        is_healthy &= len(self._ready_times_s) == self._node_count
        return None if is_healthy and status.tolerable_failure_count == self._node_count // 2 else status

    def _wait_until(self, expectation: str, describe_problem: Callable[[], object]) -> None:
        deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
        while True:
            try:
                problem = describe_problem()
            except FedkinError as error:
                problem = error
            if not problem:
                return
            if time.monotonic() > deadline_s:
                raise RecoveryError(
                    f"the cluster did not {expectation} within {RECOVERY_TIMEOUT_S} s: {problem}"
                )
            time.sleep(0.25)


def run_faults(
    directory: Path,
    node_count: int,
    episodes: Iterable[Episode],
    settings: TrafficSettings,
    *,
    is_isolated: bool = False,
    tls: bool = False,
    min_fault_count: int | None = None,
    min_sync_count: int = 0,
    min_duration_s: float = 0.0,
    checks_timing: bool = False,
    zones: Sequence[str] | None = None,
    zone_round_trips_s: Sequence[float] = (),
    noisy_client_count: int = 0,
    first_node_count: int | None = None,
    replaced_client_count: int = 0,
    has_access_traffic: bool = False,
    other_federation_count: int = 0,
    seals_history: bool = False,
    starts_with_previous_release: bool = False,
) -> Report:
    """Run `episodes` under load and check the history, which stays in `directory` with the nodes' logs.

    Without `min_fault_count` all episodes are run. With it they are run until every minimum is reached.
    `is_isolated` must only be set for root in private network and mount namespaces.
    With `first_node_count` the cluster is created with that many nodes, and resized before the run.
    `checks_timing` adds the checks of timing.py, which a starved machine fails.
    `zone_round_trips_s` needs `is_isolated`, and has one value for each pair of zones, in sorted order.
    """

    has_traffic_ended = threading.Event()

    def inject_faults(injector: Injector, traffic: Traffic) -> None:
        writer = traffic.recorder.writer
        runner = EpisodeRunner(injector, writer, settings.seed)
        deadline_s = time.monotonic() + min_duration_s

        def has_enough_load() -> bool:
            return len(traffic.recorder.synced_uploads) >= min_sync_count and time.monotonic() >= deadline_s

        fault_count = 0
        time.sleep(settings.client_count / settings.syncs_per_s)
        for episode in episodes:
            has_enough_faults = min_fault_count is not None and fault_count >= min_fault_count
            if has_traffic_ended.is_set() or (has_enough_faults and has_enough_load()):
                break
            if other_federation_count and RESTORE_FAULTS.intersection(each.name for each in episode.faults):
                continue
            for config in injector.cluster.configs if seals_history else ():
                get_sealing_path(config).touch()  # `damage_history` removes it.
            runner.run_episode(episode)
            fault_count += len(episode.faults)
        while not has_enough_load() and not has_traffic_ended.wait(0.25):
            pass

    async def run_traffic(injector: Injector) -> None:
        cluster = injector.cluster
        async with open_traffic(
            cluster.admin, settings, directory / HISTORY_NAME, cluster.admin_token
        ) as traffic:
            writer = traffic.recorder.writer
            sampler = asyncio.create_task(_sample_resources(injector.cluster, writer))
            try:
                async with traffic.run_clients():
                    await asyncio.to_thread(inject_faults, injector, traffic)
                await traffic.read_back()
                writer.write_event(await asyncio.to_thread(verify_durability, injector.cluster.admin))
            except* (RecoveryError, FedkinError) as errors:
                writer.write_event(Incident(time_s=time.time(), message=repr(errors.exceptions)))
            finally:
                has_traffic_ended.set()
                sampler.cancel()

    cluster = LocalCluster(
        first_node_count or node_count,
        directory=directory / "cluster",
        tls=tls,
        node_settings=NODE_SETTINGS,
        node_command=_TIME_NAMESPACE * is_isolated + LAUNCHER,
        zones=None if first_node_count else zones,
    )
    if starts_with_previous_release:
        install_previous_release()
        for config in cluster.configs:
            get_release_path(config).write_text(str(PREVIOUS_RELEASE_OFFSET))
    with cluster, contextlib.ExitStack() as conditions:
        if first_node_count:
            cluster.resize(node_count, zones=zones)
        injector = (IsolatedInjector if is_isolated else Injector)(cluster, settings.seed)
        injector.federation = settings.federation
        if zone_round_trips_s:
            assert isinstance(injector, IsolatedInjector)
            configuration = cluster.configs[0].configuration
            pairs = itertools.combinations(map(configuration.list_zone_nodes, configuration.list_zones()), 2)
            for (nodes, others), round_trip_s in zip(pairs, zone_round_trips_s, strict=True):
                if round_trip_s:
                    conditions.enter_context(injector.delay_links(nodes, others, round_trip_s))
        if noisy_client_count:
            conditions.enter_context(run_noisy_federation(cluster, noisy_client_count))
        if replaced_client_count:
            conditions.enter_context(run_replaced_federation(cluster, replaced_client_count, settings.seed))
        if has_access_traffic:
            conditions.enter_context(run_access_traffic(cluster, settings.seed))
        if count := other_federation_count:
            conditions.enter_context(run_other_federations(cluster, directory, count, settings.seed))
        asyncio.run(run_traffic(injector))
    history = load_history([directory / HISTORY_NAME])
    report = create_report(history, checks_timing)
    check_other_federations(directory, history.select_events(FaultEvent), checks_timing, report)
    return report


async def _sample_resources(cluster: LocalCluster, writer: HistoryWriter) -> None:
    while True:
        for index in range(len(cluster.configs)):
            # A node that is down or being wiped gives no sample.
            with contextlib.suppress(OSError, psutil.Error, ValueError):
                sizes_bytes = await asyncio.to_thread(_measure_node, cluster, index)
                writer.write_event(
                    ResourceSample(time_s=time.time(), node_index=index, sizes_bytes=sizes_bytes)
                )
        await asyncio.sleep(SAMPLE_INTERVAL_S)


def _measure_node(cluster: LocalCluster, index: int) -> dict[str, int]:
    directory = cluster.get_data_directory(index)
    patterns = {
        "fragments": "segments/*",
        "ledger": "ledger.sqlite*",
        "etcd_database": "etcd*/**/snap/db",
        "etcd_directory": "etcd*/**/*",
    }
    if (etcd_pid := cluster.get_etcd_pid(index)) is None:
        raise ProcessLookupError(f"node {index} runs no etcd")
    return {
        "node_memory": psutil.Process(cluster.get_node_pid(index)).memory_full_info().pss,
        "etcd_memory": psutil.Process(etcd_pid).memory_info().rss,
        **{
            name: sum(path.stat().st_size for path in directory.glob(pattern))
            for name, pattern in patterns.items()
        },
    }
