"""`fit` on real nodes: its result, its arguments, and calls that are repeated after a failure."""

import asyncio
import multiprocessing
import os
import signal
import threading

import numpy as np
import pytest

from fedkin import AsyncClient, Client, ConfigurationError, FedkinError, InvalidUploadError
from fedkin.client.validation.state_file import read_state
from fedkin.protocol.schema import DTYPES, Schema, compute_digest
from fedkin.testing import LocalCluster

INITIAL = {"mean": np.zeros(64, np.float32)}


class MeanEstimator:
    """Estimates the mean of rows around 3. Both callbacks modify their arguments."""

    def __init__(self, seed=0):
        self.rows = np.random.default_rng(seed).normal(3, 1, (200, 64))

    def train(self, parameters, row_indexes):
        parameters["mean"] += 0.05 * (self.rows[row_indexes].mean(axis=0) - parameters["mean"])
        row_indexes[:] = 0
        return parameters

    def compute_loss(self, parameters, row_indexes):
        loss = np.square(self.rows[row_indexes] - parameters["mean"]).mean()
        parameters["mean"][:], row_indexes[:] = np.nan, 0
        return loss

    def call_fit(self, client, row_count=50, **arguments):
        return client.fit(self.train, self.compute_loss, row_count, **arguments)


@pytest.fixture
def federation(single_node, create_federation):
    return create_federation(single_node, INITIAL)


def read_statistics(client):
    return read_state(client.directory.path / "fit.bin")[0].statistics


@pytest.mark.parametrize("encoding", ["float32", "int8"])
@pytest.mark.parametrize("new_row_count", [0, 10])
def test_uploads_and_blends_are_those_of_sync(single_node, create_federation, encoding, new_row_count):
    federations = [create_federation(single_node, INITIAL, encoding=encoding) for _ in range(2)]
    pairs = [[federation.create_client(name) for federation in federations] for name in "ab"]
    for call_index in range(4):
        for seed, (fitting, syncing) in enumerate(pairs):
            estimator, row_count = MeanEstimator(seed), 50 + call_index * new_row_count
            model = estimator.call_fit(fitting, row_count, new_row_count=new_row_count)
            expected = syncing.sync(estimator.train(syncing.get_model().parameters, np.arange(row_count)))
            assert (model.receipt.digest, model.digest) == (expected.receipt.digest, expected.digest)
            np.testing.assert_array_equal(model.cloud_parameters["mean"], expected.parameters["mean"])
            assert model.parameters["mean"].mean() > 1.5 > expected.parameters["mean"].mean()
            assert model.choice.source != "cloud" and model.choice.loss_reduction > 1


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_all_dtypes_and_local_tensors_keep_their_layout(single_node, create_federation, encoding):
    initial = INITIAL | {name: np.ones(3, dtype) for name, dtype in DTYPES.items()}
    initial |= {"scalar": np.ones((), np.float32), "steps": np.zeros((), np.int64)}
    federation, estimator = create_federation(single_node, initial, encoding=encoding), MeanEstimator()
    local = {"head": np.zeros(2, np.float16)}

    def train(parameters, row_indexes):
        counters = {name: parameters[name] + 1 for name in ("steps", "head")}
        return estimator.train(parameters, row_indexes) | counters

    for new_row_count in (0, 5, 5, 0):
        client = federation.create_client()
        model = client.fit(
            train, estimator.compute_loss, 50, new_row_count=new_row_count, local_parameters=local
        )
        assert (
            Schema.from_parameters(model.parameters).tensors
            == Schema.from_parameters(initial | local).tensors
        )
        assert all((model.parameters[name] == 1).all() for name in DTYPES)
        assert model.cloud_parameters.keys() == initial.keys()
    assert model.cloud_parameters["steps"] == 4
    assert read_state(client.directory.path / "fit.bin")[1]["cloud"]["head"].tolist() == [4, 4]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"row_count": 0}, "row_count is 0"),
        ({"row_count": 2.5}, "row_count is 2.5"),
        ({"new_row_count": 51}, "new_row_count is 51"),
        ({"new_row_count": -1}, "new_row_count is -1"),
        ({"folds": 1}, "folds is 1"),
        ({"folds": []}, "folds is empty"),
        ({"folds": [[0, 50]]}, "from 0 to 49"),
        ({"folds": [[0.5]]}, "from 0 to 49"),
        ({"local_parameters": INITIAL}, "local_parameters has"),
    ],
)
def test_invalid_arguments_upload_nothing(federation, arguments, message):
    with pytest.raises(ConfigurationError, match=message):
        MeanEstimator().call_fit(federation.create_client(), **arguments)
    assert federation.create_client().get_model().version == 0


@pytest.mark.parametrize("result", [None, {}, {"mean": np.zeros(3)}, {"mean": np.full(64, np.nan)}])
def test_invalid_result_of_train_is_not_counted(federation, result):
    client, estimator = federation.create_client(), MeanEstimator()
    with pytest.raises(InvalidUploadError):
        client.fit(lambda *_: result, estimator.compute_loss, 50)
    assert estimator.call_fit(client).version == read_statistics(client).call_count == 1


def fit_until_killed(credentials, state_directory, callback_count):
    estimator, counts = MeanEstimator(), iter(range(callback_count, -1, -1))

    def train(parameters, row_indexes):
        if not next(counts):
            os.kill(os.getpid(), signal.SIGKILL)
        return estimator.train(parameters, row_indexes)

    Client(credentials, state_directory).fit(train, estimator.compute_loss, 70, new_row_count=10)


@pytest.mark.parametrize("callback_count", [0, 1, 3])
def test_call_that_is_repeated_after_a_kill_counts_once(single_node, create_federation, callback_count):
    results = []
    for is_killed in (False, True):
        client = create_federation(single_node, INITIAL).create_client()
        for row_count in (50, 60, 70, 80):
            if is_killed and row_count == 70:
                arguments = client.credentials, client.directory.path, callback_count
                process = multiprocessing.get_context("spawn").Process(
                    target=fit_until_killed, args=arguments
                )
                process.start()
                process.join()
                assert process.exitcode == -signal.SIGKILL
            model = MeanEstimator().call_fit(client, row_count, new_row_count=10)
        results.append((model.receipt.sequence, model.parameters["mean"].tolist(), read_statistics(client)))
    assert results[0] == results[1]


def test_calls_count_once_while_nodes_fail(create_federation):
    with LocalCluster(3) as cluster:
        federation, estimator = create_federation(cluster, INITIAL), MeanEstimator()
        client, failing_client = federation.create_client(), federation.create_client(timeout_s=1)
        estimator.call_fit(client)
        cluster.kill_node(0)
        assert estimator.call_fit(client, 60, new_row_count=10).version == 2

        def kill_node_and_train(parameters, row_indexes):
            cluster.kill_node(1)
            return estimator.train(parameters, row_indexes)

        with pytest.raises(FedkinError):
            failing_client.fit(kill_node_and_train, estimator.compute_loss, 70, new_row_count=10)
        with pytest.raises(FedkinError):
            MeanEstimator(1).call_fit(failing_client, 70, new_row_count=10)
        cluster.start_node(0)
        model = MeanEstimator(2).call_fit(client, 70, new_row_count=10)
        statistics = read_statistics(client)
        assert (model.version, statistics.call_count, statistics.scored_call_count) == (3, 3, 2)


def test_call_with_an_earlier_key_neither_trains_nor_uploads(federation):
    expected = MeanEstimator().call_fit(federation.create_client(), key="day-1")
    model = federation.create_client().fit(pytest.fail, pytest.fail, 50, key="day-1")
    assert (model.receipt, model.choice) == (expected.receipt, expected.choice)
    np.testing.assert_array_equal(model.parameters["mean"], expected.parameters["mean"])
    assert MeanEstimator().call_fit(federation.create_client(), key="day-2").version == 2


def test_chosen_parameters_are_available_after_a_restart(federation):
    assert federation.create_client().load_fit_parameters() is None
    model = MeanEstimator().call_fit(federation.create_client())
    np.testing.assert_equal(federation.create_client().load_fit_parameters(), model.parameters)


def test_corrupt_or_newer_state_is_reported_and_kept(federation):
    MeanEstimator().call_fit(client := federation.create_client())
    path, newer = client.directory.path / "fit.bin", b'{"format_version":2}\n'
    contents = {
        "corrupt": path.read_bytes()[:-1],
        "newer fedkin": compute_digest(newer).encode() + b"\n" + newer,
    }
    for message, content in contents.items():
        path.write_bytes(content)
        with pytest.raises(ConfigurationError, match=message):
            MeanEstimator().call_fit(client)
        assert path.read_bytes() == content
    path.unlink()
    assert MeanEstimator().call_fit(client).version == 2


def test_async_calls_run_in_turn_and_a_cancelled_one_is_completed_by_the_next(federation):
    estimator, is_validating, may_continue = MeanEstimator(), threading.Event(), threading.Event()

    def compute_loss(parameters, row_indexes):
        is_validating.set()
        may_continue.wait()
        return estimator.compute_loss(parameters, row_indexes)

    async def run_calls():
        async with AsyncClient(credentials, federation.directory) as client:
            task = asyncio.create_task(client.fit(estimator.train, compute_loss, 50))
            await asyncio.to_thread(is_validating.wait)
            task.cancel()
            asyncio.get_running_loop().call_later(0.05, may_continue.set)
            with pytest.raises(asyncio.CancelledError):
                await task
            models = await asyncio.gather(*(estimator.call_fit(client) for _ in range(3)))
            assert sorted(model.version for model in models) == [1, 2, 3]
            assert read_statistics(client).call_count == 3

    credentials = federation.get_credentials()
    asyncio.run(run_calls())
