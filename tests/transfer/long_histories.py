"""Federations with enough uploads for an export with a base, and the check that a copy has them all."""

import random
from concurrent.futures import ThreadPoolExecutor

from fedkin.protocol.transfer import MIN_BACKFILL_UPLOAD_COUNT
from tests.http.raw_client import RawClient, create_body, create_parameters

CLIENT_COUNT = 32
SYNC_COUNT = MIN_BACKFILL_UPLOAD_COUNT // CLIENT_COUNT + 4


def sync_client(client, sequence):
    return client.send("PUT", f"/uploads/{sequence}?return=model", create_body(sequence, size=4))


def create_long_history(cluster, name, sync_count=SYNC_COUNT, **settings):
    cluster.create_federation(name, create_parameters(size=4), **settings)
    clients = [
        RawClient(cluster, each.token, f"/v1/federations/{name}/clients/{each.client_id}")
        for each in cluster.create_credentials(name, [f"store-{index}" for index in range(CLIENT_COUNT)])
    ]

    def run_client(client):
        for sequence in range(1, sync_count + 1):
            while (status := sync_client(client, sequence).status) != 200:
                assert status in (429, 503, 504)

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(run_client, clients))
    return clients


def open_client(cluster, client, node_index=0):
    return RawClient(cluster, client.token, client.prefix, node_index)


def read_history(cluster, clients, node_index=0, sync_count=SYNC_COUNT):
    """Return a sample of the uploads and lineages, with those of the first and the last sync."""
    generator, sample = random.Random(0), {}
    for client in clients:
        reader = RawClient(cluster, cluster.admin_token, client.prefix, node_index)
        for number in 1, generator.randint(1, sync_count), sync_count:
            upload, lineage = (
                reader.send("GET", f"/uploads/{number}"),
                reader.send("GET", f"/models/{number}/lineage"),
            )
            assert (upload.status, lineage.status) == (200, 200), (upload.body, lineage.body)
            sample[client.client_id, number] = upload.body, lineage.json["digest"], lineage.json["lineage"]
    return sample
