"""Traffic through the real client library, and the faults that can happen to a client."""

import asyncio
import itertools
import multiprocessing
import random
import shutil
import signal
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec

from faults.client_process import create_call, run_sync, should_repeat
from faults.history import Completion, HistoryWriter, Incident, LibraryCall
from faults.processes import join_process, start_process
from faults.recorder import Recorder
from fedkin import AsyncClient, FedkinError
from fedkin.client.credentials import Credentials
from fedkin.client.http.link import SLOW_BYTES_PER_S, Link
from fedkin.client.model import Model
from fedkin.protocol.schema import Parameters

SYNCS_PER_READ = 4
# A fork of a process that has imported the library starts in milliseconds instead of a second.
_PROCESSES = multiprocessing.get_context("forkserver")
_PROCESSES.set_forkserver_preload([run_sync.__module__])


class LibraryClient:
    """An `AsyncClient` whose syncs give the latency that an application sees."""

    def __init__(self, recorder: Recorder, credentials: Credentials, directory: Path) -> None:
        self.client = AsyncClient(credentials, directory / credentials.client_id)
        self._recorder = recorder
        self._client_id = credentials.client_id
        self._nonces = itertools.count()

    async def read_and_sync(self) -> None:
        """Read the model before every `SYNCS_PER_READ`th sync. As many syncs are part of a call of `fit`."""
        nonce = next(self._nonces)
        if nonce % SYNCS_PER_READ == 1:
            calls = await self._repeat_call(self.client.get_model)
            if calls[-1].error:
                write_sync(self._recorder.writer, calls)  # A read that fails on every retry fails its sync.
            else:
                for call in calls:
                    self._recorder.writer.write_event(call)
        parameters = self._recorder.workload.create_parameters(self._client_id, nonce)
        if nonce % SYNCS_PER_READ == 2:
            calls = await self._repeat_call(lambda: self._fit_model(parameters))
        else:
            calls = await self._repeat_call(lambda: self.client.sync(parameters))
        write_sync(self._recorder.writer, calls)

    async def _fit_model(self, parameters: Parameters) -> Model:
        if self._recorder.workload.newest_index:
            await self.client.select_shape(parameters)
        return await self.client.fit(lambda *_: parameters, lambda *_: 0.0, 10, new_row_count=2)

    async def _repeat_call(self, create_request: Callable[[], Awaitable[Model]]) -> list[LibraryCall]:
        calls = [await self._record_call(create_request())]
        while should_repeat(calls):
            calls.append(await self._record_call(create_request()))
        return calls

    async def _record_call(self, call: Awaitable[Model]) -> LibraryCall:
        start_s = time.time()
        try:
            return create_call(self._client_id, start_s, await call)
        except FedkinError as error:
            return create_call(self._client_id, start_s, error)


def write_slow_link(state_directory: Path) -> None:
    """The library then sends differences, until it measures a body of `MIN_SAMPLE_BYTES` or more."""
    state_directory.mkdir()
    (state_directory / "link.json").write_bytes(msgspec.json.encode(Link(SLOW_BYTES_PER_S)))


def write_sync(writer: HistoryWriter, calls: list[LibraryCall]) -> None:
    """Write the calls of one sync that raised, and its completion."""
    for call in calls:
        if call.error:
            writer.write_event(call)
    writer.write_event(
        Completion(
            client_id=calls[0].client_id,
            source="library",
            start_s=calls[0].start_s,
            end_s=calls[-1].end_s,
            version=calls[-1].version,
            error=calls[-1].error,
        )
    )


class FaultyClient:
    """A client in child processes. It is killed, loses its state, runs twice and returns to older state."""

    def __init__(self, recorder: Recorder, credentials: Credentials, directory: Path, seed: int) -> None:
        self._recorder = recorder
        self._random = random.Random(seed)
        self._state_directory = directory / credentials.client_id
        self._credentials = credentials
        self._nonces = itertools.count()
        self.line_count = 0
        """The number of lines of the library that the last complete sync executed."""

    async def inject_fault(self) -> None:
        """Inject one randomly chosen fault, then sync."""
        if self.line_count:
            actions = [self.kill_during_sync, self.lose_state, self.run_two_copies]
            await self._random.choices(actions, [6, 1, 1])[0]()
        await self.sync()

    async def kill_during_sync(self, line_count: int | None = None) -> None:
        await self._run_process(self._state_directory, line_count or self._random.randint(1, self.line_count))

    async def lose_state(self) -> None:
        shutil.rmtree(self._state_directory)

    async def run_two_copies(self) -> None:
        """Sync from two copies of the state at once. The original then falls one more sync behind."""
        copy_directory = self._state_directory.with_suffix(".copy")
        shutil.copytree(self._state_directory, copy_directory)
        await asyncio.gather(self._run_process(copy_directory, 0), self.sync())
        await self._run_process(copy_directory, 0)
        shutil.rmtree(copy_directory)

    async def sync(self) -> None:
        await self._run_process(self._state_directory, 0)

    async def _run_process(self, state_directory: Path, kill_after_line_count: int) -> None:
        parameters = self._recorder.workload.create_parameters(
            self._credentials.client_id, next(self._nonces)
        )
        receiver, sender = _PROCESSES.Pipe(duplex=False)
        with receiver, sender:
            arguments = (self._credentials, state_directory, parameters, kill_after_line_count, sender)
            process = _PROCESSES.Process(target=run_sync, args=arguments, daemon=True)
            await asyncio.to_thread(start_process, process)
            await asyncio.to_thread(join_process, process)
            if process.exitcode == 0:
                calls, line_count = receiver.recv()
                write_sync(self._recorder.writer, calls)
                self.line_count = min(line_count, self.line_count or line_count)
            elif process.exitcode != -signal.SIGKILL:
                message = f"the process of {self._credentials.client_id} exited with {process.exitcode}"
                self._recorder.writer.write_event(Incident(time_s=time.time(), message=message))
