"""Plain HTTP requests and faults for the federation `chain` of a `LocalCluster`."""

import json
import shutil
from contextlib import contextmanager

from faults.statements import select_statements
from fedkin.client import transfer
from fedkin.cluster.local.node_process import wait_until
from fedkin.testing import LocalCluster
from tests.cluster.test_rollbacks import replace_files
from tests.http.raw_client import RawClient, create_body, create_parameters

FEDERATION_PATH = "/v1/federations/chain"


def create_federation(cluster, client_ids="ab"):
    cluster.create_federation("chain", create_parameters(size=4))
    clients = [RawClient.enroll(cluster, "chain", client_id) for client_id in client_ids]
    for client in clients:
        assert sync_client(client, 1).status == 200
    return clients


def sync_client(client, sequence):
    return client.send("PUT", f"/uploads/{sequence}?return=model", create_body(sequence, size=4))


def send_admin_request(cluster, method, path, body=None, node_index=0):
    """`path` starts at the federation, unless it starts with /v1."""
    admin = RawClient(cluster, cluster.admin_token, "" if path[:3] == "/v1" else FEDERATION_PATH, node_index)
    return admin.send(method, path, b"" if body is None else json.dumps(body).encode())


def revoke_client(cluster, client_id, node_index=0):
    return send_admin_request(cluster, "DELETE", f"/clients/{client_id}/credential", node_index=node_index)


def get_phase(cluster):
    return send_admin_request(cluster, "GET", "/phase").json


def get_cluster_status(cluster, node_index=0):
    """Return an empty dictionary while the node does not listen."""
    try:
        return send_admin_request(cluster, "GET", "/v1/cluster", node_index=node_index).json
    except ConnectionError:
        return {}


def wait_for_archive_error(cluster, text, node_index=0):
    def has_error():
        errors = get_cluster_status(cluster).get("archive", {}).get("errors", {})
        return text in errors.get(str(node_index), "")

    wait_until(has_error, f"node {node_index} reports {text!r}")


def wait_until_archived(cluster, node_index=0):
    def is_archived():
        response = send_admin_request(cluster, "GET", "/pending-changes", node_index=node_index)
        return response.json.get("archive_state") == "archived"

    wait_until(is_archived, "the changes are archived")


def resume_federation(cluster, **options):
    statements = select_statements(cluster.admin, "chain")
    body = {
        "expected_generation": get_phase(cluster)["generation"],
        "takes_over": statements["take_over"],
        "discards_training": False if statements["keep_training"] else None,
        **options,
    }
    return send_admin_request(cluster, "POST", "/take-over", body)


def get_read_status(cluster, client):
    """Return the status that `cluster` gives to the token of `client`."""
    return RawClient(cluster, client.token, client.prefix).send("GET", "/model").status


@contextmanager
def restore_backup(backup_path, archive, node_count=1, **options):
    with LocalCluster(node_count, archive=archive, **options) as cluster:
        transfer.restore_federation(cluster.admin, backup_path)
        yield cluster


@contextmanager
def unmount_archive(cluster):
    shutil.move(cluster.archive, f"{cluster.archive}.unmounted")
    yield
    shutil.move(f"{cluster.archive}.unmounted", cluster.archive)


def kill_nodes(cluster):
    for index in range(cluster.node_count):
        cluster.kill_node(index)


def start_nodes(cluster, wait=True):
    for index in range(cluster.node_count):
        cluster.start_node(index, wait=False)
    if wait:
        cluster.wait_until_ready()


def snapshot_disks(cluster, directory):
    for index in range(cluster.node_count):
        shutil.copytree(cluster.get_data_directory(index), directory / str(index))


def roll_back_disks(cluster, directory):
    kill_nodes(cluster)
    for index in range(cluster.node_count):
        replace_files(directory / str(index), cluster.get_data_directory(index))


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("[!.]*") if path.is_file()}
