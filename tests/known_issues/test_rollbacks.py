"""Open bugs of rollbacks and partitions."""

import pytest

from fedkin.client import transfer
from tests.client.fixtures import single_node
from tests.http.raw_client import create_name
from tests.known_issues.marks import check_behavior, mark_known_issue
from tests.replacement.fleet import Fleet
from tests.transfer.commands import resume_federation

__all__ = ["single_node"]


@pytest.fixture
def name():
    return create_name("chain")


@mark_known_issue("the log of rollbacks has a fixed length")
def test_resume_repeats_a_rollback_before_the_last_32(single_node, name, tmp_path):
    fleet = Fleet(single_node, name, 2)
    round_id, good_model = fleet.run_rounds(1), fleet.models[0]
    fleet.run_rounds(1, is_corrupt=True, indexes=[0])
    transfer.back_up_federation(single_node.admin, name, tmp_path / "backup")
    fleet.roll_back(to_round=round_id, client_ids=["store-0"])
    assert fleet.clients[0].get_model().digest == good_model.digest
    for _ in range(32):
        round_id = single_node.admin.get_phase(name).round_id
        fleet.clients[1].sync(fleet.train(fleet.clients[1].get_model()))
        assert fleet.roll_back(to_round=round_id, client_ids=["store-1"]).client_count == 1
    transfer.restore_federation(single_node.admin, tmp_path / "backup", replaces=True)
    resume_federation(single_node, name)
    check_behavior(fleet.clients[0].get_model().digest == good_model.digest, "the bad model has returned")
