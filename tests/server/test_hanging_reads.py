"""Holders report that their reads hang, so that no later sync waits for them."""

from fedkin.testing import LocalCluster
from tests.server.test_grid import NODE_COMMAND, Fleet, inject_fault

# Without these timeouts, a blend or a copy that waits for a hanging holder never ends.
WITHOUT_FALLBACK_TIMEOUTS = f"""
import runpy
from fedkin.server.holder import reader
from fedkin.server.sync import assembly
assembly.UPLOAD_TIMEOUT_S = reader.TRANSFER_TIMEOUT_S = 3600
runpy.run_path({NODE_COMMAND[1]!r}, run_name="__main__")
"""


def test_only_the_first_sync_waits_for_holders_whose_reads_hang():
    command = [NODE_COMMAND[0], "-c", WITHOUT_FALLBACK_TIMEOUTS]
    with LocalCluster(7, node_command=command, node_settings={"cache_bytes": 1}) as cluster:
        fleet = Fleet(cluster)
        fleet.sync_all()
        fleet.sync_all()
        with inject_fault(cluster, "freeze_reads", [1, 3, 5]):
            fleet.sync_all()
            fleet.sync_all()
        fleet.audit_models()
