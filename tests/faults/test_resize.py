"""A small form of the long suite's resize runs. Seven nodes have another layout than one or three."""

from faults.resize import run_resizes
from faults.traffic import TrafficSettings


def test_no_promise_is_violated_and_no_sync_raises_while_the_layout_changes(tmp_path):
    settings = TrafficSettings(client_count=8, syncs_per_s=8)
    report = run_resizes(tmp_path, (1, 7, 3), settings, scenario="none", tls=False, timeout_s=120)
    assert report.violations == []
    assert report.fault_count == 2
    assert report.outcome_counts["get_upload: ok"] == report.sync_count > 4 * settings.client_count - 4
