"""Extensions of the model under load, on five nodes that fail."""

from msgspec.structs import replace

from faults.checker import check_history
from faults.history import Operation, load_history
from faults.report import format_report
from faults.runner import HISTORY_NAME, run_faults
from faults.schedule import Episode, Fault
from tests.faults.test_fault_suite import SETTINGS


def test_promises_hold_while_the_model_is_extended(tmp_path):
    episodes = [
        Episode([Fault("kill", [0]), Fault("pause", [1])], 3, is_leader_first=True),
        Episode([Fault("wipe", [0, 1])], 1),
    ]
    settings = replace(
        SETTINGS, encoding="int8", weighting_rule="fedamp", extension_count=3, extension_interval_s=2
    )
    report = run_faults(tmp_path, 5, episodes, settings, min_sync_count=300)
    assert not report.violations, format_report(report)
    history = load_history([tmp_path / HISTORY_NAME])
    operations = history.select_events(Operation)
    shape_indexes = {each.sent.digest: each.sent.shape_index for each in operations if each.sent}
    mixed = [
        each
        for each in operations
        if each.kind == "sync"
        and each.model
        and len({shape_indexes[entry.digest] for entry in each.model.lineage}) > 1
    ]
    assert mixed and all(each.reference_digest for each in mixed)
    # The checker notices a model in another shape than that of its upload.
    earlier_projections = () if mixed[0].received.shape_index else (0.0,)
    mixed[0].received = replace(mixed[0].received, earlier_projections=earlier_projections)
    assert any("its first input has" in each.message for each in check_history(history))
