"""Differences in both directions, from raw HTTP clients and the library, on three nodes that fail."""

from msgspec.structs import replace

from faults.checker import DECLINED_DIFFERENCE, check_history
from faults.history import Operation, load_history
from faults.report import format_report
from faults.runner import HISTORY_NAME, run_faults
from faults.schedule import Episode, Fault
from tests.faults.test_fault_suite import SETTINGS


def test_promises_hold_with_differences(tmp_path):
    episodes = [Episode([Fault("kill", [0])], 1, is_leader_first=True)]
    settings = replace(SETTINGS, encoding="int8", uses_differences=True)
    report = run_faults(tmp_path, 3, episodes, settings, min_sync_count=200)
    assert not report.violations, format_report(report)
    history = load_history([tmp_path / HISTORY_NAME])
    operations = [each for each in history.select_events(Operation) if each.has_difference_request]
    assert {each.is_proxied for each in operations} == {False, True}
    # The checker notices a node that cannot decode a valid difference.
    operations[0].error, operations[0].message = DECLINED_DIFFERENCE, "difference decodes to another digest"
    assert any("was declined" in each.message for each in check_history(history))
