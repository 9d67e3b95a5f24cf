"""One load generator process. It uses the client library's transport and failover, without outboxes."""

import asyncio
import gc
import math
import random
import time
import zlib
from collections.abc import Iterator, Sequence
from dataclasses import replace

from fedkin.client.admin.admin_file import AdminFile
from fedkin.client.http.connections import SharedPool
from fedkin.client.http.transport import Request, Response, Transport
from fedkin.client.model import Model, parse_model
from fedkin.protocol.errors import FedkinError, ModelPendingError, UnavailableError
from fedkin.protocol.messages import format_etag
from fedkin.protocol.schema import compute_digest
from fedkin.simulation.burst.checks import AnswerChecker
from fedkin.simulation.burst.fleet import SyntheticFleet
from fedkin.simulation.burst.results import Measurements, Sample
from fedkin.simulation.burst.slow_link import SlowLinkTransport, run_proxies
from fedkin.simulation.burst.target import derive_token
from fedkin.simulation.burst.workload import HUB_INDEX, Operation, Workload, get_client_id, get_client_index

RECOMPUTED_MODEL_COUNT = 25
"""Models per process that are kept and recomputed after the run, so that this delays no sync."""


class LoadGenerator:
    """Runs one list of operations."""

    def __init__(
        self, target: AdminFile, workload: Workload, fleet: SyntheticFleet, operations: Sequence[Operation]
    ) -> None:
        self._target = target
        self._workload = workload
        fleets = list(map(fleet.select_federation, workload.list_federations()))
        self._checkers = list(map(AnswerChecker, fleets))
        self._checker_by_client = [
            checker for checker in self._checkers for _ in checker.fleet.federation.client_indexes
        ]
        self._operations = operations
        self.received_models: dict[str, Model] = {}
        """Each client's latest model, without parameters and neighbors. The caller may set earlier ones."""
        self._samples: list[Sample] = []
        self._sequences: dict[int, int] = {}
        self._proxies: dict[str, str] = {}
        self._kept_models: list[tuple[str, Model]] = []
        self._model_count = 0
        self._random = random.Random(workload.seed)
        self._start_time = 0.0
        self._has_failure = False

    async def run(
        self, start_time: float, concurrency: int | None, *, stops_on_failure: bool = False
    ) -> Measurements:
        """Start at the Unix time `start_time`. With `concurrency`, ignore the operations' times."""
        self._start_time = time.monotonic() + start_time - time.time()
        pool = SharedPool.acquire()  # Keeps idle connections open between operations.
        gc.freeze()
        async with run_proxies(self._target.endpoints) as self._proxies:
            await asyncio.sleep(-self._get_time())
            start_cpu_s = time.process_time()
            async with asyncio.TaskGroup() as tasks:
                if concurrency is None:
                    for operation in self._operations:
                        if (delay_s := operation.time_s - self._get_time()) > 0:
                            await asyncio.sleep(delay_s)
                        tasks.create_task(self._run_operation(operation))
                else:
                    operations = iter(self._operations)
                    for _ in range(concurrency):
                        tasks.create_task(self._run_closed_loop(operations, stops_on_failure))
            cpu_s = time.process_time() - start_cpu_s
        await pool.release()
        return Measurements(self._samples, self._take_violations(), cpu_s=cpu_s)

    def recompute_models(self) -> Measurements:
        for client_id, model in self._kept_models:
            self._get_checker(client_id).recompute_model(client_id, model)
        return Measurements(violations=self._take_violations(), recomputed_count=len(self._kept_models))

    def _get_checker(self, client_id: str) -> AnswerChecker:
        return self._checker_by_client[get_client_index(client_id)]

    def _take_violations(self) -> list[str]:
        violations = [violation for checker in self._checkers for violation in checker.violations]
        for checker in self._checkers:
            checker.violations.clear()
        return violations

    def _get_time(self) -> float:
        return time.monotonic() - self._start_time

    async def _run_closed_loop(self, operations: Iterator[Operation], stops_on_failure: bool) -> None:
        time_limit_s = self._workload.time_limit_s or math.inf
        for operation in operations:
            if (stops_on_failure and self._has_failure) or self._get_time() > time_limit_s:
                return
            await self._run_operation(operation._replace(time_s=self._get_time()))

    async def _run_operation(self, operation: Operation, sequence: int | None = None) -> None:
        """Record one sample. `sequence` names the upload that a `storm_retry` repeats."""
        # The event loop's timers have a resolution of 1 ms and can fire early.
        now = self._get_time()
        sample = Sample(operation.kind, operation.has_slow_link, min(operation.time_s, now), now)
        self._samples.append(sample)
        transport = self._create_transport(operation)
        own_sequence = 0
        try:
            model = await self._request_model(transport, operation, sample, sequence)
        except FedkinError as error:
            sample.error = f"{type(error).__name__}: {error}"[:500]
            self._has_failure = True
        else:
            own_sequence = model.lineage[0].sequence if model.lineage else 0
            hub_id = get_client_id(HUB_INDEX)
            sample.input_count = len(model.lineage)
            sample.has_hub_input = any(entry.client_id == hub_id for entry in model.lineage)
        sample.finished_s = self._get_time()
        sample.attempt_count = transport.attempt_count
        await transport.close()
        if operation.kind == "storm_read" and own_sequence:
            retry = operation._replace(time_s=self._get_time(), kind="storm_retry")
            await self._run_operation(retry, own_sequence)

    def _keep_model(self, client_id: str, model: Model) -> None:
        """Keep a uniform sample of the models (reservoir sampling), and each client's latest version."""
        if model.version == self._get_checker(client_id).get_version_floor(client_id):
            self.received_models[client_id] = replace(model, parameters={}, lineage=model.lineage[:1])
        self._model_count += 1
        if len(self._kept_models) < RECOMPUTED_MODEL_COUNT:
            self._kept_models.append((client_id, model))
        elif (index := self._random.randrange(self._model_count)) < RECOMPUTED_MODEL_COUNT:
            self._kept_models[index] = (client_id, model)

    def _create_transport(self, operation: Operation) -> Transport:
        """Every operation starts without knowledge of failed nodes, like a store that calls rarely."""
        client_id = get_client_id(operation.client_index)
        federation = self._get_checker(client_id).fleet.federation.name
        transport = SlowLinkTransport(
            self._target.endpoints,
            derive_token(self._target, federation, operation.client_index),
            self._target.ca_certificate,
            seed=f"{client_id}/{operation.time_s}" if operation.kind == "retry" else client_id,
            timeout_s=self._workload.timeout_s,
            keep_alive=self._workload.keep_alive and not operation.has_slow_link,
            federation=federation,
        )
        if operation.has_slow_link:
            transport.set_proxies(self._proxies)
        return transport

    async def _request_model(
        self, transport: Transport, operation: Operation, sample: Sample, sequence: int | None
    ) -> Model:
        client_id = get_client_id(operation.client_index)
        fleet = self._get_checker(client_id).fleet
        path = f"/v1/federations/{fleet.federation.name}/clients/{client_id}"
        read = Request("GET", f"{path}/model")
        if operation.kind in ("read", "storm_read"):
            # Half of a storm's clients lost the answer to their last upload, and so lack the current model.
            has_model = operation.kind == "read" or zlib.crc32(client_id.encode()) % 2 == 0
            if has_model and (received := self.received_models.get(client_id)):
                read.etag = format_etag(received.version, received.digest)
            return await self._send_request(transport, client_id, read, sample)
        sequence = sequence or self._choose_sequence(operation)
        payload = fleet.generate_payload(operation.client_index, sequence)
        digest = compute_digest(payload)
        request = Request(
            "PUT",
            f"{path}/uploads/{sequence}?return=model",
            (fleet.schema.header, payload),
            may_be_applied=operation.kind in ("retry", "storm_retry"),
            digest=digest,
        )
        try:
            model = await self._send_request(transport, client_id, request, sample)
        except ModelPendingError as error:
            model = replace(
                await self._send_request(transport, client_id, read, sample), receipt=error.receipt
            )
        self._get_checker(client_id).check_receipt(client_id, sequence, digest, model)
        return model

    def _choose_sequence(self, operation: Operation) -> int:
        """A client's first sequence is in Unix microseconds, so that a run needs no state of an earlier one.

        The later ones are consecutive, like those of the library.
        """
        index = operation.client_index
        if operation.kind != "retry":
            model = self.received_models.get(get_client_id(index))
            previous = self._sequences.get(index) or (model and model.lineage and model.lineage[0].sequence)
            self._sequences[index] = previous + 1 if previous else time.time_ns() // 1000
        return self._sequences[index]

    async def _send_request(
        self, transport: Transport, client_id: str, request: Request, sample: Sample
    ) -> Model:
        received, checker = self.received_models.get(client_id), self._get_checker(client_id)

        def parse_response(response: Response) -> Model:
            sample.endpoint = response.endpoint
            sample.body_bytes = request.size_bytes + len(response.body)
            if received and response.status == 304:
                return received
            try:
                model, _ = parse_model(response.body, client_id, checker.fleet.schema)
            except UnavailableError as error:
                # The transport retries, which would hide the wrong answer.
                checker.violations.append(f"{client_id} at {response.endpoint}: {error}")
                raise
            return model

        version_floor = checker.get_version_floor(client_id)
        model = await transport.send(request, parse_response)
        if model is not received:
            checker.check_model(client_id, model, version_floor)
            self._keep_model(client_id, model)
        return model
