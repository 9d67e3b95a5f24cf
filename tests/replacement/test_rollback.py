"""Rollbacks on a running cluster."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import msgspec
import numpy as np
import pytest

from fedkin import (
    Client,
    ExpiredError,
    InvalidRequestError,
    ModelReplacedError,
    NotFoundError,
    OutcomeUnknownError,
)
from fedkin.client.http.transport import Transport
from fedkin.protocol.completeness import has_all_neighbors
from fedkin.protocol.replacement import RollbackRequest, RollbackTarget
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.replacement.fleet import Fleet, list_contents, list_input_ids
from tests.transfer.commands import run_command


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_rollback_restores_models_and_refuses_their_successors(cluster, name, encoding):
    fleet = Fleet(cluster, name, encoding=encoding)
    round_id = fleet.run_rounds(12)
    good_models, good_error = list(fleet.models), fleet.compute_error()
    last_round_id = fleet.run_rounds(4, is_corrupt=True)
    bad_models = list(fleet.models)

    output = run_command(cluster, "federation", "rollback", name, "--to-round", round_id, "--confirm", name)

    assert "Rolled 6 clients back" in output
    for client, model in zip(fleet.clients, bad_models, strict=True):
        for call in (client.sync, client.upload):
            with pytest.raises(ModelReplacedError, match="before version 17"):
                call(fleet.train(model))
        assert client.get_status().highest_sequence == 16
        assert cluster.admin.get_upload(name, client.credentials.client_id, 16)
    models = fleet.read_models()
    assert list_contents(models) == list_contents(good_models)
    assert {(each.version, each.replacement.source_version) for each in models} == {(17, 12)}
    with pytest.raises(ModelReplacedError):
        fleet.clients[0].sync(fleet.train(bad_models[0]), base_version=16)
    fleet.run_rounds(1)
    assert fleet.compute_error() < 1.2 * good_error and fleet.models[0].replacement is None
    assert len(fleet.models[0].lineage) > 3, "the restored uploads are neighbors again"
    for model in fleet.models:
        assert not [entry for entry in model.lineage if round_id < entry.round_id <= last_round_id]


def test_rollback_of_a_list_to_a_time_and_its_reversal(cluster, name):
    fleet = Fleet(cluster, name)
    fleet.run_rounds(3, indexes=range(5))
    good_models, good_time = list(fleet.models), datetime.now(UTC).isoformat()
    fleet.run_rounds(2)
    late_models, late_time_s = list(fleet.models), time.time()
    arguments = "federation", "rollback", name, "store-1", "store-5", "--to", good_time

    assert "2 clients get the model" in run_command(cluster, *arguments, "--dry-run")
    run_command(cluster, *arguments, "--confirm", "other", exit_code=1)
    assert list_contents(fleet.read_models()) == list_contents(late_models)
    run_command(cluster, *arguments, input_text=f"{name}\n")
    assert "already rolled back" in run_command(cluster, *arguments, "--confirm", name)

    expected = [good_models[index] if index in (1, 5) else late_models[index] for index in range(6)]
    assert list_contents(fleet.read_models()) == list_contents(expected)
    assert [model.version for model in fleet.models] == [5, 6, 5, 5, 5, 3]
    reverted_time_s = time.time()
    fleet.run_rounds(1, indexes=[0])
    assert not {(each.client_id, each.sequence) for each in fleet.models[0].lineage} & {
        ("store-1", 5),
        ("store-5", 2),
    }
    fleet.run_rounds(1, indexes=[5])
    fleet.roll_back(to=late_time_s)
    assert list_contents(fleet.read_models()) == list_contents(late_models)
    fleet.roll_back(to=reverted_time_s)
    assert list_contents(fleet.read_models()) == list_contents(expected)
    assert fleet.clients[5].get_model(version=3).lineage == []


def test_late_model_belongs_to_the_round_of_its_upload(cluster, name):
    fleet = Fleet(cluster, name, 1)
    receipt = fleet.clients[0].upload(fleet.train(fleet.models[0]))
    expected = fleet.read_models()
    fleet.run_rounds(1)
    fleet.roll_back(to_round=receipt.round_id)
    assert list_contents(fleet.read_models()) == list_contents(expected)


def test_erased_and_revoked_inputs_do_not_return(cluster, name):
    fleet = Fleet(cluster, name)
    round_id = fleet.run_rounds(5)
    assert {"store-4", "store-5"} <= list_input_ids(old_model := fleet.models[0])
    fleet.run_rounds(2)
    cluster.admin.revoke_client(name, "store-4")
    cluster.admin.erase_client(name, "store-5", confirm="store-5")
    del fleet.clients[4:]

    assert "store-0" in cluster.admin.plan_rollback(name, to_round=round_id).inexact_ids
    assert fleet.roll_back(to_round=round_id).inexact_count

    model = fleet.read_models()[0]
    assert list_input_ids(model) == list_input_ids(old_model) - {"store-4", "store-5"}
    assert has_all_neighbors(model.lineage) and not model.replacement.is_exact
    cluster.admin.erase_client(name, "store-3", confirm="store-3")
    del fleet.clients[3:]
    rebuilt = fleet.read_models()[0]
    assert rebuilt.version > model.version and "store-3" not in list_input_ids(rebuilt)
    assert {entry.sequence for entry in rebuilt.lineage} == {5} and rebuilt.get_upload_sequence() == 7


def test_expired_inputs_refuse_the_rollback_and_restored_ones_stay(cluster, name):
    fleet = Fleet(cluster, name, 4)
    early_round_id = fleet.run_rounds(2)
    round_id = fleet.run_rounds(2)
    good_models = list(fleet.models)
    fleet.run_rounds(3)
    fleet.roll_back(to_round=round_id)
    cluster.admin.update_settings(name, {"upload_retention_s": 0})
    wait_until(
        lambda: cluster.admin.plan_rollback(name, to_round=early_round_id).expired_ids, "inputs expire", 60
    )

    def is_expired(sequence):
        try:
            return not cluster.admin.get_upload(name, "store-3", sequence)
        except ExpiredError:
            return True

    wait_until(lambda: is_expired(6), "a replaced upload expires", 60)
    assert not is_expired(7), "a client's latest upload stays"
    with pytest.raises(ExpiredError, match="nothing was changed"):
        fleet.roll_back(to_round=early_round_id)
    assert list_contents(fleet.read_models()) == list_contents(good_models)
    assert fleet.roll_back(to_round=early_round_id, allow_expired=True).inexact_count == 4
    assert [model.lineage for model in fleet.read_models()] == [[]] * 4
    fleet.run_rounds(1)
    assert fleet.models[0].lineage[0].sequence == 8


def test_repeated_and_late_requests_change_nothing(cluster, name):
    fleet = Fleet(cluster, name, 2)
    round_id, status = fleet.run_rounds(1), cluster.admin.get_rollback_status(name)
    request = RollbackRequest(RollbackTarget(round_id), status.history_id, status.generation, "first")

    def send_request(**changes):
        body = msgspec.json.encode(msgspec.structs.replace(request, **changes))
        return RawClient(cluster, cluster.admin_token).send("POST", f"/v1/federations/{name}/rollback", body)

    send_request(history_id="other").assert_error(409, "conflict")
    assert send_request().status == 200
    wait_until(lambda: not cluster.admin.get_rollback_status(name).pending_count, "it is finished", 60)
    fleet.run_rounds(2)
    assert send_request().json["generation"] == 1
    send_request(request_id="second").assert_error(409, "conflict")
    assert [model.version for model in fleet.read_models()] == [3, 3]
    for options in ({"to_round": 2**60}, {"to": time.time() + 3600}, {"to_round": 1, "client_ids": []}, {}):
        with pytest.raises(InvalidRequestError):
            fleet.roll_back(**options)
    with pytest.raises(NotFoundError, match="absent"):
        fleet.roll_back(to_round=1, client_ids=["absent"])


@pytest.mark.parametrize("like", [None, "store-0"])
def test_repetition_after_an_enrollment_replaces_only_the_new_clients_model(like, cluster, name):
    fleet = Fleet(cluster, name, 2)
    round_id = fleet.run_rounds(1)
    fleet.run_rounds(1)
    fleet.roll_back(to_round=round_id)
    models = fleet.read_models()
    cluster.admin.enroll_clients(name, ["new"], like=like)
    assert fleet.roll_back(to_round=round_id).client_count == 1
    for client, model in zip(fleet.clients, models, strict=True):
        assert client.sync(fleet.train(model)).version == model.version + 1


DELAYED_FENCE_SCRIPT = """
import asyncio, pathlib, fedkin.cli
from fedkin.server.replacement.rollbacks import RollbackService

async def create_plan(*arguments, original=RollbackService._create_plan):
    result, path = await original(*arguments), pathlib.Path({path!r})
    while path.exists():
        path.with_suffix(".planned").touch()
        await asyncio.sleep(0.02)
    return result

RollbackService._create_plan = create_plan
fedkin.cli.main()
"""


@pytest.mark.parametrize("is_enrolled_later", [False, True])
def test_repeated_rollback_covers_a_client_that_syncs_before_its_fence(is_enrolled_later, name, tmp_path):
    script = DELAYED_FENCE_SCRIPT.format(path=str(blocker_path := tmp_path / "blocker"))
    with (
        LocalCluster(1, node_command=[sys.executable, "-c", script]) as cluster,
        ThreadPoolExecutor() as pool,
    ):
        fleet = Fleet(cluster, name, 3)
        round_id = fleet.run_rounds(2)
        fleet.roll_back(to_round=round_id)
        expected = list_contents(fleet.read_models())
        fleet.run_rounds(1, indexes=[0, 1])
        blocker_path.touch()
        rollback = pool.submit(fleet.roll_back, to_round=round_id)
        try:
            wait_until(blocker_path.with_suffix(".planned").exists, "the rollback has its plan")
            if is_enrolled_later:
                fleet.clients.append(cluster.create_client(name, "later"))
                fleet.models.append(fleet.clients[-1].get_model())
                expected += list_contents(fleet.models[-1:])
            fleet.run_rounds(1, indexes=[-1])
        finally:
            blocker_path.unlink()
        rollback.result()
        assert list_contents(fleet.read_models()) == expected


def test_client_without_a_base_version_must_read_its_model(cluster, name):
    cluster.create_federation(name, create_parameters(size=4))
    client = RawClient.enroll(cluster, name, "store")
    receipts = [client.send("PUT", f"/uploads/{each}", create_body(each, size=4)).json for each in (1, 3)]
    cluster.admin.rollback_federation(name, confirm=name, to_round=receipts[0]["round_id"])
    cluster.admin.rebuild_models(name, ["store"])

    for sequence in (2, 4):
        client.send("PUT", f"/uploads/{sequence}", create_body(9, size=4)).assert_error(409, "model_replaced")
    assert client.send("PUT", "/uploads/3", create_body(3, size=4)).json == receipts[1]
    etag = client.send("GET", "/model").headers["etag"]
    assert client.send("PUT", "/uploads/2", create_body(2, size=4)).status == 200
    assert client.send("GET", "/model").headers["etag"] == etag, "an old sequence displaces nothing"
    assert client.send("PUT", "/uploads/4?return=model", create_body(4, size=4)).status == 200


@pytest.mark.parametrize("is_applied", [False, True])
def test_upload_with_unknown_outcome_spans_a_rollback(cluster, name, monkeypatch, is_applied):
    fleet = Fleet(cluster, name, 1)
    round_id, good_model = fleet.run_rounds(2), fleet.models[0]
    client, parameters, send = fleet.clients[0], fleet.train(good_model, is_corrupt=True), Transport.send

    async def lose_response(transport, request, *arguments, **options):
        if is_applied:
            await send(transport, request, *arguments, **options)
        request.may_be_applied = True
        raise OutcomeUnknownError("the response is lost")

    with monkeypatch.context() as patch, pytest.raises(OutcomeUnknownError):
        patch.setattr(Transport, "send", lose_response)
        client.sync(parameters)
    fleet.roll_back(to_round=round_id)

    with Client(client.credentials, client.directory.path) as restarted:
        model = restarted.sync(parameters) if is_applied else restarted.get_model()
        assert model.digest == good_model.digest
        assert restarted.get_status().highest_sequence == 2 + is_applied
        with pytest.raises(ModelReplacedError):  # This object has not returned the new model.
            client.sync({"w": np.ones(1000, "float32")})
        assert restarted.sync(fleet.train(model)).replacement is None


def test_dashboard_marks_the_version(cluster, name):
    fleet = Fleet(cluster, name, 2)
    round_id = fleet.run_rounds(1)
    fleet.run_rounds(1)
    fleet.roll_back(to_round=round_id)
    fleet.run_rounds(2)
    path = f"/v1/federations/{name}/clients/store-1/history"
    models = [
        each["model"] for each in RawClient(cluster, cluster.admin_token).send("GET", path).json["models"]
    ]
    assert [each["replacement"] and each["replacement"]["source_version"] for each in models] == [
        None,
        1,
        None,
        None,
    ]


def test_read_with_another_state_directory_does_not_end_the_refusal(cluster, name, tmp_path):
    fleet = Fleet(cluster, name, 1)
    round_id, client = fleet.run_rounds(1), fleet.clients[0]
    fleet.run_rounds(1, is_corrupt=True)
    fleet.roll_back(to_round=round_id)
    with Client(client.credentials, tmp_path) as predictor:
        assert predictor.get_model().rollback_version == client.get_status().rollback_version == 3

    with pytest.raises(ModelReplacedError):  # It has not seen the rollback, and states only its floor.
        client.sync(fleet.train(fleet.models[0]))
    with Client(client.credentials, client.directory.path) as restarted, pytest.raises(ModelReplacedError):
        restarted.sync(fleet.train(fleet.models[0]))  # Its status request raises the floor.
    assert client.get_status().highest_sequence == 2
