"""Renewals, named tokens and the audit log while nodes fail and clients are killed."""

from faults.report import format_report
from faults.runner import run_faults
from faults.schedule import Episode, Fault
from tests.faults.test_fault_suite import SETTINGS


def test_no_client_is_locked_out_and_no_ended_token_is_accepted(tmp_path):
    episodes = [
        Episode([Fault("kill", [0])], 1, is_leader_first=True),
        Episode([Fault("pause", [0])], 2),
        Episode([Fault("kill", [0, 1])], 2),
    ]
    report = run_faults(tmp_path, 3, episodes, SETTINGS, min_sync_count=100, has_access_traffic=True)
    assert not report.violations, format_report(report)
    assert report.fault_count == 3
