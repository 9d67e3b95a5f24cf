"""A call with the parameters of an upload whose result no caller has received is a retry of it."""

import asyncio
import contextlib
import functools
import json
import shutil
import threading

import numpy as np
import pytest

from fedkin import (
    AsyncClient,
    Client,
    ConfigurationError,
    ExpiredError,
    ModelPendingError,
    OutcomeUnknownError,
    SequenceConflictError,
    UnavailableError,
)
from fedkin.client import client as client_module
from fedkin.client.sync import state
from fedkin.protocol.int8 import Int8Schema
from fedkin.protocol.schema import compute_digest
from fedkin.testing import LocalCluster
from tests.client.fixtures import PARAMETER_COUNT, create_parameters
from tests.client.test_model_reads import create_slow_blend_client

ENCODINGS = pytest.mark.parametrize("encoding", ["float32", "int8"])


def create_random_parameters(seed):
    return {"weights": np.random.default_rng(seed).standard_normal(PARAMETER_COUNT, np.float32)}


def lose_outcome(federation, parameters, faults=("lose_response",)):
    """Fail a sync whose upload the node applies."""
    proxy = federation.create_proxy()
    proxy.upload_faults, proxy.refuses_after_fault = list(faults), True
    with pytest.raises(OutcomeUnknownError):
        federation.create_client(proxies=[proxy], timeout_s=2).sync(parameters)


def leave_unsent_upload(federation, parameters):
    """Leave `parameters` in the outbox, as a link that fails on the way to the node does."""
    client = federation.create_client()
    client.get_model()

    async def lose_request(request, *arguments, **options):
        request.may_be_applied = True
        raise OutcomeUnknownError("the request is lost")

    client.transport.send = lose_request
    with pytest.raises(OutcomeUnknownError):
        client.sync(parameters)


def assert_applied_once(federation, model, sequence):
    status = federation.get_status()
    assert (model.receipt.sequence, status.highest_sequence, status.version) == (sequence,) * 3


@ENCODINGS
def test_retry_after_two_lost_responses_is_applied_once(single_node, create_federation, encoding):
    federation = create_federation(single_node, encoding=encoding)
    lose_outcome(federation, create_random_parameters(1))
    lose_outcome(federation, create_random_parameters(2), [None, "lose_response"])
    assert_applied_once(federation, federation.create_client().sync(create_random_parameters(2)), 2)


@ENCODINGS
def test_retry_is_applied_once_whichever_call_completed_it(single_node, create_federation, encoding):
    federation = create_federation(single_node, encoding=encoding)
    first, second = map(create_random_parameters, (1, 2))
    lose_outcome(federation, first)
    assert federation.create_client().get_model().version == 1
    assert_applied_once(federation, federation.create_client().sync(first), 1)
    assert_applied_once(federation, federation.create_client().sync(first), 2)  # The result was delivered.
    lose_outcome(federation, second)
    federation.create_client().sync(first)
    model = federation.create_client().sync(second)
    assert (model.receipt.sequence, model.version, federation.get_status().highest_sequence) == (3, 4, 4)


async def test_sync_that_is_cancelled_while_it_records_the_response_is_applied_once(federation, monkeypatch):
    overwrite_file, is_recording, is_cancelled = state._overwrite_file, threading.Event(), threading.Event()

    def pause_at_version(path, content):
        if b'"version":1' in bytes(content):
            is_recording.set()
            is_cancelled.wait(30)
        overwrite_file(path, content)

    monkeypatch.setattr(state, "_overwrite_file", pause_at_version)
    async with AsyncClient(federation.get_credentials(), federation.directory) as client:
        task = asyncio.create_task(client.sync(create_parameters(1)))
        assert await asyncio.to_thread(is_recording.wait, 30)
        task.cancel()
        await asyncio.wait([task])
        is_cancelled.set()
        assert_applied_once(federation, await client.sync(create_parameters(1)), 1)


def test_sync_that_is_interrupted_after_its_response_is_applied_once(federation, monkeypatch):
    def interrupt_after(coroutine):
        run_blocking(coroutine)
        raise KeyboardInterrupt

    client, run_blocking = federation.create_client(), client_module.run_blocking
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(client_module, "run_blocking", interrupt_after)
        client.sync(create_parameters(1))
    assert_applied_once(federation, client.sync(create_parameters(1)), 1)


def test_retry_does_not_displace_the_upload_of_another_copy(federation):
    lose_outcome(federation, create_parameters(1))
    federation.create_client(state_name="copy").sync(create_parameters(2))
    model = federation.create_client().sync(create_parameters(1))
    assert (model.receipt.sequence, model.version, model.parameters["weights"][0]) == (1, 2, 2)


def test_pending_upload_whose_sequence_another_copy_took_is_completed(federation):
    leave_unsent_upload(federation, create_parameters(1))
    federation.create_client(state_name="copy").sync(create_parameters(2))
    assert federation.create_client().get_model().parameters["weights"][0] == 1
    assert_applied_once(federation, federation.create_client().sync(create_parameters(1)), 2)


async def test_saved_upload_is_not_reported_as_refused(federation):
    async with create_slow_blend_client(federation) as (client, proxy):
        proxy.refuses_reads = True
        with pytest.raises(ModelPendingError) as first:
            await client.sync(create_parameters(1))
    async with AsyncClient(client.credentials, federation.directory, timeout_s=0.2) as restarted:
        with pytest.raises(ModelPendingError) as second:
            await restarted.sync(create_parameters(1))
        assert await restarted.upload(create_parameters(1)) == second.value.receipt == first.value.receipt


def test_upload_whose_model_has_expired_is_not_sent_under_another_sequence(federation):
    client = federation.create_client()
    client.get_model()
    send_request = client.transport.send

    async def expire_models(request, *arguments, **options):
        result = await send_request(request, *arguments, **options)
        if "model" in request.path:
            raise ExpiredError("an input is lost")
        return result

    client.transport.send = expire_models
    with pytest.raises(ModelPendingError, match="upload 1 is saved"):
        client.sync(create_parameters(1))
    assert federation.get_status().highest_sequence == 1


def test_read_completes_the_pending_upload_when_the_link_returns_late(federation):
    leave_unsent_upload(federation, create_parameters(1))
    proxy = federation.create_proxy()
    proxy.is_refusing = True
    client = federation.create_client(proxies=[proxy], timeout_s=30)
    threading.Timer(2.5, setattr, [proxy, "is_refusing", False]).start()
    assert client.get_model().parameters["weights"][0] == 1


def test_pending_upload_with_a_corrupt_outbox_is_reported_and_can_be_repeated(federation):
    leave_unsent_upload(federation, create_parameters(1))
    (federation.directory / "a" / "outbox.bin").write_bytes(b"torn")
    client = federation.create_client()
    with pytest.raises(OutcomeUnknownError, match="upload 1 cannot be completed"):
        client.sync(create_parameters(2))
    assert federation.get_status().highest_sequence == 0
    assert_applied_once(federation, client.sync(create_parameters(1)), 1)


def downgrade_state(directory, **changes):
    """Rewrite the state as a release before format 3 has it."""
    slots = [json.loads(path.read_bytes().partition(b"\n")[2]) for path in directory.glob("state.[01]")]
    fields = max(slots, key=lambda slot: slot["generation"]) | changes
    for name in ("uploads", "token_digest", "version_0_digest"):
        fields.pop(name, None)
    content = json.dumps(fields | {"format_version": 2 if fields["initial_digest"] else 1}).encode()
    for path in directory.glob("state.[01]"):
        path.write_bytes(compute_digest(content).encode() + b"\n" + content)


@ENCODINGS
def test_pending_upload_of_an_earlier_release_is_retried(
    single_node, create_federation, encoding, monkeypatch
):
    federation = create_federation(single_node, encoding=encoding)
    with monkeypatch.context() as patch:
        patch.setattr(Int8Schema, "encode", functools.partialmethod(Int8Schema.encode, is_legacy=True))
        lose_outcome(federation, create_random_parameters(1))
    downgrade_state(federation.directory / "a")
    federation.create_client().get_model()
    assert_applied_once(federation, federation.create_client().sync(create_random_parameters(1)), 1)


def test_state_that_missed_the_encoding_of_its_federation_is_repaired(single_node, create_federation):
    federation = create_federation(single_node, encoding="int8")
    federation.create_client().get_model()
    downgrade_state(federation.directory / "a", initial_digest=None)
    assert federation.create_client().sync(create_parameters(1)).version == 1


def test_restored_directory_states_no_version_floor_until_the_cluster_confirms_it(federation):
    def read_model(state_name):
        """Return the request for the model, in an outage in which the node refuses the status."""
        proxy = federation.create_proxy()
        client = federation.create_client(proxies=[proxy], state_name=state_name)
        send_request = client.transport.send

        async def refuse_status(request, *arguments, **options):
            if request.path.endswith("/clients/a"):
                raise UnavailableError("no quorum")
            return await send_request(request, *arguments, **options)

        client.transport.send = refuse_status
        with contextlib.suppress(UnavailableError):
            client.get_model()
        return b"".join(connection.sent for connection in proxy.connections).splitlines()[0]

    federation.create_client().sync(create_parameters(1))
    shutil.copytree(federation.directory / "a", federation.directory / "restored")
    assert b"/model?min_version=1 " in read_model("a")
    assert b"/model " in read_model("restored")
    federation.create_client(state_name="restored").get_model()
    assert b"/model?min_version=1 " in read_model("restored")


@pytest.mark.parametrize("initial_value", [0, 100])
def test_directory_is_refused_by_a_foreign_cluster_that_is_ahead(federation, initial_value):
    federation.create_client().sync(create_parameters(1))
    with LocalCluster(1) as other:
        other.create_federation(federation.name, create_parameters(initial_value))
        for value in (2, 3):
            other.create_client(federation.name, "a").sync(create_parameters(value))
        with Client(*other.create_credentials(federation.name, ["a"]), federation.directory / "a") as client:
            for call in (client.get_model, lambda: client.sync(create_parameters(4))):
                with pytest.raises(ConfigurationError, match="another cluster"):
                    call()


def test_running_client_recovers_from_a_deleted_directory(federation):
    client = federation.create_client()
    client.sync(create_parameters(1))
    shutil.rmtree(federation.directory / "a")
    assert_applied_once(federation, client.sync(create_parameters(2)), 2)


def test_training_in_place_does_not_change_the_cloud_parameters(federation):
    client = federation.create_client()
    for model in (client.sync(create_parameters(1)), client.get_model()):
        model.parameters["weights"] += 1
        np.testing.assert_array_equal(model.cloud_parameters["weights"], 1)


def test_read_does_not_apply_a_pending_upload_that_another_copy_has_superseded(federation):
    leave_unsent_upload(federation, create_random_parameters(0))
    replacement = federation.create_client(state_name="copy")
    expected = [replacement.sync(create_random_parameters(seed)) for seed in (1, 2)][-1]
    client = federation.create_client()
    with pytest.raises(SequenceConflictError, match="upload 1 was never applied"):
        client.get_model()
    assert (client.get_model().digest, federation.get_status().highest_sequence) == (expected.digest, 2)


async def test_retry_is_recognized_by_the_values_that_were_encoded(
    single_node, create_federation, monkeypatch
):
    """The caller changes its arrays while the call writes its files."""
    federation = create_federation(single_node, encoding="int8")
    parameters = create_parameters(1)

    async def change_parameters(*arguments):
        parameters["weights"][:] = 2

    async with AsyncClient(federation.get_credentials(), federation.directory) as client:
        with monkeypatch.context() as patch:
            patch.setattr("fedkin.client.sync.own_rows.OwnRows.stage_upload", change_parameters)
            patch.setattr(client.directory, "set_delivered", lambda receipt: None)
            await client.sync(parameters)
        assert (await client.sync(create_parameters(1))).receipt.sequence == 1
        assert (await client.sync(parameters)).receipt.sequence == 2


def test_retry_whose_parameters_change_during_the_call_is_reported(federation, monkeypatch):
    lose_outcome(federation, create_parameters(1))
    client, parameters = federation.create_client(), create_parameters(1)
    with pytest.raises(OutcomeUnknownError, match="changed during"):
        client.sync_and_apply(parameters, lambda model: model, lambda *_: parameters["weights"].fill(2))
    assert_applied_once(federation, client.sync(create_parameters(1)), 1)


async def test_running_client_notices_a_rollback_of_its_directory(tmp_path):
    """Renaming the directory stands in for a snapshot, since both keep the inodes and change times."""
    directory = state.StateDirectory(tmp_path / "state", "f", "a")
    async with directory.lock(5):
        await directory.update(version=1)
        directory.confirm()
    shutil.move(tmp_path / "state", tmp_path / "snapshot")
    shutil.copytree(tmp_path / "snapshot", tmp_path / "state")
    async with directory.lock(5):
        await directory.update(version=3)
    shutil.rmtree(tmp_path / "state")
    shutil.move(tmp_path / "snapshot", tmp_path / "state")
    for each in (directory, directory, state.StateDirectory(tmp_path / "state", "f", "a")):
        async with each.lock(5):
            assert not each.is_confirmed
