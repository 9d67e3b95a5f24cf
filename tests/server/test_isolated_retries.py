"""Requests to a node that has lost its quorum or has missed a record."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fedkin.protocol.errors import AuthenticationError, ModelPendingError, NotFoundError, UnavailableError
from fedkin.server.operations.models import CloudModel, ModelReader
from fedkin.server.operations.service import SyncService
from fedkin.server.state.authentication import Caller, get_client
from fedkin.server.state.federations import FederationRegistry
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.server.test_readiness import run_status_command

MAX_REFUSAL_S = 5


def test_node_without_a_quorum_returns_no_receipt_to_a_token_that_may_be_revoked():
    body = create_body(1.0, size=4)
    with LocalCluster(3) as cluster:
        cluster.create_federation("f", create_parameters(size=4))
        client = RawClient.enroll(cluster, "f")
        receipt = client.send("PUT", "/uploads/1", body).json
        assert client.send("PUT", "/uploads/1", body).json == receipt
        cluster.kill_node(1)
        cluster.kill_node(2)
        client.send("PUT", "/uploads/1", body).assert_error(504, "outcome_unknown")


def test_node_without_a_quorum_shows_no_digest_or_round_id_and_stops_serving_stale_models():
    with LocalCluster(3, node_settings={"max_stale_read_s": 10}) as cluster:
        cluster.create_federation("f", create_parameters(size=4))
        client = RawClient.enroll(cluster, "f")
        body = create_body(1.0, size=4)
        assert client.send("PUT", "/uploads/1?return=model", body).status == 200
        digest = client.send("PUT", "/uploads/1", body).json["digest"]
        cluster.kill_node(1)
        cluster.kill_node(2)
        assert client.send("GET", "/model?min_version=1").status == 200
        for path, value in itertools.product(["/uploads/1", "/uploads/1?return=model"], [1.0, 2.0]):
            response = client.send("PUT", path, create_body(value, size=4))
            response.assert_error(504, "outcome_unknown")
            assert digest.encode() not in response.body
            assert b"round" not in response.body
        wait_until(lambda: client.send("GET", "/model?min_version=1").status == 503, "stale reads end")
        result = run_status_command(cluster)
        assert (result.returncode, result.stdout.count("no quorum"), "ready" in result.stdout) == (
            1,
            1,
            False,
        )


async def test_sync_that_waits_for_its_model_is_answered_within_the_deadline():
    models = SimpleNamespace(read_current_model=lambda caller: asyncio.Event().wait())
    service = SyncService(None, None, models, None, None, None)
    service._commit_upload = AsyncMock(return_value=(SimpleNamespace(round_id=7), None))
    with pytest.raises(ModelPendingError, match="round 7"):
        await asyncio.wait_for(
            service.sync(Caller("f", "store", None, 1, waited_s=2), 1, b""), MAX_REFUSAL_S - 2
        )


@pytest.mark.parametrize(("generation", "error_type"), [(1, AuthenticationError), (None, NotFoundError)])
def test_deletion_after_authentication_invalidates_only_a_client_token(generation, error_type):
    state = SimpleNamespace(cluster=SimpleNamespace(deleted_federations={"f"}, locations={}))
    context = SimpleNamespace(registry=FederationRegistry(SimpleNamespace(state=state)), state=state)
    with pytest.raises(error_type, match="was deleted"):
        get_client(context, Caller("f", "store", None, generation))


async def test_node_with_a_quorum_refuses_a_read_instead_of_answering_it_with_an_older_model(monkeypatch):
    client = SimpleNamespace(version=3, has_erased_input=False)
    monkeypatch.setattr("fedkin.server.operations.models.get_client", lambda context, caller: (None, client))
    ledger = SimpleNamespace(wait_until_current=AsyncMock())
    context = SimpleNamespace(ledger=ledger, peers=Mock(), has_peer_quorum=True, can_read_stale=True)
    models = ModelReader(context, None, None, None, None)
    models.read_current_model = AsyncMock(side_effect=UnavailableError("the inputs were not loaded"))
    models._recompute_model = AsyncMock(return_value=CloudModel(None, b"", None))
    with pytest.raises(UnavailableError, match="not loaded"):
        await models.get_model(None, min_version=3)
    ledger.wait_until_current.side_effect = UnavailableError("no quorum")
    assert (await models.get_model(None, min_version=3)).envelope.is_stale
