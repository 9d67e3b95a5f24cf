"""Writes clusters with every kind of stored upload: `python -m tests.compatibility.write_history_fixture`.

The arguments are `VERSION NODE_COUNT [EARLIER_VERSION]`. With the last, this release continues the cluster
that `write_cluster_fixture` wrote with that one. In each stage of `write_fixture` one client makes its latest
upload, and `BUSY_ID` displaces an input of that client's model. The tokens belong to no real cluster.
Never write an existing fixture again.
"""

import contextlib
import os
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import msgspec

from fedkin import Client
from fedkin.client.credentials import load_credentials, save_credentials
from fedkin.protocol.errors import ExpiredError
from fedkin.protocol.messages import ModelInfo, Receipt
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.compatibility import write_cluster_fixture
from tests.compatibility.fixed_ports import lock_fixed_ports
from tests.compatibility.write_cluster_fixture import (
    CLIENT_IDS,
    RecordedSync,
    create_parameters,
    get_fixture_path,
    wait_for_ready_nodes,
)

ENCODINGS = ["float32", "int8"]
"""Each is also the name of a federation."""
EXPIRING_FEDERATION = "expiring"
"""It retains only the latest uploads and the inputs of current models."""
BUSY_ID = CLIENT_IDS[-1]
ERASED_ID = "erased"
IDLE_ID = "idle"
"""It is enrolled and has never uploaded."""


class FederationHistory(msgspec.Struct):
    receipts: list[Receipt] = []
    """In the order of each client's sequences. Those of `ERASED_ID` are in `erased_receipts`."""
    models: list[ModelInfo] = []
    """In the order of each client's versions."""
    erased_receipts: list[Receipt] = []
    second_trip_receipts: list[Receipt] = []
    uncheckpointed_receipts: list[Receipt] = []
    """These are in the log, but in no node's checkpoint."""


def get_lock_name(node_count, is_continued):
    """A continued cluster keeps the ports of the earlier release's fixture."""
    return node_count if is_continued else f"history-{node_count}"


def get_credentials_path(directory, federation, client_id):
    return directory / f"{federation}-{client_id}.toml"


@contextlib.contextmanager
def open_client(cluster, federation, client_id, **credential_fields):
    """Yield a client without local state, so that everything that it returns comes from the nodes."""
    credentials = load_credentials(get_credentials_path(cluster.directory, federation, client_id))
    with (
        tempfile.TemporaryDirectory() as state_directory,
        Client(msgspec.structs.replace(credentials, **credential_fields), state_directory) as client,
    ):
        yield client


def get_next_sequence(history, client_id):
    return 1 + sum(receipt.client_id == client_id for receipt in history.receipts)


def record_sync(history, model):
    history.receipts.append(model.receipt)
    history.models.append(ModelInfo(model.receipt.client_id, model.version, model.digest, model.lineage))


class FixtureWriter:
    """Node 0 coordinates every upload, so that each has a single attempt."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.histories = {}

    def adopt_released_federation(self):
        directory, federation = self.cluster.directory, write_cluster_fixture.FEDERATION
        history = self.histories[federation] = FederationHistory()
        for sync in msgspec.json.decode((directory / "expected.json").read_bytes(), type=list[RecordedSync]):
            record_sync(history, sync)
        for client_id in CLIENT_IDS:
            (directory / f"{client_id}.toml").rename(get_credentials_path(directory, federation, client_id))
        shutil.rmtree(directory / "clients")

    def create_federation(self, federation, **settings):
        self.cluster.create_federation(federation, create_parameters("", 0), **settings)
        for each in self.cluster.create_credentials(federation, [*CLIENT_IDS, ERASED_ID, IDLE_ID]):
            save_credentials(each, get_credentials_path(self.cluster.directory, federation, each.client_id))
        self.histories[federation] = FederationHistory()

    def send_upload(self, federation, client_id, should_blend=True):
        history = self.histories[federation]
        parameters = create_parameters(client_id, get_next_sequence(history, client_id))
        with open_client(self.cluster, federation, client_id, endpoints=self.cluster.endpoints[:1]) as client:
            if not should_blend:
                history.receipts.append(receipt := client.upload(parameters))
                return receipt
            record_sync(history, model := client.sync(parameters))
            return model.receipt

    def sync_clients(self, federations, client_ids):
        for federation in federations:
            for client_id in client_ids:
                self.send_upload(federation, client_id)

    def sync_concurrently(self, federations, client_ids):
        """Rounds then have several uploads. Return the receipts by federation."""
        with ThreadPoolExecutor(len(federations) * len(client_ids)) as executor:
            results = {
                federation: [executor.submit(self.send_upload, federation, each) for each in client_ids]
                for federation in federations
            }
        return {federation: [each.result() for each in futures] for federation, futures in results.items()}

    def erase_client(self, federation):
        """The erasure rebuilds models, so all lineages are read again."""
        admin, history = self.cluster.admin, self.histories[federation]
        assert admin.erase_client(federation, ERASED_ID, confirm=ERASED_ID)
        history.erased_receipts = [each for each in history.receipts if each.client_id == ERASED_ID]
        history.receipts = [each for each in history.receipts if each.client_id != ERASED_ID]
        history.models = [
            admin.get_lineage(federation, client_id, version)
            for client_id in CLIENT_IDS
            for version in range(1, admin.get_client_status(federation, client_id).version + 1)
        ]

    def sync_past_paused_nodes(self, client_id, node_indexes):
        """Leave the nodes paused. Up to three nodes have full copies, and so need no second trip."""
        count_before = self._get_second_trip_count()
        for index in node_indexes:
            self.cluster.pause_node(index)
        receipts = self.sync_concurrently(ENCODINGS, [client_id])
        if self.cluster.node_count > 3:
            trip_count = self._get_second_trip_count() - count_before
            assert trip_count == len(ENCODINGS), f"{trip_count} second trips, expected one for each upload"
            for federation in ENCODINGS:
                self.histories[federation].second_trip_receipts += receipts[federation]

    def wait_for_expiry(self):
        def has_expired():
            try:
                self.cluster.admin.get_upload(EXPIRING_FEDERATION, BUSY_ID, 1)
            except ExpiredError:
                return True

        wait_until(has_expired, "a displaced upload has expired")

    def kill_before_checkpoint(self, client_id):
        running = list(filter(self.cluster.is_node_running, range(self.cluster.node_count)))
        # The nodes write a checkpoint each second, each at its own phase.
        for _ in range(100):
            receipts = self.sync_concurrently(ENCODINGS, [client_id])
            for index in running:
                self.cluster.pause_node(index)
            if not any(self._is_checkpointed(name, each) for name, (each,) in receipts.items()):
                break
            for index in running:
                self.cluster.resume_node(index)
            wait_for_ready_nodes(self.cluster, len(running))
        else:
            raise TimeoutError("a checkpoint followed each of 100 syncs")
        for index in running:
            self.cluster.kill_node(index)
        for federation in ENCODINGS:
            assert self._is_checkpointed(federation, self.histories[federation].receipts[0])
            self.histories[federation].uncheckpointed_receipts = receipts[federation]

    def _is_checkpointed(self, federation, receipt):
        """A checkpoint first appends its receipts to the history's journal."""
        paths = self.cluster.directory.glob("node-*/data/ledger-history/*.journal")
        return any(bytes.fromhex(receipt.digest) in path.read_bytes() for path in paths)

    def _get_second_trip_count(self):
        headers = {"Authorization": f"Bearer {self.cluster.admin_token}"}
        request = urllib.request.Request(f"{self.cluster.endpoints[0]}/metrics", headers=headers)
        with urllib.request.urlopen(request) as response:
            return float(re.search(rb"^fedkin_second_trips_total (\S+)", response.read(), re.MULTILINE)[1])


def write_fixture(cluster, is_continued):
    writer, node_count = FixtureWriter(cluster), cluster.node_count
    minority = range(1, 1 + node_count // 2)
    # Above five nodes, one reply is spare.
    late_nodes = minority[: 1 if node_count <= 5 else 2]
    if is_continued:
        writer.adopt_released_federation()
    for encoding in ENCODINGS:
        writer.create_federation(encoding, encoding=encoding)
    writer.create_federation(EXPIRING_FEDERATION, encoding="int8", upload_retention_s=0)
    new_federations = [*ENCODINGS, EXPIRING_FEDERATION]

    # Client a: all nodes are up, and an erasure rebuilds its model.
    writer.sync_clients(new_federations, [ERASED_ID, *CLIENT_IDS])
    writer.sync_concurrently(new_federations, [ERASED_ID, *CLIENT_IDS])
    for federation in new_federations:
        writer.erase_client(federation)

    # Client b: a second trip. The late nodes then also store their parts of the first.
    writer.sync_past_paused_nodes("b", late_nodes)
    for index in late_nodes:
        cluster.resume_node(index)
    wait_for_ready_nodes(cluster, node_count)
    writer.sync_clients(new_federations, [BUSY_ID])

    # Client c: a node is down, returns and is repaired.
    for index in minority[-1:]:
        cluster.kill_node(index)
        wait_for_ready_nodes(cluster, node_count - 1)
    writer.sync_clients(new_federations, ["c", BUSY_ID])
    for index in minority[-1:]:
        cluster.start_node(index)
    wait_for_ready_nodes(cluster, node_count)

    # Client d: a second trip, and the late nodes never return.
    writer.sync_past_paused_nodes("d", late_nodes)
    for index in late_nodes:
        cluster.kill_node(index)
    wait_for_ready_nodes(cluster, node_count - len(late_nodes))
    writer.sync_clients(writer.histories, [BUSY_ID])

    # Clients e to g: only a quorum is up. The upload of f has no model, and that of g is in no checkpoint.
    for index in minority:
        cluster.kill_node(index)
    wait_for_ready_nodes(cluster, node_count - len(minority))
    writer.sync_clients(writer.histories, ["e", BUSY_ID])
    for federation in writer.histories:
        writer.send_upload(federation, "f", should_blend=False)
    writer.wait_for_expiry()
    writer.kill_before_checkpoint("g")
    (cluster.directory / "expected.json").write_bytes(msgspec.json.encode(writer.histories))


def write_archive(release, node_count, earlier_release=None):
    with tempfile.TemporaryDirectory() as name, lock_fixed_ports(get_lock_name(node_count, earlier_release)):
        if earlier_release:
            with tarfile.open(get_fixture_path(earlier_release, node_count)) as archive:
                archive.extractall(name, filter="data")
            release = f"{earlier_release}-then-{release}"
        with LocalCluster(node_count, directory=name, first_port=23_000 + 100 * node_count) as cluster:
            wait_for_ready_nodes(cluster, node_count)
            write_fixture(cluster, bool(earlier_release))
        # etcd preallocates its log files, and the next one as *.tmp.
        options = ["--sparse", "--hole-detection=raw", "--exclude=node.log", "--exclude=*.tmp"]
        with get_fixture_path(release, node_count).open("xb") as archive:
            command = ["tar", "-cJ", *options, "-C", name, "."]
            subprocess.run(command, stdout=archive, check=True, env={**os.environ, "XZ_OPT": "-9e"})


if __name__ == "__main__":
    write_archive(sys.argv[1], int(sys.argv[2]), *sys.argv[3:])
