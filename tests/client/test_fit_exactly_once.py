"""Each key's pass is uploaded once, wherever `fit` dies and whichever call comes next."""

import itertools
import multiprocessing
import os
import signal
from unittest.mock import Mock

import numpy as np
import pytest

from fedkin import Client, InvalidUploadError, KeyConflictError, UnavailableError
from fedkin.client.http.transport import Transport
from fedkin.client.validation.state_file import read_state, write_state
from fedkin.protocol.file_lock import FileLock
from fedkin.testing import LocalCluster
from fedkin.testing.node_faults import kill_nodes

INITIAL = {"passes": np.zeros(4, np.float32)}
LOCAL = {"local_passes": np.zeros(4, np.float32)}


@pytest.fixture
def federation(single_node, create_federation):
    return create_federation(single_node, INITIAL)


def raise_interrupt(*arguments):
    raise KeyboardInterrupt


def call_fit(client, index, compute_loss=lambda *_: 1.0, **arguments):
    """Each pass adds 1 to the element `index` of both tensors."""

    def train(parameters, row_indexes):
        return {name: array + (np.arange(4) == index) for name, array in parameters.items()}

    return client.fit(train, compute_loss, 10, **{"key": index, "local_parameters": LOCAL} | arguments)


def fit_until_killed(credentials, state_directory, kill_index):
    """Die before or after a sync to disk, a rename or a request."""
    counter = itertools.count()

    def count_event():
        if next(counter) == kill_index:
            os.kill(os.getpid(), signal.SIGKILL)

    def wrap_function(function):
        def run_function(*arguments, **options):
            count_event()
            result = function(*arguments, **options)
            count_event()
            return result

        return run_function

    async def send_request(*arguments, send=Transport.send, **options):
        count_event()
        result = await send(*arguments, **options)
        count_event()
        return result

    os.fdatasync, os.replace = wrap_function(os.fdatasync), wrap_function(os.replace)
    Transport.send = send_request
    call_fit(Client(credentials, state_directory), 1)


@pytest.mark.parametrize("keys", [(1, 2), (2, 1), (2, 1, 2, 1)])
@pytest.mark.parametrize("is_first_call", [False, True])
def test_each_key_counts_once_after_a_kill_at_any_point(single_node, create_federation, keys, is_first_call):
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([__name__])
    for kill_index in itertools.count():
        federation = create_federation(single_node, INITIAL)
        client = federation.create_client()
        if not is_first_call:
            call_fit(client, 0)
        arguments = client.credentials, client.directory.path, kill_index
        (process := context.Process(target=fit_until_killed, args=arguments)).start()
        process.join()
        assert process.exitcode in (0, -signal.SIGKILL)
        for key in (*keys, 3):
            model = call_fit(client, key)
        expected = [not is_first_call, 1, 1, 1]
        assert federation.get_upload(model.receipt.sequence)["passes"].tolist() == expected, kill_index
        assert model.parameters["local_passes"].tolist() == expected, kill_index
        if process.exitcode == 0:
            break
    assert kill_index >= 14


def test_call_that_an_earlier_release_left_incomplete_is_completed(federation):
    """Its upload has no key, and its file no arguments."""
    with pytest.raises(KeyboardInterrupt):
        call_fit(client := federation.create_client(), 1, raise_interrupt, key=None)
    header, models = read_state(path := client.directory.path / "fit.bin")
    header.start_digest = None
    write_state(path, header, models)
    for _ in range(2):
        model = call_fit(client, 1)
        assert (model.version, model.parameters["local_passes"][1]) == (1, 1)


def test_key_is_not_applied_again_after_a_sync(federation):
    with pytest.raises(KeyboardInterrupt):
        call_fit(client := federation.create_client(), 1, raise_interrupt)
    client.sync(client.get_model().parameters)
    model = call_fit(client, 1)
    assert (model.receipt.sequence, model.version, model.parameters["passes"][1]) == (1, 2, 1)


@pytest.mark.parametrize("key", [None, 1])
def test_other_parameters_are_no_repetition(federation, key):
    client, first, second = (federation.create_client(), *({"passes": np.full(4, each)} for each in (5, 9)))
    for _ in range(2):
        with pytest.raises(KeyboardInterrupt):
            call_fit(client, 0, raise_interrupt, key=key, parameters=first)
    assert federation.get_status().highest_sequence == 1
    if key:
        with pytest.raises(KeyConflictError, match="new key"):
            call_fit(client, 0, key=key, parameters=second)
    model = call_fit(client, 0, key=key and key + 1, parameters=second)
    assert (model.receipt.sequence, model.cloud_parameters["passes"].tolist()) == (2, [10, 9, 9, 9])


def test_complete_key_leaves_an_interrupted_sync_undelivered(federation):
    call_fit(client := federation.create_client(), 0)
    with pytest.raises(KeyboardInterrupt):
        client.sync_and_apply(INITIAL, raise_interrupt)
    assert call_fit(client, 0).receipt.sequence == 1
    assert client.sync(INITIAL).receipt.sequence == 2


def test_base_version_rises_only_when_fit_returns(federation):
    (client := federation.create_client()).get_model()
    with pytest.raises(KeyboardInterrupt):
        call_fit(client, 0, raise_interrupt)
    assert client.base_version == federation.create_client().base_version == 0
    call_fit(client, 0)
    assert client.base_version == federation.create_client().base_version == 1


@pytest.mark.parametrize("value", [0, 1j])
def test_local_tensor_whose_dtype_cannot_be_trained_is_refused(federation, value):
    with pytest.raises(InvalidUploadError, match="'bias'"):
        federation.create_client().fit(
            lambda parameters, _: parameters | {"bias": 0.5},
            pytest.fail,
            10,
            local_parameters={"bias": value},
        )
    assert federation.get_status().highest_sequence == 0


def test_abandoned_lock_is_released_and_a_held_one_is_reported(federation):
    client = federation.create_client(timeout_s=0.01)
    lock = FileLock.try_acquire(client.directory.path / "fit.lock")
    with pytest.raises(UnavailableError, match="another call of fit"):
        call_fit(client, 0)
    del lock
    assert FileLock.try_acquire(client.directory.path / "fit.lock")


def test_fit_does_not_train_from_a_stale_model_that_lacks_an_upload(create_federation):
    with LocalCluster(3) as cluster:
        federation = create_federation(cluster, INITIAL)
        federation.create_client().upload({"passes": np.full(4, 100, np.float32)})
        train = Mock(side_effect=lambda parameters, row_indexes: parameters)
        with kill_nodes(cluster, [1, 2]), pytest.raises(UnavailableError):
            federation.create_client(timeout_s=6).fit(train, lambda *_: 1.0, 10)
        train.assert_not_called()
        cluster.wait_until_ready()
        assert call_fit(federation.create_client(), 0).cloud_parameters["passes"][0] == 101
