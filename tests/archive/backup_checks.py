"""Clusters of `faulty_node`, and the comparison of a restored federation with all acknowledged rows."""

import json
import sys
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from unittest import mock

from fedkin.cluster.local.node_process import wait_until
from fedkin.testing import LocalCluster
from tests.archive.test_continuous_backup import SETTINGS, wait_for_backfill
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.transfer.commands import resume_federation, run_command

ATTEMPT_COUNT = 5
"""Of each request for a backup."""


def create_cluster(archive, node_count=1, patch="", **options):
    command = [sys.executable, str(Path(__file__).with_name("faulty_node.py")), patch]
    return LocalCluster(node_count, archive=archive, node_settings=SETTINGS, node_command=command, **options)


def set_faults(archive, **faults):
    archive.with_name("faults.fired").unlink(missing_ok=True)
    (path := archive.with_name("faults.new")).write_text(json.dumps(faults))
    path.replace(archive.with_name("faults"))


def has_fault_fired(archive):
    return archive.with_name("faults.fired").exists()


def restore_archive(cluster, *options, exit_code=0):
    with mock.patch("fedkin.client.transfer.archive_restore._BACKFILL_WAIT_S", 60):
        return run_command(
            cluster, "federation", "restore", "--from-archive", "chain", *options, exit_code=exit_code
        )


def restore_rehearsal(cluster, *options):
    if cluster.admin.find_phase("chain"):
        cluster.admin.delete_federation("chain", confirm="chain")
    restore_archive(cluster, *options)
    resume_federation(cluster, "chain", "--rehearsal")


def flip_bit(path, offset=-1):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def make_unreadable(path):
    """The object stays listed, and each read fails with ELOOP, even for root."""
    (link_path := path.with_name(".link")).symlink_to(path.name)
    link_path.replace(path)


@dataclass
class Fleet:
    """The clients of the federation `chain`, and what the cluster has acknowledged to them."""

    size: int = 4
    tokens: dict = field(default_factory=dict)
    rehearsal_tokens: dict = field(default_factory=dict)
    sequences: dict = field(default_factory=dict)
    rows: dict = field(default_factory=dict)

    @classmethod
    def create(cls, cluster, client_ids="abc", size=4, **settings):
        cluster.create_federation("chain", create_parameters(size=size), **settings)
        (fleet := cls(size)).sync_clients(cluster, client_ids)
        return fleet

    def create_body(self, client_id, sequence):
        return create_body(sum(client_id.encode()) + sequence / 1024, self.size)

    def get_token(self, cluster, client_id, node_index):
        """A rehearsal accepts only the tokens that it has issued."""
        phase = (
            RawClient(cluster, cluster.admin_token, "/v1/federations/chain", node_index)
            .send("GET", "/phase")
            .json
        )
        if phase.get("archive_state") != "rehearsal":
            return self.tokens[client_id]
        if (key := (client_id, phase["history_id"])) not in self.rehearsal_tokens:
            self.rehearsal_tokens[key] = cluster.admin.rotate_client("chain", client_id).token
        return self.rehearsal_tokens[key]

    def send_request(self, cluster, client_id, method, path, body=b"", node_index=0):
        token = self.get_token(cluster, client_id, node_index) if method == "PUT" else cluster.admin_token
        client, responses = (
            RawClient(cluster, token, f"/v1/federations/chain/clients/{client_id}", node_index),
            [],
        )

        def is_answered():
            responses.append(client.send(method, path, body))
            return responses[-1].status not in (429, 503, 504)

        with suppress(TimeoutError):  # The caller's assertion shows the last response.
            wait_until(is_answered, "the request is answered")
        return responses[-1]

    def sync_clients(self, cluster, client_ids, node_index=0):
        """Enroll those that are new."""
        for client_id in client_ids:
            if client_id not in self.tokens:
                self.tokens[client_id] = cluster.create_credentials("chain", [client_id])[0].token
            sequence = self.sequences[client_id] = self.sequences.get(client_id, 0) + 1
            body, path = self.create_body(client_id, sequence), f"/uploads/{sequence}?return=model"
            response = self.send_request(cluster, client_id, "PUT", path, body, node_index)
            assert response.status == 200, response.body
            header = json.loads(response.body[8:][: int.from_bytes(response.body[:8], "little")])
            self.rows[client_id, sequence] = json.loads(header["__metadata__"]["fedkin"])

    def check_rows(self, cluster, keys=None):
        """Each upload has its bytes and its lineage, and its retry gets the first receipt."""
        wait_for_backfill(cluster)
        for client_id, sequence in self.rows if keys is None else keys:
            row, body = self.rows[client_id, sequence], self.create_body(client_id, sequence)
            upload = self.send_request(cluster, client_id, "GET", f"/uploads/{sequence}")
            assert upload.status == 200, (client_id, sequence, upload.body)
            assert upload.body.endswith(body[-4 * self.size :])
            path = f"/models/{row['model']['version']}/lineage"
            lineage = self.send_request(cluster, client_id, "GET", path).json
            assert [lineage.get(each) for each in ("digest", "lineage")] == [
                row["model"][each] for each in ("digest", "lineage")
            ]
            retry = self.send_request(cluster, client_id, "PUT", f"/uploads/{sequence}", body)
            assert retry.json == row["receipt"]
