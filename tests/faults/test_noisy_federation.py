"""The promises of one federation while another overloads the cluster."""

from faults.report import format_report
from faults.runner import run_faults
from faults.schedule import Episode, Fault
from tests.faults.test_fault_suite import SETTINGS


def test_promises_hold_beside_a_noisy_federation(tmp_path):
    episodes = [Episode([Fault("kill", [0])], 1, is_leader_first=True), Episode([Fault("pause", [0])], 2)]
    report = run_faults(tmp_path, 3, episodes, SETTINGS, tls=True, min_sync_count=100, noisy_client_count=800)
    assert not report.violations, format_report(report)
    assert report.fault_count == 2
    assert not [name for name in report.outcome_counts if "overloaded" in name], format_report(report)
