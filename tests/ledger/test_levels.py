"""The rule that raises the level, and the formats that a level stands for."""

from unittest.mock import Mock

import pytest

from fedkin.attention.profiles import PROFILE_VERSION
from fedkin.cluster.network.frames import PROTOCOL_VERSION
from fedkin.ledger import row_types
from fedkin.ledger.levels import FORMATS_BY_LEVEL, MAX_LEVEL
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import (
    CopiedModelsRecord,
    DeletionRecord,
    FederationRecord,
    FenceRecord,
    IncarnationRecord,
    InitialChunkRecord,
    LevelRecord,
    ProgressRecord,
)
from fedkin.ledger.replacement_types import CopiedModel, ModelOrigin, RollbackPoint
from fedkin.protocol.schema import compute_digest
from fedkin.storage import segments
from tests.ledger.records import LedgerDriver, create_attempt_id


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


@pytest.mark.parametrize(("level", "expected_version"), [(1, 0), (2, 2)])
def test_rollback_at_level_1_ignores_the_erasure_of_a_copied_model_as_release_0_5_0_does(
    level, expected_version
):
    """Only level 2 erases a client without an upload, but a backup can bring its row to level 1."""
    driver = LedgerDriver(1)
    client, history = driver.federation.clients["a"], driver.federation.lifecycle.history_key
    driver.cluster.level, client.base_version, client.erasure_base_version = level, 2, 2
    driver.apply(FenceRecord("f", history, 0, "id", RollbackPoint(1, 1, 1, 1), b"\x80", 0.0))
    copy = CopiedModel(0, 2, ModelOrigin("rollback", 0, 2, True), "", [], [])
    assert driver.apply(CopiedModelsRecord("f", history, [copy], 1, 1)).verdict is Verdict.APPLIED
    assert (client.base_version, client.erasure_base_version) == (3, expected_version)


@pytest.mark.parametrize("name", ["f", "unused"])
def test_finalization_restores_the_replacement_flag_that_release_0_5_0_drops(name):
    driver = LedgerDriver(1)
    driver.cluster.level, federation, attempt_id = 1, driver.federation, create_attempt_id(0)
    tensors, digest = federation.definition.tensors, federation.definition.initial_digest
    driver.apply(DeletionRecord("f"))
    driver.apply(InitialChunkRecord(attempt_id, 0, bytes(8)))
    driver.apply(FederationRecord(attempt_id, name, tensors, digest, federation.settings, None, "source"))
    report_level(driver, 0, 2)
    assert driver.apply(LevelRecord(2)).verdict is Verdict.APPLIED
    assert driver.machine.state.federations[name].lifecycle.is_replacement == (name == "f")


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
