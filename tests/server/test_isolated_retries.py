"""Requests to a node that has lost its quorum or has missed a record."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fedkin.protocol.errors import AuthenticationError, NotFoundError, OutcomeUnknownError
from fedkin.server.authentication import Caller, get_client
from fedkin.server.federations import FederationRegistry
from fedkin.server.service import SyncService
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_body, create_parameters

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


async def test_sync_that_waits_for_its_model_is_answered_when_the_quorum_is_lost():
    context = SimpleNamespace(
        config=SimpleNamespace(node_count=3),
        has_peer_quorum=False,
        ledger=SimpleNamespace(
            wait_until_current=AsyncMock(), appender=SimpleNamespace(get_stall_duration_s=lambda: 0.0)
        ),
        peers=SimpleNamespace(get_serving_nodes=dict),
    )
    service = SyncService(context, SimpleNamespace(process_count=1))
    service._ingest = AsyncMock(return_value=(SimpleNamespace(round_id=7), None))
    has_blend_slot = asyncio.Event()
    service._models.read_current_model = lambda caller: has_blend_slot.wait()

    with pytest.raises(OutcomeUnknownError, match=r"round 7.*no quorum"):
        await asyncio.wait_for(service.sync(None, 1, b""), MAX_REFUSAL_S)
    has_blend_slot.set()


@pytest.mark.parametrize(("generation", "error_type"), [(1, AuthenticationError), (None, NotFoundError)])
def test_deletion_after_authentication_invalidates_only_a_client_token(generation, error_type):
    replica = SimpleNamespace(state=SimpleNamespace(cluster=SimpleNamespace(deleted_federations={"f"})))
    context = SimpleNamespace(registry=FederationRegistry(replica))
    with pytest.raises(error_type, match="was deleted"):
        get_client(context, Caller("f", "store", None, generation))
