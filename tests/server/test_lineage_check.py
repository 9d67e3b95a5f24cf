"""A model whose lineage has another digest is replaced, but only after a quorum has confirmed that."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from fedkin.cluster.network.peers import PeerError
from fedkin.server.operations.lineage_check import LineageCheck, LineageDigest
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient
from tests.transfer.backups import change_rows, create_history, rewrite_backup
from tests.transfer.commands import resume_federation, run_command

WRONG_DIGEST_NODE = """
import sys
from pathlib import Path
from fedkin.cli import main
from fedkin.server.operations import lineage_check
from fedkin.server.sync.coordinator import Coordinator

async def blend_model(*arguments, original=Coordinator.blend_model):
    model = await original(*arguments)
    return model._replace(digest="0" * 64) if Path(sys.argv[-1]).with_name("kernel").exists() else model

def compute_digest(payload, original=lineage_check.compute_digest):
    return "0" * 64 if Path(sys.argv[-1]).with_name("reference").exists() else original(payload)

Coordinator.blend_model, lineage_check.compute_digest = blend_model, compute_digest
main()
"""


def replace_first_neighbor(index, client):
    """Let the model of client c list upload 1, as a node with other upload ids would."""
    if client.client_id != "c":
        return client
    upload_ids = (1).to_bytes(8, "little") + client.model.blend.neighbor_upload_ids[8:]
    blend = replace(client.model.blend, neighbor_upload_ids=upload_ids)
    return replace(client, model=replace(client.model, blend=blend))


@pytest.mark.parametrize("node_count", [1, 3])
def test_model_that_a_diverged_node_has_committed_is_rebuilt(tmp_path, node_count):
    with LocalCluster(node_count) as cluster:
        create_history(cluster, "chain")
        run_command(cluster, "federation", "backup", "chain", path := tmp_path / "backup")
        path = rewrite_backup(path, tmp_path / "diverged", change_rows("clients", replace_first_neighbor))
        run_command(cluster, "federation", "restore", path, "--replace")
        resume_federation(cluster, "chain")

        def send_read(client_id, path="/model"):
            client = RawClient(cluster, cluster.admin_token, f"/v1/federations/chain/clients/{client_id}")
            return client.send("GET", path)

        def get_versions():
            return {each: json.loads(send_read(each, "").body)["version"] for each in "abc"}

        expected_versions = get_versions()
        expected_versions["c"] += 1
        with ThreadPoolExecutor(12) as executor:
            assert [response.status for response in executor.map(send_read, "abc" * 4)] == [200] * 12
        assert get_versions() == expected_versions
        run_command(cluster, "audit", "model", "chain", "c")


@pytest.mark.parametrize(
    ("digests", "is_confirmed"),
    [
        (["other"], True),
        (["committed"], False),
        (["other", "committed", "committed"], False),
        (["other", None, PeerError("timeout")], False),
        (["committed", "other", "committed"], False),
        (["other", PeerError("timeout"), "other"], True),
        (["other", "other", "committed", "committed", None], False),
    ],
)
async def test_wrong_computation_of_a_minority_is_not_confirmed(digests, is_confirmed):
    async def call_peer(index, request, reply_type, timeout_s):
        if isinstance(digests[index], PeerError):
            raise digests[index]
        return LineageDigest(digests[index]), []

    peers = Mock(node_index=0, node_count=len(digests), call=call_peer)
    peers.get_serving_nodes.return_value = dict.fromkeys(range(len(digests)))
    check = LineageCheck(Mock(peers=peers), None, None)
    check._compute_digest = AsyncMock(return_value=digests[0])
    runtime, model = Mock(schema=Mock(size_bytes=8)), Mock(get_weights=lambda: [1.0])
    assert await check.confirm_digest(runtime, model, "other") == is_confirmed


@pytest.mark.parametrize(("node_count", "faults"), [(1, ["kernel"]), (3, ["kernel", "reference"])])
def test_node_with_a_wrong_computation_replaces_no_valid_model(node_count, faults):
    with LocalCluster(node_count, node_command=[sys.executable, "-c", WRONG_DIGEST_NODE]) as cluster:
        create_history(cluster, "chain")
        client = RawClient(cluster, cluster.admin_token, "/v1/federations/chain/clients/c")
        expected_version = json.loads(client.send("GET", "").body)["version"]
        for name in faults:
            (cluster.directory / "node-0" / name).touch()
        assert b"recomputed with another digest" in client.send("GET", "/model").body
        assert json.loads(client.send("GET", "").body)["version"] == expected_version
