"""Rollbacks, partitions and first models on five nodes that fail."""

from faults.report import format_report
from faults.runner import run_faults
from faults.schedule import Episode, Fault
from tests.faults.test_fault_suite import SETTINGS


def test_promises_hold_during_rollbacks(tmp_path):
    episodes = [Episode([Fault("kill", [0]), Fault("pause", [1])], 4, is_leader_first=True)]
    report = run_faults(tmp_path, 5, episodes, SETTINGS, min_sync_count=100, replaced_client_count=8)
    assert not report.violations, format_report(report)
    assert report.fault_count == 2
