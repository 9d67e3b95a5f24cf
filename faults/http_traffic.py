"""A simulated client that uses raw HTTP and makes the unusual requests that the promises cover."""

import asyncio
import random
import time
from collections import deque
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from faults.checker import DECLINED_DIFFERENCE, RETRYABLE_ERRORS, STALL_TIMEOUT_S
from faults.history import Completion, Operation, OperationKind
from faults.recorder import REQUEST_TIMEOUT_S, Recorder, Request
from faults.workload import get_payload
from fedkin.protocol.messages import format_etag
from fedkin.protocol.schema import compute_digest

HEDGE_DELAY_S = 1.0
MAX_BACKOFF_S = 0.2


class HttpClient:
    def __init__(self, recorder: Recorder, client_id: str, token: str, seed: int) -> None:
        self.client_id = client_id
        self.sequence = 0
        self._recorder = recorder
        self._token = token
        self._random = random.Random(f"{seed}/{client_id}")
        # A separate generator, so that the use of optional headers changes no other choice of a seed.
        self._variation_random = random.Random(f"{seed}/{client_id}/headers")
        self._versions = [0]
        self._etags: deque[str] = deque(maxlen=2)
        self._node_count = len(recorder.endpoints)

    async def write_once(self) -> None:
        """Run one randomly chosen kind of upload."""
        actions: dict[Callable[[], Awaitable[object]], int] = {
            self.sync: 86,
            self._upload_then_read: 4,
            self._send_to_all_nodes: 2,
            self._send_conflicting_uploads: 2,
            self._lose_acknowledgement: 3,
            self._retry_old_upload: 3,
        }
        await self._random.choices(list(actions), list(actions.values()))[0]()

    async def probe_once(self) -> None:
        """Send a new upload without any retry, so that a refusal stays the only answer to it."""
        await self._send_request(self.create_upload(self._random.choice(["upload", "sync"])))

    async def read_once(self) -> None:
        """Send one randomly chosen read."""
        recent_sequence = max(1, self.sequence - int(self._random.expovariate(0.2)))
        requests = [
            self.create_read("get_model"),
            self.create_read("get_model", version=self._versions[-1]),
            self.create_read("get_status"),
            self.create_read("get_upload", sequence=recent_sequence),
        ]
        if len(self._versions) > 1:
            requests.append(self.create_read("get_lineage", version=self._random.choice(self._versions[1:])))
        request = self._random.choice(requests)
        if request.kind == "get_model" and self._etags and self._variation_random.random() < 0.5:
            request = replace(request, headers={"if-none-match": self._variation_random.choice(self._etags)})
        await self._send_request(request)

    async def sync(self) -> None:
        start_s = time.time()
        operation = await self.send_with_retries(self.create_upload("sync"))
        self._recorder.writer.write_event(
            Completion(
                client_id=self.client_id,
                source="http",
                start_s=start_s,
                end_s=time.time(),
                version=operation.model.version if operation.model else None,
                error=operation.error,
            )
        )

    def create_read(
        self, kind: OperationKind, sequence: int | None = None, version: int | None = None
    ) -> Request:
        return Request(kind, self.client_id, self._token, sequence, version)

    async def send_with_retries(self, request: Request, node_indexes: list[int] | None = None) -> Operation:
        """Try the nodes in turn until one gives a final answer. Slow attempts overlap with later ones."""
        deadline_s = time.monotonic() + 2 * STALL_TIMEOUT_S
        node_indexes = node_indexes or self._random.sample(range(self._node_count), self._node_count)
        attempts: set[asyncio.Task[Operation]] = set()
        attempt_count = 0
        try:
            while True:
                node_index = node_indexes[attempt_count % len(node_indexes)]
                attempts.add(asyncio.create_task(self._send_request(request, node_index)))
                attempt_count += 1
                finished, attempts = await asyncio.wait(
                    attempts, timeout=HEDGE_DELAY_S, return_when=asyncio.FIRST_COMPLETED
                )
                for operation in (task.result() for task in finished):
                    if operation.error not in RETRYABLE_ERRORS or time.monotonic() > deadline_s:
                        return operation
                await asyncio.sleep(min(MAX_BACKOFF_S * attempt_count / self._node_count, 1.0))
        finally:
            for task in attempts:
                task.cancel()
            await asyncio.gather(*attempts, return_exceptions=True)

    def create_upload(self, kind: OperationKind, sequence: int | None = None, variant: int = 0) -> Request:
        if sequence is None:
            sequence = self.sequence = self.sequence + 1
        body = self._recorder.workload.create_body(self.client_id, 2 * sequence + variant)
        return Request(kind, self.client_id, self._token, sequence, body=body)

    async def _send_request(
        self, request: Request, node_index: int | None = None, timeout_s: float = REQUEST_TIMEOUT_S
    ) -> Operation:
        if node_index is None:
            node_index = self._random.randrange(self._node_count)
        coded_request = self._choose_coding(request)
        operation = (await self._recorder.send_request(node_index, coded_request, timeout_s)).operation
        if operation.error == DECLINED_DIFFERENCE:
            operation = (await self._recorder.send_request(node_index, request, timeout_s)).operation
        if operation.model and operation.model.version > self._versions[-1]:
            self._versions.append(operation.model.version)
            self._etags.append(format_etag(operation.model.version, operation.model.digest))
        return operation

    def _choose_coding(self, request: Request) -> Request:
        """Most attempts use the newest base. Others use any earlier one, which may have expired, or none."""
        bases = list(self._recorder.bases[self.client_id].values())
        if not bases or request.kind not in ("upload", "sync", "get_model"):
            return request
        choices = [bases[-1], self._variation_random.choice(bases), None]
        base = self._variation_random.choices(choices, [8, 1, 1])[0]
        return self._recorder.add_base(request, base) if base else request

    async def _upload_then_read(self) -> None:
        await self.send_with_retries(self.create_upload("upload"))
        await self.send_with_retries(self.create_read("get_model"))

    async def _send_to_all_nodes(self) -> None:
        request = self.create_upload("sync")
        await asyncio.gather(
            *(self._send_request(request, index, HEDGE_DELAY_S) for index in range(self._node_count))
        )

    async def _send_conflicting_uploads(self) -> None:
        """Act as two copies of one client, which use one sequence for different parameters."""
        requests = [self.create_upload("sync"), self.create_upload("sync", self.sequence, variant=1)]
        await asyncio.gather(*map(self.send_with_retries, requests))

    async def _lose_acknowledgement(self) -> None:
        """Disconnect during an attempt. Then retry it, or go on to the next sequence."""
        request = self.create_upload("sync")
        await self._send_request(request, timeout_s=self._random.uniform(0.001, 0.03))
        await (self.send_with_retries(request) if self._random.random() < 0.7 else self.sync())

    async def _retry_old_upload(self) -> None:
        if self.sequence:
            sequence = self._random.randint(1, self.sequence)
            request = self.create_upload("sync", sequence, variant=self._random.randrange(2))
            if request.body and self._variation_random.random() < 0.5:
                request = replace(
                    request, headers={"fedkin-digest": compute_digest(get_payload(request.body))}
                )
            await self._send_request(request)
