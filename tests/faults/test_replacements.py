"""Rollbacks, partitions and first models on five nodes that fail."""

from types import SimpleNamespace

import pytest

from faults.replacement_checker import ReplacementHistory, Rollback, Sync, _check_copies
from faults.report import format_report
from faults.runner import run_faults
from faults.schedule import Episode, Fault
from fedkin.protocol.messages import LineageEntry, ModelInfo, Receipt, Replacement
from tests.faults.test_fault_suite import SETTINGS


def test_promises_hold_during_rollbacks(tmp_path):
    episodes = [Episode([Fault("kill", [0]), Fault("pause", [1])], 4, is_leader_first=True)]
    report = run_faults(tmp_path, 5, episodes, SETTINGS, min_sync_count=100, replaced_client_count=8)
    assert not report.violations, format_report(report)
    assert report.fault_count == 2


@pytest.mark.parametrize(
    ("sequence", "source_version", "is_valid"), [(3, 1, True), (2, 1, False), (4, 1, False), (3, 2, False)]
)
def test_copy_may_add_only_the_latest_upload_without_a_model(sequence, source_version, is_valid):
    """Upload 2 had no model, and upload 3, the latest one at the point, got version 2."""

    def create_info(version, sequence, replacement=None):
        lineage = [LineageEntry("a", sequence, 10 * sequence, "digest", 1.0)]
        return ModelInfo("a", version, f"digest-{sequence}", lineage, replacement=replacement)

    syncs = [
        Sync(
            "a",
            each,
            0,
            0,
            1,
            SimpleNamespace(version=version, receipt=Receipt("a", each, 10 * each, "digest")),
        )
        for each, version in [(1, 1), (2, 2), (3, 2), (4, 3)]
    ]
    replacement = Replacement("rollback", 4, "a", source_version, 4, 50, 0, False, False)
    copies = {("a", 4): (create_info(4, sequence, replacement), create_info(source_version, 1))}
    history = ReplacementHistory(syncs, [Rollback("a", 35, 0, [4])], copies)
    assert (not list(_check_copies(history))) == is_valid
