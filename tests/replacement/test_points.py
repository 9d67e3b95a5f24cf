"""A rollback gives what a read at its point returned, or refuses, or reports an inexact copy."""

import json
import sys
import time
from contextlib import suppress
from unittest.mock import Mock

import numpy as np
import pytest
import safetensors.numpy

from fedkin import Client, ConflictError, ExpiredError, ModelReplacedError, UnavailableError
from fedkin.client.sync.uploader import Uploader
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.replacement.fleet import Fleet, list_contents, list_input_ids
from tests.replacement.test_repetition import restore_backup
from tests.transfer.commands import restart_nodes, run_command

SKEWED_NODE_SCRIPT = """
import pathlib, sys, time
path, get_time = pathlib.Path(sys.argv.pop(1)), time.time
time.time = lambda: get_time() + float(path.read_text() or 0)
time.time_ns = lambda: int(1e9 * time.time())
from fedkin.cli import main
main()
"""


def create_skewed_cluster(skew_path, **options):
    """The node's wall clock is ahead by the seconds in the file `skew_path`."""
    skew_path.write_text("0")
    return LocalCluster(1, node_command=[sys.executable, "-c", SKEWED_NODE_SCRIPT, str(skew_path)], **options)


def get_separated_time():
    time.sleep(0.01)
    time_s = time.time()
    time.sleep(0.01)
    return time_s


@pytest.mark.parametrize("skews_s", [(0, -300, -300, -300, 0), (-300, -300, -300), (0, 300, 0)])
def test_time_is_refused_where_the_clocks_disagree(skews_s, tmp_path):
    with create_skewed_cluster(skew_path := tmp_path / "skew") as cluster:
        fleet = Fleet(cluster, "chain", 2)
        round_id, expected, time_s = fleet.run_rounds(2), list(fleet.models), get_separated_time()
        for skew_s in skews_s:
            skew_path.write_text(str(skew_s))
            fleet.run_rounds(2, is_corrupt=True)
        skew_path.write_text("0")
        with pytest.raises(ConflictError, match="clocks differed"):
            fleet.roll_back(to=time_s)
        fleet.roll_back(to_round=round_id)
        assert list_contents(fleet.read_models()) == list_contents(expected)


def test_time_is_refused_if_a_slow_node_has_dated_all_uploads():
    script = "import sys, time; get_time = time.time\n"
    script += "if any('node-1' in each for each in sys.argv): time.time = lambda: get_time() - 300\n"
    with LocalCluster(
        3, node_command=[sys.executable, "-c", f"{script}import fedkin.cli as c; c.main()"]
    ) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        enrolled = RawClient.enroll(cluster, "chain", "store")
        client, times_s = RawClient(cluster, enrolled.token, enrolled.prefix, 1), []
        for sequence in (1, 2):
            assert client.send("PUT", f"/uploads/{sequence}", create_body(sequence, size=4)).status == 200
            times_s.append(get_separated_time())
        body = json.dumps({"time_s": times_s[0]}).encode()
        response = RawClient(cluster, cluster.admin_token).send(
            "POST", "/v1/federations/chain/rollback-plan", body
        )
        response.assert_error(409, "conflict", "clocks differed")


@pytest.mark.parametrize("has_later_upload", [False, True])
def test_upload_from_before_the_point_stays_without_a_model(cluster, name, has_later_upload):
    fleet = Fleet(cluster, name, 2)
    fleet.run_rounds(1)
    for _ in range(2):
        receipt = fleet.clients[0].upload(parameters := fleet.train(fleet.models[0]))
    fleet.run_rounds(2, is_corrupt=True, indexes=[0, 1] if has_later_upload else [1])
    assert cluster.admin.plan_rollback(name, to_round=receipt.round_id).inexact_ids == ["store-0"]
    fleet.roll_back(to_round=receipt.round_id)
    model = fleet.read_models()[0]
    assert [entry.sequence for entry in model.lineage] == [receipt.sequence]
    assert np.array_equal(model.parameters["w"], parameters["w"])
    assert not cluster.admin.plan_rollback(name, to_round=receipt.round_id).client_count


def test_round_among_forgotten_rollbacks_is_refused(cluster, name):
    fleet = Fleet(cluster, name, 1)
    round_ids = [fleet.run_rounds(1) for _ in range(3)]
    fleet.roll_back(to_round=round_ids[2])
    round_id = cluster.admin.get_phase(name).round_id
    for index in range(17):
        fleet.roll_back(to_round=round_ids[index % 2])
    with pytest.raises(ExpiredError, match="nothing was changed"):
        fleet.roll_back(to_round=round_id)


@pytest.mark.parametrize("option", ["to", "to_round"])
def test_rebuilt_model_counts_toward_its_own_round(cluster, name, option):
    fleet = Fleet(cluster, name, 3)
    targets = {"to_round": fleet.run_rounds(3), "to": get_separated_time()}
    assert "store-0" in list_input_ids(fleet.models[2])
    cluster.admin.erase_client(name, "store-0", confirm="store-0")
    fleet.roll_back(**{option: targets[option]})
    replacement = fleet.clients[2].get_model().replacement
    assert (replacement.source_version, replacement.is_exact) == (fleet.models[2].version, False)


def test_model_that_was_rebuilt_before_the_point_stays_the_source_after_a_restore(cluster, name, tmp_path):
    fleet = Fleet(cluster, name, 3)
    fleet.run_rounds(3)
    cluster.admin.erase_client(name, "store-0", confirm="store-0")
    expected = fleet.clients[2].get_model()
    assert expected.version > fleet.models[2].version
    round_id = fleet.run_rounds(1, indexes=[1])
    fleet.run_rounds(1, indexes=[2])
    run_command(cluster, "federation", "backup", name, tmp_path / "backup")
    restore_backup(cluster, name, tmp_path / "backup")
    fleet.roll_back(to_round=round_id, client_ids=["store-2"])
    model = fleet.clients[2].get_model()
    assert (model.replacement.source_version, model.digest) == (expected.version, expected.digest)


def test_initial_version_of_a_suspension_does_not_count_as_expired(cluster, name, tmp_path):
    fleet = Fleet(cluster, name, 1)
    run_command(cluster, "federation", "backup", name, tmp_path / "backup")
    restore_backup(cluster, name, tmp_path / "backup")
    round_id, expected = cluster.admin.get_phase(name).round_id, fleet.read_models()
    for _ in range(2):
        fleet.run_rounds(2)
        assert not fleet.roll_back(to_round=round_id).inexact_count
        assert list_contents(fleet.read_models()) == list_contents(expected)


def test_another_clients_unblended_tensors_are_never_served(cluster, name):
    def create_tensors(value):
        return {"w": np.full(32, 1 + value / 1000, np.float32), "ids": np.full(3, value, np.int64)}

    cluster.create_federation(name, create_tensors(0), weighting_rule="fedamp")
    cluster.create_client(name, "third").sync(create_tensors(1))
    assert list_input_ids(cluster.create_client(name, "source").sync(create_tensors(2))) == {
        "source",
        "third",
    }
    (credentials,) = cluster.admin.enroll_clients(name, ["new"], like="source")
    cluster.admin.erase_client(name, "source", confirm="source")
    with Client(credentials, cluster.directory / name) as client:
        assert not client.get_model().parameters["ids"].any()


def test_first_model_has_no_discarded_upload(cluster, name):
    fleet = Fleet(cluster, name, 3)
    round_id = fleet.run_rounds(2)
    fleet.run_rounds(1)
    assert "store-0" in list_input_ids(fleet.models[2])
    fleet.roll_back(to_round=round_id, client_ids=["store-0"])
    cluster.admin.enroll_clients(name, ["new"], like="store-2")
    assert list_input_ids(cluster.admin.get_lineage(name, "new", 1)) == {"store-1", "store-2"}


def test_source_with_the_initial_parameters_is_refused_before_the_enrollment(cluster, name):
    Fleet(cluster, name, 1).roll_back(to_round=0)
    with pytest.raises(ConflictError, match="no model yet"):
        cluster.admin.enroll_clients(name, ["new"], like="store-0")
    assert not cluster.admin.find_client(name, "new")


def test_error_after_an_enrollment_has_the_credentials(cluster, name, monkeypatch):
    Fleet(cluster, name, 1).run_rounds(1)
    monkeypatch.setattr(cluster.admin, "set_first_model", Mock(side_effect=UnavailableError("no quorum")))
    with pytest.raises(UnavailableError) as caught:
        cluster.admin.enroll_clients(name, ["new"], like="store-0")
    with Client(*caught.value.credentials, cluster.directory / name) as client:
        assert client.get_model().version == 0


def test_copied_models_release_their_old_inputs_at_the_storage_limit(cluster, name):
    fleet = Fleet(cluster, name, 3, upload_retention_s=1)
    fleet.run_rounds(2)
    cluster.admin.enroll_clients(name, ["new"], like="store-2")
    fleet.run_rounds(1)
    cluster.admin.update_settings(name, {"max_storage_bytes": 1})

    def list_sequences():
        version = cluster.admin.get_client_status(name, "new").version
        return [entry.sequence for entry in cluster.admin.get_lineage(name, "new", version).lineage]

    wait_until(lambda: list_sequences() == [2, 3, 3], "the latest uploads replace the old ones", 80)


def test_not_modified_counts_as_a_read_and_a_repeated_upload_as_invalid(cluster, name):
    cluster.create_federation(name, create_parameters(size=4))
    client = RawClient.enroll(cluster, name, "store")
    client.send("PUT", "/uploads/1?return=model", create_body(1, size=4))
    cluster.admin.rollback_federation(name, confirm=name, to_round=0)
    client.send("PUT", "/uploads/2", create_body(2, size=4)).assert_error(409, "model_replaced")
    client.send("PUT", "/uploads/2", create_body(2, size=4)).assert_error(400, "invalid_upload")
    client.send("PUT", "/uploads/2?return=model", create_body(2, size=4)).assert_error(409, "model_replaced")
    etag = client.send("GET", "/models/2").headers["etag"]
    assert client.send("GET", "/model", headers={"If-None-Match": etag}).status == 304
    assert client.send("PUT", "/uploads/3", create_body(3, size=4)).status == 200


async def test_floor_from_a_status_is_no_base_version_after_an_upgrade(cluster, name):
    fleet = Fleet(cluster, name, 1)
    round_id = fleet.run_rounds(1)
    fleet.run_rounds(1, is_corrupt=True)
    fleet.roll_back(to_round=round_id)
    # As a release up to 0.4.0 leaves it after a refusal.
    await fleet.clients[0].directory.update(version=3, version_digest=None, base_version=None)
    with pytest.raises(ModelReplacedError):
        cluster.create_client(name, "store-0").sync(fleet.train(fleet.models[0]))


def test_client_that_has_lost_its_state_is_refused_once(cluster, name, tmp_path):
    fleet = Fleet(cluster, name, 1)
    round_id = fleet.run_rounds(1)
    fleet.run_rounds(1, is_corrupt=True)
    fleet.roll_back(to_round=round_id)
    with Client(fleet.clients[0].credentials, tmp_path / "first") as client:
        with pytest.raises(ModelReplacedError):
            client.sync(fleet.train(fleet.models[0]))
        parameters = fleet.train(client.get_model())
    with Client(fleet.clients[0].credentials, tmp_path / "second") as client:
        client.sync(parameters)


def test_time_before_a_rollback_that_a_since_corrected_clock_has_dated(tmp_path):
    with create_skewed_cluster(skew_path := tmp_path / "skew") as cluster:
        fleet = Fleet(cluster, "chain", 1)
        skew_path.write_text("-600")
        round_id = fleet.run_rounds(1)
        fleet.run_rounds(1)
        expected = list(fleet.models)
        skew_path.write_text("-300")
        time_s = get_separated_time()
        fleet.roll_back(to_round=round_id)
        skew_path.write_text("0")
        with suppress(ConflictError):
            fleet.roll_back(to=time_s)
            assert list_contents(fleet.read_models()) == list_contents(expected)


RESTART_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a restart forgets the clock's step"
)


@pytest.mark.parametrize(
    ("skew_s", "restarts"), [(-300, False), (300, False), pytest.param(-300, True, marks=RESTART_MARK)]
)
def test_time_after_which_a_since_corrected_clock_has_dated_all_uploads(tmp_path, skew_s, restarts):
    with create_skewed_cluster(skew_path := tmp_path / "skew") as cluster:
        fleet = Fleet(cluster, "chain", 1)
        skew_path.write_text(str(skew_s))
        fleet.run_rounds(1)
        expected, time_s = list(fleet.models), get_separated_time()
        fleet.run_rounds(1, is_corrupt=True)
        skew_path.write_text("0")
        if restarts:
            restart_nodes(cluster)
        with suppress(ConflictError):
            fleet.roll_back(to=time_s)
            assert list_contents(fleet.read_models()) == list_contents(expected)


def test_initial_version_stays_readable_after_a_second_suspension(cluster, name):
    fleet, versions = Fleet(cluster, name, 1), []
    for _ in range(2):
        cluster.admin.suspend_federation(name)
        cluster.admin.resume_federation(name, confirm=name)
        versions.append(fleet.clients[0].get_model().version)
    assert not cluster.admin.get_lineage(name, "store-0", versions[0]).lineage


def test_copy_that_an_erasure_has_emptied_stays_readable_after_a_rollback(cluster, name, tmp_path):
    fleet = Fleet(cluster, name, 1)
    fleet.run_rounds(1)
    (credentials,) = cluster.admin.enroll_clients(name, ["new"], like="store-0")
    cluster.admin.erase_client(name, "store-0", confirm="store-0")
    with Client(credentials, tmp_path) as client:
        model, round_id = client.get_model(), cluster.admin.get_phase(name).round_id
        client.sync(fleet.train(model))
        fleet.roll_back(to_round=round_id)
        assert client.get_model(version=model.version).digest == model.digest


def test_initial_versions_of_many_rollbacks_stay_readable(cluster, name):
    fleet, versions = Fleet(cluster, name, 1), []
    for _ in range(18):
        fleet.run_rounds(1)
        fleet.roll_back(to_round=0)
        versions.append(fleet.read_models()[0].version)
    assert not any(cluster.admin.get_lineage(name, "store-0", each).lineage for each in versions)


def test_refused_upload_without_a_base_version_stays_refused_after_a_read(cluster, name):
    cluster.create_federation(name, create_parameters(size=4))
    client = RawClient.enroll(cluster, name, "store")
    receipts = [client.send("PUT", f"/uploads/{each}", create_body(each, size=4)).json for each in (1, 2)]
    cluster.admin.rollback_federation(name, confirm=name, to_round=receipts[0]["round_id"])
    client.send("PUT", "/uploads/3", body := create_body(3, size=4)).assert_error(409, "model_replaced")
    assert client.send("GET", "/model").status == 200
    restart_nodes(cluster)
    client.send("PUT", "/uploads/3", body).assert_error(400, "invalid_upload")
    client.send("PUT", "/uploads/3?return=model", body).assert_error(409, "model_replaced")
    assert client.send("PUT", "/uploads/3", create_body(4, size=4)).status == 200


@pytest.mark.parametrize("event", ["next_upload", "empty_body", "other_header", "erasure"])
def test_refused_upload_stays_refused_after_other_requests(cluster, name, event):
    cluster.create_federation(name, create_parameters(size=4))
    client = RawClient.enroll(cluster, name, "store")
    receipts = [client.send("PUT", f"/uploads/{each}", create_body(each, size=4)).json for each in (1, 2)]
    cluster.admin.rollback_federation(name, confirm=name, to_round=receipts[0]["round_id"])
    assert client.send("PUT", "/uploads/3?return=model", body := create_body(3, size=4)).status == 409
    if event == "next_upload":
        assert client.send("PUT", "/uploads/4", create_body(4, size=4)).status == 409
    elif event == "empty_body":
        assert client.send("PUT", "/uploads/3", headers={"Fedkin-Digest": "0" * 64}).status == 409
    elif event == "other_header":
        body = safetensors.numpy.save(create_parameters(3, size=4), metadata={"attempt": "2"})
    else:
        cluster.admin.erase_client(name, "store", confirm="store")
        client.token = cluster.admin.rotate_client(name, "store").token
    assert client.send("GET", "/model").status == 200
    # The first request for a receipt gets the error that the library of 0.5.0 handles.
    client.send("PUT", "/uploads/3", body).assert_error(409, "model_replaced", "new sequence")
    client.send("PUT", "/uploads/3", body).assert_error(400, "invalid_upload")


def test_refused_upload_is_applied_after_a_read_if_the_rollback_has_kept_the_model(cluster, name):
    cluster.create_federation(name, create_parameters(size=4))
    client, other = (RawClient.enroll(cluster, name, each) for each in ("store", "other"))
    client.send("PUT", "/uploads/1?return=model", create_body(1, size=4))
    round_id = cluster.admin.get_phase(name).round_id
    other.send("PUT", "/uploads/1?return=model", create_body(9, size=4))
    cluster.admin.rollback_federation(name, confirm=name, to_round=round_id)
    assert client.send("PUT", "/uploads/2?return=model", body := create_body(2, size=4)).status == 409
    assert client.send("GET", "/model").status == 200
    assert client.send("PUT", "/uploads/2?return=model", body).status == 200


def test_library_gets_the_same_error_after_a_lost_refusal(cluster, name, monkeypatch):
    fleet = Fleet(cluster, name, 1)
    fleet.run_rounds(1)
    fleet.roll_back(to_round=0)
    send_request = Uploader._send_request

    async def send_twice(uploader, entry, request, returns_model):
        with suppress(ModelReplacedError):
            await uploader._reader.shapes.request_model(request, lambda response: response)
        request.may_be_applied = True
        return await send_request(uploader, entry, request, returns_model)

    monkeypatch.setattr(Uploader, "_send_request", send_twice)
    with pytest.raises(ModelReplacedError):
        fleet.clients[0].upload(fleet.train(fleet.models[0]))
