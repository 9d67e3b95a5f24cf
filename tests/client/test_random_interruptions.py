"""Real clients are killed, cancelled and cut off at seeded points. No parameter set is applied twice."""

import asyncio
import contextlib
import itertools
import multiprocessing
import os
import random
import signal
import sys
import threading
from pathlib import Path

import numpy as np
import pytest

import fedkin.client
from fedkin import AsyncClient, Client, NotFoundError, OutcomeUnknownError, UploadRefusedError

STEP_COUNT = 70
FAULTS = ["kill", "kill", "cancel", "cancel", "lose_response", "cut", "refuse"]
MAX_LINE_COUNT = 1500
"""More than the lines of the library that a sync runs."""

_PROCESSES = multiprocessing.get_context("forkserver")


def create_parameters(index):
    """The rounded mean is `index`, also in `int8`."""
    return {"weights": index + 0.01 * np.random.default_rng(index).standard_normal(1000, np.float32)}


def sync_until_killed(credentials, directory, index, line_count):
    """Kill this process at a line of the library, unless the sync has begun to deliver its result."""
    library_directory, line_counter = str(Path(fedkin.client.__file__).parent), itertools.count(1)

    def trace_line(frame, event, argument):
        if not frame.f_code.co_filename.startswith(library_directory):
            return None
        if frame.f_code.co_name == "set_delivered":
            nonlocal line_count
            line_count = 0
        if event == "line" and next(line_counter) == line_count:
            os.kill(os.getpid(), signal.SIGKILL)
        return trace_line

    threading.settrace(trace_line)
    sys.settrace(trace_line)
    with Client(credentials, directory, timeout_s=120) as client:
        client.sync(create_parameters(index))


async def sync_with_fault(federation, proxy, generator, index):
    """Return whether the caller got the result."""
    fault, fraction, directory = generator.choice(FAULTS), generator.random(), federation.directory
    if fault == "kill":
        arguments = (federation.get_credentials(), directory, index, int(fraction * MAX_LINE_COUNT))
        (process := _PROCESSES.Process(target=sync_until_killed, args=arguments)).start()
        await asyncio.to_thread(process.join)
        assert process.exitcode in (0, -signal.SIGKILL)
        return process.exitcode == 0
    # The fault hits this upload, or the pending one before it.
    proxy.upload_faults = [None] * (fraction < 0.5) + [fault] if fault in ("lose_response", "cut") else []
    proxy.is_refusing, proxy.refuses_after_fault = fault == "refuse", True
    credentials = federation.get_credentials("a", [proxy.endpoint])
    async with AsyncClient(credentials, directory, timeout_s=0.2) as client:
        with contextlib.suppress(TimeoutError, OutcomeUnknownError):
            async with asyncio.timeout(0.03 * fraction if fault == "cancel" else None):
                await client.sync(create_parameters(index))
                return True
    return False


@pytest.mark.parametrize("encoding", ["float32", "int8"])
async def test_each_parameter_set_is_applied_at_most_once(single_node, create_federation, encoding):
    federation = create_federation(single_node, create_parameters(0), encoding=encoding)
    generator, proxy = random.Random(0), federation.create_proxy()
    new_indexes, interrupted, delivered, refused = itertools.count(1), [], set(), set()
    retry_count = 0
    async with AsyncClient(federation.get_credentials(), federation.directory, timeout_s=120) as client:
        for _ in range(STEP_COUNT):
            if generator.random() < 0.15:
                await client.get_model()
            is_retry = generator.random() < 0.5 and bool(interrupted)
            index = interrupted.pop(generator.randrange(len(interrupted))) if is_retry else next(new_indexes)
            retry_count += is_retry
            try:
                is_delivered = await sync_with_fault(federation, proxy, generator, index)
            except UploadRefusedError:
                refused.add(index)
                continue
            delivered.add(index) if is_delivered else interrupted.append(index)
        for index in interrupted:
            await client.sync(create_parameters(index))

    applied = []
    for sequence in range(1, federation.get_status().highest_sequence + 1):
        with contextlib.suppress(NotFoundError):
            applied.append(round(float(federation.get_upload(sequence)["weights"].mean())))
    assert sorted(applied) == sorted({*delivered, *interrupted}) and refused.isdisjoint(applied)
    assert retry_count + len(interrupted) >= 10
