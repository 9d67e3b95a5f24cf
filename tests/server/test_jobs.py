"""Three runners that share one counter as their replicated state."""

import asyncio
import contextlib
from collections import Counter
from types import SimpleNamespace

import pytest

from fedkin.cluster.network.peers import PeerStatus
from fedkin.server.runtime import jobs
from fedkin.server.runtime.jobs import Job, JobKey, JobRunner

KEYS = [JobKey("copy", "first"), JobKey("copy", "second")]


class CountingJob(Job):
    progress_timeout_s, retry_delay_s = 0.05, 0.01

    def __init__(self, cluster, node_index, key):
        self.cluster, self.node_index, self.key = cluster, node_index, key
        self.progress_timeout_s = cluster.timeout_s

    def get_progress(self):
        return sum(count for (_, key), count in self.cluster.step_counts.items() if key == self.key)

    def is_pending(self):
        return self.cluster.is_pending

    async def run_step(self):
        while (fault := self.cluster.faults.get((self.node_index, self.key))) == "hang":
            await asyncio.sleep(0.01)
        if fault == "exception":
            raise KeyError("defect")
        if not fault:
            self.cluster.step_counts[self.node_index, self.key] += 1
        return 0.02


@contextlib.asynccontextmanager
async def start_runners(faults, timeout_s=0.05, is_pending=True):
    statuses = dict.fromkeys(range(3), PeerStatus(is_serving=True, has_quorum=True))
    cluster = SimpleNamespace(
        faults=faults, step_counts=Counter(), timeout_s=timeout_s, is_pending=is_pending, keys=list(KEYS)
    )
    cluster.statuses = statuses
    cluster.runners = [
        JobRunner(SimpleNamespace(node_index=index, get_serving_nodes=lambda: statuses)) for index in range(3)
    ]
    async with asyncio.timeout(60), asyncio.TaskGroup() as group:
        tasks = [
            group.create_task(
                runner.run_jobs(
                    "copy", lambda: cluster.keys, lambda key, i=index: CountingJob(cluster, i, key), 0.005
                )
            )
            for index, runner in enumerate(cluster.runners)
        ]
        yield cluster
        for task in tasks:
            task.cancel()


async def wait_until(condition):
    while not condition():
        await asyncio.sleep(0.005)


@pytest.mark.parametrize("fault", ["hang", "exception", "no progress"])
async def test_last_node_advances_a_job_that_the_others_cannot(fault):
    async with start_runners({(0, KEYS[0]): fault, (1, KEYS[0]): fault}) as cluster:
        await wait_until(lambda: min(cluster.step_counts[2, KEYS[0]], cluster.step_counts[0, KEYS[1]]) > 5)
        expected = {KEYS[0]: "KeyError: 'defect'"} if fault == "exception" else {}
        assert cluster.runners[0].get_errors() == expected
        cluster.keys.clear()
        cluster.faults.clear()
        await wait_until(lambda: not cluster.runners[0].get_errors())


async def test_only_the_first_serving_node_runs_a_job_that_advances():
    async with start_runners({}, timeout_s=3600) as cluster:
        await wait_until(lambda: cluster.step_counts[0, KEYS[0]] > 5)
        assert {index for index, _ in cluster.step_counts} == {0}
        del cluster.statuses[0]
        await wait_until(lambda: cluster.step_counts[1, KEYS[0]] > 5)
        assert {index for index, _ in cluster.step_counts} == {0, 1}


async def test_job_that_is_not_pending_is_not_taken_over():
    async with start_runners({(0, KEYS[0]): "hang"}, is_pending=False) as cluster:
        await wait_until(lambda: cluster.step_counts[0, KEYS[1]] > 20)
        assert set(cluster.step_counts) == {(0, KEYS[1])}


async def test_job_returns_to_a_node_that_has_recovered():
    async with start_runners({(0, KEYS[0]): "exception", (2, KEYS[0]): "exception"}) as cluster:
        counts = cluster.step_counts
        await wait_until(lambda: counts[1, KEYS[0]])
        del cluster.faults[0, KEYS[0]]
        previous_count = -1
        while previous_count != counts[1, KEYS[0]]:
            previous_count, target = counts[1, KEYS[0]], counts[0, KEYS[0]] + 10
            await wait_until(lambda target=target: counts[0, KEYS[0]] > target)
        assert not cluster.runners[0].get_errors()


async def test_task_starts_again_after_an_exception(monkeypatch):
    monkeypatch.setattr(jobs, "RETRY_DELAY_S", 0)
    runner, seen_errors = JobRunner(None), []

    async def fail_twice():
        seen_errors.append(runner.get_errors("sampling"))
        if len(seen_errors) < 3:
            raise ExceptionGroup("tasks", [PermissionError("denied")])

    await runner.run_task("sampling", fail_twice)
    assert seen_errors == [{}, *[{JobKey("sampling"): "PermissionError: denied"}] * 2]
    assert not runner.get_errors()
