"""Runs a mix of clients against any cluster, then reads back what the cluster acknowledged."""

import asyncio
import contextlib
import itertools
import random
import tempfile
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from concurrent.futures import Future
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from faults.credential_traffic import CredentialChanger
from faults.history import DurabilityEvent, Header, HistoryWriter, Operation, load_history
from faults.http_traffic import HttpClient
from faults.library_traffic import FaultyClient, LibraryClient, write_slow_link
from faults.proxy import run_proxy
from faults.recorder import Recorder
from faults.workload import Workload
from fedkin.client.admin import AdminClient
from fedkin.client.admin.audit import iterate_fragment_reports
from fedkin.client.credentials import Credentials
from fedkin.client.http.endpoints import create_endpoint
from fedkin.protocol.errors import OutcomeUnknownError, UnavailableError
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import Encoding

FAULTY_CLIENT_INTERVAL_S = 3.0
READ_BACK_CONCURRENCY = 32


class TrafficSettings(msgspec.Struct, frozen=True, kw_only=True):
    federation: str = "faults"
    client_prefix: str = "store"
    """Machines that load one federation together need distinct prefixes."""
    client_count: int = 200
    syncs_per_s: float = 100.0
    parameter_count: int = 2048
    encoding: Encoding = "float32"
    weighting_rule: Literal["adaptive", "fedamp"] = "adaptive"
    """`fedamp` is set up to choose exactly `neighbor_count` neighbors, which the checker then requires."""
    neighbor_count: int = 8
    credential_change_interval_s: float = 0.0
    """The mean time between two revocations, rotations or erasures. 0 disables them."""
    extension_count: int = 0
    """Extensions of the model during the run. It needs a single load machine, and no restore."""
    extension_interval_s: float = 20.0
    """The mean time between two attempts."""
    uses_differences: bool = False
    """Send bodies as differences. The library's clients start with the state of a slow link."""
    upload_retention_s: float = 20.0
    history_retention_s: float = 300.0
    seed: int = 1


class _Action(NamedTuple):
    run: Callable[[], Awaitable[None]]
    gap_s: float
    """The mean time between two runs."""
    number: int
    """Seeds those times."""


class Traffic:
    """Of each 8 clients, 5 sync over raw HTTP, 2 use the library, and 1 never retries."""

    def __init__(
        self,
        admin: AdminClient,
        changer: CredentialChanger,
        recorder: Recorder,
        credentials: list[Credentials],
        settings: TrafficSettings,
        path: Path,
    ) -> None:
        self._admin = admin
        self._changer = changer
        self.recorder = recorder
        self.credentials = credentials
        self._settings = settings
        self._history_path = path
        self._interval_s = settings.client_count / settings.syncs_per_s
        action_counts = (1 if _uses_library(index) else 2 for index in range(len(credentials)))
        self._action_numbers = list(itertools.accumulate(action_counts, initial=0))
        self._http_clients = {
            item.client_id: HttpClient(recorder, item.client_id, item.token, settings.seed)
            for item in credentials
        }

    @contextlib.asynccontextmanager
    async def run_clients(self) -> AsyncIterator[None]:
        """Generate load while the context is open. On exit, each client finishes its current action.

        The library's clients have their own event loop. After an outage the others' backlog occupies theirs
        for seconds, which would be measured as the library's latency.
        """
        is_stopped: Future[None] = Future()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._run_http_clients(is_stopped))
            tasks.create_task(asyncio.to_thread(asyncio.run, self._run_library_clients(is_stopped)))
            try:
                yield
            finally:
                is_stopped.set_result(None)

    async def read_back(self) -> None:
        """Read each client's model, its inputs, and each upload that was sent within the retention."""
        self.recorder.is_final = True
        horizon_s = time.time() - self._settings.upload_retention_s
        operations = load_history([self._history_path]).select_events(Operation)
        keys = {
            (item.client_id, item.sequence) for item in operations if item.sent and item.end_s > horizon_s
        }
        semaphore = asyncio.Semaphore(READ_BACK_CONCURRENCY)

        async def read_model(client: HttpClient) -> None:
            async with semaphore:
                await client.send_with_retries(client.create_read("get_status"))
                model = (await client.send_with_retries(client.create_read("get_model"))).model
                keys.update((entry.client_id, entry.sequence) for entry in (model.lineage if model else []))

        async def read_upload(client: HttpClient, sequence: int | None) -> None:
            async with semaphore:
                await client.send_with_retries(client.create_read("get_upload", sequence))

        await self._changer.read_back()
        await asyncio.gather(*map(read_model, self._http_clients.values()))
        await asyncio.gather(
            *(
                read_upload(self._http_clients[client_id], sequence)
                for client_id, sequence in keys
                if client_id in self._http_clients
            )
        )
        self.recorder.is_final = False

    async def _run_http_clients(self, is_stopped: Future[None]) -> None:
        actions = []
        for index, client in enumerate(self._http_clients.values()):
            if not _uses_library(index):
                write_once = client.probe_once if index % 8 == 3 else client.write_once
                actions += [
                    _Action(write_once, self._interval_s, self._action_numbers[index]),
                    _Action(client.read_once, 3 * self._interval_s, self._action_numbers[index] + 1),
                ]
        if interval_s := self._settings.credential_change_interval_s:
            actions.append(_Action(self._changer.change_credential, interval_s, -1))
        if self._settings.extension_count:
            actions.append(_Action(self._extend_model, self._settings.extension_interval_s, -2))
        await self._repeat_actions(actions, is_stopped)

    async def _extend_model(self) -> None:
        """After a failure, the next call repeats the same extension."""
        workload = self.recorder.workload
        if workload.newest_index < self._settings.extension_count:
            parameters = workload.create_initial_parameters(workload.newest_index + 1)
            with contextlib.suppress(UnavailableError, OutcomeUnknownError):
                await asyncio.to_thread(self._admin.extend_federation, self._settings.federation, parameters)
                workload.newest_index += 1

    async def _run_library_clients(self, is_stopped: Future[None]) -> None:
        seed, actions = self._settings.seed, []
        async with contextlib.AsyncExitStack() as stack:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=self._history_path.parent)))
            tls = create_endpoint(self.recorder.endpoints[0], self.credentials[0].ca_certificate).tls
            recorder = await stack.enter_async_context(self.recorder.copy_with_connections(tls))
            endpoints = await stack.enter_async_context(run_proxy(recorder, seed))
            for index in filter(_uses_library, range(len(self.credentials))):
                proxied = replace(self.credentials[index], endpoints=endpoints, ca_certificate=None)
                if recorder.uses_differences:
                    write_slow_link(directory / proxied.client_id)
                if index == 0:
                    faulty_client = FaultyClient(recorder, proxied, directory, seed)
                    actions.append(_Action(faulty_client.inject_fault, FAULTY_CLIENT_INTERVAL_S, 0))
                else:
                    client = LibraryClient(recorder, proxied, directory)
                    stack.push_async_callback(client.client.close)
                    actions.append(
                        _Action(client.read_and_sync, self._interval_s, self._action_numbers[index])
                    )
            await self._repeat_actions(actions, is_stopped)

    async def _repeat_actions(self, actions: list[_Action], is_stopped: Future[None]) -> None:
        stopping = asyncio.wrap_future(is_stopped)

        async def repeat_action(action: _Action) -> None:
            generator = random.Random(f"{self._settings.seed}/{action.number}")
            while not (await asyncio.wait([stopping], timeout=generator.expovariate(1 / action.gap_s)))[0]:
                await action.run()

        async with asyncio.TaskGroup() as tasks:
            for action in actions:
                tasks.create_task(repeat_action(action))


def _uses_library(client_index: int) -> bool:
    return client_index == 0 or client_index % 8 in (1, 2)


@contextlib.asynccontextmanager
async def open_traffic(
    admin: AdminClient, settings: TrafficSettings, path: Path, admin_token: str = ""
) -> AsyncIterator[Traffic]:
    """Create the federation, enroll the clients, and record their history in the new file `path`.

    Only `credential_change_interval_s` needs `admin_token`, to read the uploads of revoked clients.
    """
    workload = Workload(settings.parameter_count, settings.encoding, settings.extension_count)
    is_count_exact = settings.weighting_rule == "fedamp"
    # Squared distances are about 2 for each parameter, so this sigma gives every candidate a large weight.
    sigma = 100.0 * settings.parameter_count
    federation_settings = FederationSettings(
        weighting_rule=settings.weighting_rule,
        rule_parameters={"sigma": sigma, "alpha": sigma} if is_count_exact else {},
        encoding=settings.encoding,
        neighbor_count=settings.neighbor_count,
        upload_retention_s=settings.upload_retention_s,
        history_retention_s=settings.history_retention_s,
    )
    admin.create_federation(settings.federation, workload.initial_parameters, federation_settings)
    client_ids = [f"{settings.client_prefix}-{index}" for index in range(settings.client_count)]
    credentials = admin.enroll_clients(settings.federation, client_ids)
    endpoints = [node.endpoint for node in admin.get_cluster_status().nodes]
    header = Header(
        federation=settings.federation,
        node_count=len(endpoints),
        initial_digest=workload.initial_digest,
        upload_retention_s=settings.upload_retention_s,
        history_retention_s=settings.history_retention_s,
        later_initial_digests=tuple(workload.initial_digests[1:]),
        exact_neighbor_count=settings.neighbor_count if is_count_exact else None,
    )
    with HistoryWriter(path, header) as writer:
        async with Recorder(
            endpoints, credentials[0].ca_certificate, workload, writer, settings.uses_differences
        ) as recorder:
            if is_count_exact:
                await _add_candidates(admin, recorder, settings)
            changer = CredentialChanger(admin, admin_token, recorder, settings.client_prefix, settings.seed)
            yield Traffic(admin, changer, recorder, credentials, settings, path)


async def _add_candidates(admin: AdminClient, recorder: Recorder, settings: TrafficSettings) -> None:
    """Put `neighbor_count` uploads into every node's replica, from clients that request no model."""
    client_ids = [f"{settings.client_prefix}-candidate-{index}" for index in range(settings.neighbor_count)]
    for item in admin.enroll_clients(settings.federation, client_ids):
        client = HttpClient(recorder, item.client_id, item.token, settings.seed)
        await client.send_with_retries(client.create_upload("upload"))
    for node_index in range(len(recorder.endpoints)):
        await client.send_with_retries(client.create_read("get_status"), [node_index])


def verify_durability(admin: AdminClient) -> DurabilityEvent:
    reports = list(iterate_fragment_reports(admin))
    failures = [report for report in reports if not (report.is_readable and report.is_durable)]
    return DurabilityEvent(time_s=time.time(), upload_count=len(reports), failures=failures)
