"""The short fault suite. `python -m faults suite` is the long one."""

import itertools
from pathlib import Path

import pytest
from msgspec.structs import replace

from faults.__main__ import run_local
from faults.injector import Injector, IsolatedInjector
from faults.report import format_report
from faults.runner import run_faults
from faults.schedule import DATA_FAULTS, Episode, Fault, count_round_faults, generate_episodes
from faults.suite import STAGE_NAMES, create_stages, run_stage
from faults.traffic import TrafficSettings

SETTINGS = TrafficSettings(client_count=24, syncs_per_s=15, upload_retention_s=10, seed=1)
EPISODES = {
    "processes": [
        Episode([Fault("kill", [0])], 1, is_leader_first=True),
        Episode([Fault("pause_etcd", [0])], 2, is_leader_first=True),
        Episode([Fault("skew_clock", [0, 1]), Fault("pause", [0])], 2),
        Episode([Fault("pause", [0, 1])], 6, has_quorum=False),
        Episode([Fault("kill", [0, 1, 2])], 1, has_quorum=False),
    ],
    "disks": [
        Episode([Fault("wipe", [0])], 1, is_leader_first=True),
        Episode([Fault("flip_bits", [0])], 1),
        Episode([Fault("roll_back", [0])], 1),
        Episode([Fault("tear_tail", [0])], 1),
    ],
}


@pytest.mark.parametrize("encoding", ["float32", "int8"])
@pytest.mark.parametrize("name", EPISODES)
def test_promises_hold_under_faults(name: str, encoding: str, tmp_path: Path) -> None:
    report = run_faults(
        tmp_path,
        3,
        EPISODES[name],
        replace(SETTINGS, encoding=encoding),
        tls=name == "disks",
        min_sync_count=200,
    )
    assert not report.violations, format_report(report)
    assert report.fault_count == sum(len(episode.faults) for episode in EPISODES[name])
    assert report.read_back_count >= SETTINGS.client_count // 2


def test_revocations_and_neighbor_counts_hold_across_a_restart_from_copies(tmp_path: Path) -> None:
    episodes = [
        Episode([Fault("kill", [0])], 1, is_leader_first=True),
        Episode([Fault("wipe", [0]), Fault("restart_from_copies", [1, 2])], 1, has_quorum=False),
    ]
    settings = replace(SETTINGS, weighting_rule="fedamp", credential_change_interval_s=0.5)
    report = run_faults(tmp_path, 3, episodes, settings, min_sync_count=200)
    assert not report.violations, format_report(report)
    assert report.credential_change_count > 0


def test_promises_hold_while_damaged_history_is_repaired(tmp_path: Path) -> None:
    episodes = itertools.islice(generate_episodes(3, False, 1, {"damage_history"}), 2)
    report = run_faults(tmp_path, 3, episodes, SETTINGS)
    assert not report.violations, format_report(report)
    assert report.fault_count == 3


def test_revocations_hold_across_archive_outages_and_a_restore(tmp_path: Path) -> None:
    episodes = itertools.islice(generate_episodes(3, False, 1, {"unmount_archive", "restore_backup"}), 3)
    report = run_faults(tmp_path, 3, episodes, replace(SETTINGS, credential_change_interval_s=0.5))
    assert not report.violations, format_report(report)
    assert report.fault_count == 4 and report.credential_change_count > 0


@pytest.mark.parametrize("is_isolated", [False, True])
@pytest.mark.parametrize("node_count", [3, 5, 9])
def test_schedule_is_seeded_and_within_the_tolerated_failures(node_count: int, is_isolated: bool) -> None:
    episodes = list(itertools.islice(generate_episodes(node_count, is_isolated, seed=1), 200))
    assert episodes == list(itertools.islice(generate_episodes(node_count, is_isolated, seed=1), 200))
    for episode in episodes:
        assert all(
            hasattr(IsolatedInjector if is_isolated else Injector, item.name) for item in episode.faults
        )
        damaged = {rank for fault in episode.faults if fault.name in DATA_FAULTS for rank in fault.ranks}
        is_read_only_fault = [fault.name for fault in episode.faults] == ["fail_reads"]
        failed = {rank for fault in episode.faults if fault.name != "skew_clock" for rank in fault.ranks}
        assert len(damaged) <= node_count // 2
        assert episode.has_quorum == (len(failed) <= node_count // 2 or is_read_only_fault)


@pytest.mark.parametrize("node_count", [3, 5, 7, 9])
def test_default_fault_count_includes_every_single_fault_and_outage(node_count: int) -> None:
    def list_kinds(fault_count: int) -> set[tuple[object, ...]]:
        kinds = set()
        for episode in generate_episodes(node_count, True, seed=100 + node_count):
            if fault_count <= 0:
                return kinds
            fault_count -= len(episode.faults)
            if len(episode.faults) == 1 or not episode.has_quorum:
                kinds.add(tuple((fault.name, len(fault.ranks)) for fault in episode.faults))

    assert list_kinds(count_round_faults(node_count, True)) == list_kinds(1000)


def test_long_suite_passes_valid_options_and_returns_each_status(tmp_path: Path) -> None:
    stages = create_stages(tmp_path, seed=1, encoding="int8")
    assert tuple(stages) == STAGE_NAMES
    for command in (stages["faults"] | stages["models"]).values():
        options = run_local.make_context("run", command[command.index("run") + 1 :]).params
        assert options["credential_change_interval_s"] > 0 and options["fault_count"] is None
    assert run_stage({tmp_path / "passed": ["true"], tmp_path / "failed": ["false"]}) == {0, 1}
