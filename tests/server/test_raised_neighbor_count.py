"""A round that was queued before a rise of `neighbor_count` is larger than one log entry."""

from concurrent.futures import ThreadPoolExecutor

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.server.test_slow_blends import create_patched_command

CLIENT_COUNT, QUEUED_COUNT, NEIGHBOR_COUNT = 260, 128, 256
# While `node.toml.hold` exists, no round starts. `node.toml.queued` counts the waiting rows.
HELD_ROUNDS = """
import os, sys
from fedkin.server.sync import deadlines
from fedkin.server.sync.round_queue import RoundQueue

def is_held():
    return os.path.exists(sys.argv[-1] + ".hold")

def take_rows(queue, *, includes_uploads, original=RoundQueue.take_rows):
    return original(queue, includes_uploads=includes_uploads and not is_held())

def add_row(queue, row, original=RoundQueue.add_row):
    original(queue, row)
    if is_held():
        with open(sys.argv[-1] + ".queued", "a") as file:
            file.write(".")

RoundQueue.take_rows, RoundQueue.add_row = take_rows, add_row
deadlines.UPLOAD_TIMEOUT_S = 600
from fedkin.server.http.admission import Admission
Admission._get_processing_limit = lambda admission, kind: 256
"""


def test_queued_uploads_are_applied_after_neighbor_count_has_risen():
    with (
        LocalCluster(1, node_command=create_patched_command(HELD_ROUNDS)) as cluster,
        ThreadPoolExecutor(QUEUED_COUNT + 1) as executor,
    ):
        settings = {"weighting_rule": "fedamp", "rule_parameters": {"sigma": 100, "alpha": 1}}
        cluster.create_federation("f", create_parameters(size=16), **settings)
        client_ids = [f"store-{index}" for index in range(CLIENT_COUNT)]
        cluster.create_credentials("f", client_ids)
        clients = [RawClient.enroll(cluster, "f", client_id) for client_id in client_ids]
        for index, client in enumerate(clients):
            assert client.send("PUT", "/uploads/1", create_body(1 + index / 1000, 16)).status == 200

        def send_sync(client):
            return client.send("PUT", "/uploads/2?return=model", create_body(1.1, 16))

        (hold_path := cluster.directory / "node-0" / "node.toml.hold").touch()
        (queued_path := hold_path.with_suffix(".queued")).touch()
        responses = executor.map(send_sync, clients[:QUEUED_COUNT])
        wait_until(lambda: queued_path.stat().st_size == QUEUED_COUNT, "the uploads are queued")
        cluster.admin.update_settings("f", {"neighbor_count": NEIGHBOR_COUNT})
        hold_path.unlink()
        for response in [send_sync(clients[-1]), *responses]:
            assert response.status == 200 or response.json["code"] == "model_pending", response.body
        assert len(cluster.create_client("f", client_ids[0]).get_model().lineage) == NEIGHBOR_COUNT + 1
