"""`key=` makes a repeated call a retry, also after the caller has received the result."""

import asyncio
import subprocess
import sys

import numpy as np
import pytest

from fedkin import (
    AsyncClient,
    Client,
    ExpiredError,
    FedkinError,
    KeyConflictError,
    OutcomeUnknownError,
    UploadRefusedError,
)
from fedkin.client.credentials import save_credentials
from fedkin.client.sync.state import MAX_KEYED_UPLOAD_COUNT
from tests.client.fixtures import create_parameters
from tests.client.test_outbox import leave_unknown_outcome

EXIT_AT_THE_RETURN = """
import os, fedkin
client = fedkin.Client.from_credentials("a.toml", state_directory="a", timeout_s=60)
set_delivered = client.directory.set_delivered
client.directory.set_delivered = lambda receipt: (set_delivered(receipt), os._exit(0))
client.sync(client.get_model().parameters, key="epoch-1")
"""


def test_retry_after_a_kill_at_the_return_of_a_sync_is_applied_once(federation):
    federation.directory.mkdir()
    save_credentials(federation.get_credentials(), federation.directory / "a.toml")
    subprocess.run([sys.executable, "-c", EXIT_AT_THE_RETURN], cwd=federation.directory, check=True)
    client = federation.create_client()
    assert client.sync(client.get_model().parameters, key="epoch-1").receipt.sequence == 1
    assert federation.get_status().highest_sequence == 1


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_old_key_gets_its_receipt_and_the_current_model(single_node, create_federation, encoding):
    federation = create_federation(single_node, encoding=encoding)
    parameters = {"weights": np.random.default_rng(0).normal(size=20_000).astype(np.float32)}
    receipt = federation.create_client().upload(parameters, key=np.int64(7))
    latest = federation.create_client().sync(create_parameters(2))
    model = federation.create_client().sync(parameters, key="7")
    assert (model.receipt, model.version, model.digest) == (receipt, latest.version, latest.digest)
    assert federation.get_status().highest_sequence == 2


def test_equal_parameters_with_another_key_or_none_are_a_new_upload(federation):
    client = federation.create_client()
    keys = [0, 1, None, None, 0, 1]
    assert [client.upload(create_parameters(1), key=key).sequence for key in keys] == [1, 2, 3, 4, 1, 2]


def test_other_key_is_a_new_upload_while_an_outcome_is_unknown(federation):
    federation.create_client().get_model()
    proxy = federation.create_proxy()
    proxy.upload_faults, proxy.refuses_after_fault = ["lose_response"], True
    with pytest.raises(OutcomeUnknownError):
        federation.create_client(proxies=[proxy], timeout_s=3).sync(create_parameters(1), key="a")
    client = federation.create_client()
    assert [client.upload(create_parameters(1), key=key).sequence for key in "ba"] == [2, 1]


def test_retry_of_an_upload_without_a_key_assigns_the_key(federation):
    leave_unknown_outcome(federation, 1)
    for _ in range(2):
        assert federation.create_client().upload(create_parameters(1), key="a").sequence == 1


def test_key_with_other_parameters_raises_and_sends_nothing(federation):
    client = federation.create_client()
    client.sync(create_parameters(1), key="monday")
    with pytest.raises(KeyConflictError, match="'monday' belongs to upload 1"):
        client.sync(create_parameters(2), key="monday")
    assert client.upload(create_parameters(2), key="tuesday").sequence == 2


def test_key_of_a_refused_upload_is_reusable(federation):
    proxy = federation.create_proxy()
    client = federation.create_client(proxies=[proxy], timeout_s=3)
    client.upload(create_parameters(1))
    proxy.is_refusing = True
    with pytest.raises(UploadRefusedError):
        client.sync(create_parameters(2), key="a")
    assert federation.create_client().sync(create_parameters(3), key="a").parameters["weights"][0] == 3


def test_newest_keys_outlast_any_number_of_uploads_without_one(single_node, create_federation):
    parameters = {"weights": np.zeros(4, np.float32)}
    client = create_federation(single_node, parameters).create_client()
    receipts = [client.upload(parameters, key=index) for index in range(MAX_KEYED_UPLOAD_COUNT + 1)]
    for _ in range(MAX_KEYED_UPLOAD_COUNT + 1):
        last_sequence = client.upload(parameters).sequence
    assert len(client.directory.state.uploads) == MAX_KEYED_UPLOAD_COUNT + 1
    assert len(list(client.directory.path.glob("delivered-*"))) == MAX_KEYED_UPLOAD_COUNT + 1
    assert client.upload(parameters, key=1) == receipts[1]
    assert client.upload(parameters, key=0).sequence == last_sequence + 1


def test_refused_upload_evicts_no_key(single_node, create_federation):
    federation = create_federation(single_node, parameters := {"weights": np.zeros(4, np.float32)})
    client = federation.create_client(proxies=[proxy := federation.create_proxy()], keep_alive=False)
    receipts = [client.upload(parameters, key=index) for index in range(MAX_KEYED_UPLOAD_COUNT)]
    proxy.is_refusing, client.transport.timeout_s = True, 0.1
    with pytest.raises(FedkinError) as error:
        client.upload(parameters, key="refused")
    assert error.value.is_retryable
    assert federation.create_client().upload(parameters, key=0) == receipts[0]


@pytest.mark.parametrize("key", ["", 1.5, True, object()])
def test_invalid_key_is_refused(federation, key):
    with pytest.raises(FedkinError, match="key must be"):
        federation.create_client().sync(create_parameters(1), key=key)
    assert federation.get_status().highest_sequence == 0


def test_async_client_takes_keys(federation):
    credentials = federation.get_credentials()

    async def upload_twice():
        async with AsyncClient(credentials, federation.directory / "a") as client:
            model = await client.sync(create_parameters(1), key="a")
            assert await client.upload(create_parameters(1), key="a") == model.receipt

    asyncio.run(upload_twice())


def readmit_client(federation):
    return Client(federation.cluster.admin.rotate_client(federation.name, "a"), federation.directory / "a")


def test_key_of_an_erased_upload_raises_expired_error_and_uploads_nothing(federation):
    receipt = federation.create_client().sync(create_parameters(1), key=1).receipt
    federation.cluster.admin.erase_client(federation.name, "a", confirm="a")
    with readmit_client(federation) as client:
        for _ in range(2):
            with pytest.raises(ExpiredError, match="upload 1 was applied, but"):
                client.sync(create_parameters(1), key=1)
        assert client.upload(create_parameters(1), key=1) == receipt
        assert (client.get_model().lineage, client.get_status().highest_sequence) == ([], 1)
        latest = client.sync(create_parameters(1), key=2)
        model = client.sync(create_parameters(1), key=1)
        assert (latest.receipt.sequence, model.receipt, model.version) == (2, receipt, latest.version)


def test_undelivered_erased_upload_without_a_key_raises_expired_error_once(federation):
    client = federation.create_client()
    client.directory.set_delivered(client.upload(create_parameters(1)), is_delivered=False)
    federation.cluster.admin.erase_client(federation.name, "a", confirm="a")
    with readmit_client(federation) as client:
        with pytest.raises(ExpiredError, match="upload 1 was applied, but"):
            client.sync(create_parameters(1))
        assert client.sync(create_parameters(1)).receipt.sequence == 2
