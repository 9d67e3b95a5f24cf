"""A background task that holds no data does not stop its node."""

import pytest

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.server.test_side_failures import sync_model
from tests.server.test_slow_blends import create_patched_command, enroll_client

FAIL_ONCE = """
import pathlib
from fedkin.server import node

def fail_once(original, calls=[]):
    async def run(*arguments):
        calls.append(None)
        if len(calls) == 1:
            raise OSError(24, "Too many open files")
        pathlib.Path({marker!r}).touch()
        await original(*arguments)
    return run

node.{task} = fail_once(node.{task})
"""


@pytest.mark.parametrize(
    "task",
    [
        "SliceCaches.run",
        "StorageUsage.run",
        "UsageReport.run",
        pytest.param(
            "mark_erased_inputs", marks=pytest.mark.xfail(strict=True, reason="no runner has it yet")
        ),
    ],
)
def test_failed_task_is_started_again(tmp_path, task):
    marker_path = tmp_path / "restarted"
    command = create_patched_command(FAIL_ONCE.format(task=task, marker=str(marker_path)))
    with LocalCluster(1, node_command=command) as cluster:
        wait_until(marker_path.exists, "the task runs again")
        sync_model(enroll_client(cluster), 1)
