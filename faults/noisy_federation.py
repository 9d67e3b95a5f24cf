"""A second federation that keeps more syncs in progress than the nodes admit."""

import asyncio
import contextlib
import itertools
import multiprocessing
from collections.abc import Iterator

import numpy as np

from fedkin.client.credentials import Credentials
from fedkin.client.http.transport import Request, Transport
from fedkin.protocol.errors import FedkinError
from fedkin.protocol.schema import Schema
from fedkin.testing.local_cluster import LocalCluster

NOISY_FEDERATION = "noisy"
MAX_STORAGE_BYTES = 8 * 2**20
"""Low enough that the federation also meets this limit between two expiries."""
_PARAMETERS = {"weights": np.zeros(1024, np.float32)}


@contextlib.contextmanager
def run_noisy_federation(cluster: LocalCluster, client_count: int) -> Iterator[None]:
    """Its clients sync without a pause, in a process of their own so that they delay no recorded client."""
    cluster.create_federation(
        NOISY_FEDERATION, _PARAMETERS, upload_retention_s=5, max_storage_bytes=MAX_STORAGE_BYTES
    )
    clients = cluster.create_credentials(
        NOISY_FEDERATION, [f"noisy-{index}" for index in range(client_count)]
    )
    process = multiprocessing.get_context("spawn").Process(target=_run_clients, args=(clients,), daemon=True)
    process.start()
    try:
        yield
        if not process.is_alive():
            raise RuntimeError(f"the noisy clients exited with status {process.exitcode}")
        usage = next(each for each in cluster.admin.list_usage() if each.name == NOISY_FEDERATION)
        if not usage.upload_count:
            raise RuntimeError(f"the noisy federation has no recent upload: {usage}")
        print(usage)
    finally:
        process.kill()
        process.join()


def _run_clients(clients: list[Credentials]) -> None:
    schema, generator = Schema.from_parameters(_PARAMETERS), np.random.default_rng(0)

    async def repeat_syncs(client: Credentials) -> None:
        transport = Transport(
            client.endpoints, client.token, client.ca_certificate, federation=NOISY_FEDERATION
        )
        for sequence in itertools.count(1):
            path = f"/v1/federations/{NOISY_FEDERATION}/clients/{client.client_id}/uploads/{sequence}"
            body = schema.header, generator.random(schema.size_bytes // 4, np.float32).tobytes()
            with contextlib.suppress(FedkinError):
                await transport.send(Request("PUT", f"{path}?return=model", body), lambda response: None)

    async def run_all_clients() -> None:
        await asyncio.gather(*map(repeat_syncs, clients))

    asyncio.run(run_all_clients())
