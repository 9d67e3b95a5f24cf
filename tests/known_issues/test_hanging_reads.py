"""A stall that each sync repeats. journal/bugs/hanging-holders-delay-every-sync.md has the cause."""

import time

import pytest

from fedkin.testing import LocalCluster
from tests.server.test_grid import NODE_COMMAND, Fleet, inject_fault


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each blend first waits for the holders")
def test_only_the_first_sync_waits_for_holders_whose_reads_hang():
    with LocalCluster(7, node_command=NODE_COMMAND, node_settings={"cache_bytes": 1}) as cluster:
        fleet = Fleet(cluster)
        fleet.sync_all()
        fleet.sync_all()
        with inject_fault(cluster, "freeze_reads", [1, 3, 5]):
            fleet.sync_all()
            started_at = time.monotonic()
            fleet.sync_all()
            assert time.monotonic() - started_at < 3
