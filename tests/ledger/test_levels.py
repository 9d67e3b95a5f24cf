"""The rule that raises the level, and the formats that a level stands for."""

from unittest.mock import Mock

from fedkin.attention.profiles import PROFILE_VERSION
from fedkin.cluster.network.frames import PROTOCOL_VERSION
from fedkin.ledger import row_types
from fedkin.ledger.levels import FORMATS_BY_LEVEL, MAX_LEVEL
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import IncarnationRecord, LevelRecord, ProgressRecord
from fedkin.protocol.schema import compute_digest
from fedkin.storage import segments
from tests.ledger.records import LedgerDriver


def report_level(driver, index, max_level):
    incarnation = driver.cluster.nodes[index].incarnation
    driver.apply(ProgressRecord(index, incarnation, 0, 0.0, 0, 0, 0.0, "release", max_level))


def test_level_rises_by_one_once_the_current_disk_of_every_node_has_reported_it():
    driver = LedgerDriver(3)
    level = driver.cluster.level + 1

    def assert_rejected(rejected_level=level):
        assert driver.apply(LevelRecord(rejected_level)).verdict is Verdict.PREDECESSOR_CHANGED
        assert driver.cluster.level == level - 1

    for index in range(3):
        assert_rejected()
        report_level(driver, index, level + 1)
    assert_rejected(level + 1)
    report_level(driver, 1, level - 1)
    assert_rejected()
    report_level(driver, 1, level)
    driver.apply(IncarnationRecord(2, driver.cluster.nodes[2].incarnation, 99))
    assert_rejected()
    report_level(driver, 2, level)
    configuration = driver.cluster.configuration
    driver.cluster.resize = Mock(source=configuration, target=configuration)
    assert_rejected()
    driver.cluster.resize = None
    verdicts = [driver.apply(LevelRecord(each)).verdict for each in (level, level, level - 1)]
    assert verdicts == [Verdict.APPLIED, Verdict.DUPLICATE, Verdict.DUPLICATE]
    assert driver.cluster.level == level


def test_no_format_changes_without_a_level():
    """To change one of these, add a level, and make it a field of `Formats` that its writer reads."""
    assert (PROTOCOL_VERSION, PROFILE_VERSION, segments.FORMAT_VERSION) == (8, 5, 2)
    assert FORMATS_BY_LEVEL[1] == (7, 8)
    # Checkpoints and log entries hold the bytes of these arrays.
    dtypes = row_types.CLIENT_DTYPE, row_types.ROUND_ROW_DTYPE, row_types.ROUND_NEIGHBOR_DTYPE
    assert compute_digest(repr([each.descr for each in dtypes]).encode())[:16] == "1dd223d4b4902952"
    for level in range(1, MAX_LEVEL):
        assert all(
            old < new for old, new in zip(FORMATS_BY_LEVEL[level], FORMATS_BY_LEVEL[level + 1], strict=True)
        )
