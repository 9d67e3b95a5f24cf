"""Open bugs of rollbacks and partitions."""

import pytest

from fedkin.client import transfer
from tests.client.fixtures import single_node
from tests.http.raw_client import RawClient, create_body, create_name, create_parameters
from tests.known_issues.marks import check_behavior, mark_known_issue
from tests.replacement.fleet import Fleet, list_input_ids
from tests.transfer.commands import resume_federation

__all__ = ["single_node"]


@pytest.fixture
def name():
    return create_name("chain")


@mark_known_issue("a client without a base version is taken to have the last model that it has read")
def test_replaced_training_without_a_base_version_stays_refused_after_a_read(single_node, name):
    single_node.create_federation(name, create_parameters(size=4))
    client = RawClient.enroll(single_node, name, "store")
    receipts = [client.send("PUT", f"/uploads/{each}", create_body(each, size=4)).json for each in (1, 2)]
    single_node.admin.rollback_federation(name, confirm=name, to_round=receipts[0]["round_id"])
    client.send("PUT", "/uploads/3", body := create_body(3, size=4)).assert_error(409, "model_replaced")
    assert client.send("GET", "/model").status == 200
    check_behavior(client.send("PUT", "/uploads/3", body).status != 200, "the refused upload is applied")


@mark_known_issue("a client's latest upload changes its partition with it")
def test_upload_from_another_partition_is_no_neighbor(single_node, name):
    fleet = Fleet(single_node, name, 4)
    single_node.admin.set_partition(name, ["store-0"], "canary")
    fleet.run_rounds(3)
    assert "store-0" not in list_input_ids(fleet.models[1])
    single_node.admin.set_partition(name, ["store-0"], "")
    fleet.run_rounds(1, indexes=[1, 2, 3])
    is_blended = any("store-0" in list_input_ids(model) for model in fleet.models[1:])
    check_behavior(not is_blended, "an upload that was trained in the canary partition is blended")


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
