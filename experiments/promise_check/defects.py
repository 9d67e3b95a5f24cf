"""Runs a node or a recorder with one deliberate defect in fedkin.

Usage: python -m experiments.promise_check.defects DEFECT MODULE ARGUMENTS...
"""

import asyncio
import os
import runpy
import sys

import msgspec

from fedkin.attention import attention
from fedkin.client.http import exchange
from fedkin.ledger.ledger import Ledger
from fedkin.ledger.rules import retention
from fedkin.protocol.errors import UploadRefusedError
from fedkin.server.holder.catch_up import CatchUp
from fedkin.server.operations import models, service
from fedkin.server.state.federations import FederationRegistry
from fedkin.server.sync import round as sync_round
from fedkin.server.sync.coordinator import Coordinator
from tests.faults import broken_node


def use_buffered_io():
    """This is no defect. Unlike direct writes, buffered ones need their sync to survive a power loss here."""
    os.O_DIRECT = 0


def skip_segment_syncs():
    use_buffered_io()
    broken_node.acknowledge_before_sync()


def store_on_a_minority():
    """Only nodes 0 and 1 write their fragments."""
    if not sys.argv[-1].endswith(("node-0/node.toml", "node-1/node.toml")):
        broken_node.acknowledge_before_write()
        CatchUp.is_repaired = True


def expire_inputs_of_current_models():
    retention._scan_clients = lambda scan, table, count: setattr(
        scan, "next_client_index", table.client_count
    )


def repeat_version_numbers():
    describe_model = models.describe_model

    def describe_with_even_version(model, inputs):
        return msgspec.structs.replace(describe_model(model, inputs), version=model.version // 2 * 2)

    models.describe_model = service.describe_model = describe_with_even_version


def refuse_late():
    commit_upload = Coordinator.commit_upload

    async def commit_or_wait(*arguments):
        try:
            return await commit_upload(*arguments)
        except UploadRefusedError:
            await asyncio.sleep(5)
            raise

    Coordinator.commit_upload = commit_or_wait


def refuse_after_commit():
    sync = service.SyncService.sync

    async def sync_and_refuse(self, caller, sequence, body):
        reply = await sync(self, caller, sequence, body)
        if caller.client_id.startswith("probe") and caller.client_id.endswith("7"):
            raise UploadRefusedError("refused after the commit")
        return reply

    service.SyncService.sync = sync_and_refuse


def skip_read_barrier():
    wait_until_current = Ledger.wait_until_current

    async def wait_briefly(ledger, timeout_s=None):
        await asyncio.gather(wait_until_current(ledger, 1), return_exceptions=True)

    Ledger.wait_until_current = wait_briefly


def send_sample_count():
    create_headers = exchange._create_headers
    exchange._create_headers = lambda *arguments: create_headers(*arguments) | {"Sample-Count": "412"}


def update_initial_parameters():
    handle_applied = FederationRegistry.handle_applied

    def handle_and_update(registry, record):
        handle_applied(registry, record)
        for runtime in registry.runtimes.values():
            if runtime.latest_count > 100:
                runtime.initial_payload = runtime.initial_payload[::-1].copy()

    FederationRegistry.handle_applied = handle_and_update


def choose_one_neighbor_less():
    """The neighbor is dropped before the weights get their count."""
    select = attention.select_round_neighbors

    def select_fewer(batches):
        for each in batches:
            each.attention.settings = msgspec.structs.replace(each.attention.settings, neighbor_count=31)
        return select(batches)

    attention.select_round_neighbors = sync_round.select_round_neighbors = select_fewer


DEFECTS = {
    plant_defect.__name__: (plant_defect, check_name)
    for plant_defect, check_name in [
        (use_buffered_io, None),
        (skip_segment_syncs, "2 read back at the end"),  # These two are for --loop-disks.
        (store_on_a_minority, "2 read back at the end"),
        (expire_inputs_of_current_models, "2 only old and unused uploads expire"),
        (broken_node.skip_deduplication, "3 one round id and digest per upload"),
        (repeat_version_numbers, "4 one digest and lineage per version"),
        (broken_node.blend_with_equal_weights, "5 the lineage reproduces every bit"),
        (refuse_late, "6 an answer within 5 s without a quorum"),
        (refuse_after_commit, "6 a refused upload does not exist"),
        (skip_read_barrier, "7 a read without a quorum is stale or refused"),
        (send_sample_count, "8 only documented headers"),
        (update_initial_parameters, "9 the initial parameters never change"),
        (broken_node.drop_neighbor_and_renormalize, "10 the weights count every neighbor"),
        (choose_one_neighbor_less, "10 a large group gives neighbor_count neighbors"),
    ]
}
"""By name, the function that plants the defect and a check that must fail."""

if __name__ == "__main__":
    DEFECTS[sys.argv.pop(1)][0]()
    runpy.run_module(sys.argv.pop(1), run_name="__main__")
