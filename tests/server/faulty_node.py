"""Runs a node with the faults whose names are files beside its configuration. It also counts some calls."""

import contextvars
import sys
import time
from pathlib import Path

import numpy as np
from prometheus_client import Counter

from fedkin.cli import main
from fedkin.cluster.network.peers import PeerError, Peers
from fedkin.ledger.history.store import HistoryStore
from fedkin.ledger.ledger import Ledger
from fedkin.ledger.log.embedded import EmbeddedLog
from fedkin.protocol.errors import UnavailableError
from fedkin.server.holder.catch_up import CatchUp
from fedkin.server.holder.holder import Holder
from fedkin.server.holder.reader import ReadFragments, UploadReader
from fedkin.server.sync import round as round_module
from fedkin.storage import fragments as fragments_module
from fedkin.storage.fragments import FragmentStore

BLENDS = Counter("test_blends", "Blend requests that this node has answered.")
SHARED_BLENDS = Counter("test_shared_blends", "Those of them with several federations.")
PEER_READS = Counter("test_peer_reads", "Requests for fragments, other than those of the catch-up.")
IS_CATCH_UP = contextvars.ContextVar("is_catch_up", default=False)


def has_fault(name):
    return Path(sys.argv[-1]).with_name(name).exists()


def store_batch(*arguments, original=Holder._store_batch):
    while has_fault("delay_frames"):
        time.sleep(0.01)
    time.sleep(0.4 * has_fault("throttle_frames"))
    return 0 if has_fault("drop_frames") else original(*arguments)


def blend_slice(holder, request, original=Holder.blend_slice):
    BLENDS.inc()
    SHARED_BLENDS.inc(not request.may_load)

    def is_delayed(federation_id):
        runtime = holder._context.registry.find_runtime(federation_id)
        return bool(runtime) and has_fault(f"delay_blends_of_{runtime.federation.name}")

    # Like a slow disk, a federation's delay holds up only its own requests. A shared one omits its rows.
    federation_ids = request.federation_ids.tolist()
    while has_fault("delay_blends") or (request.may_load and is_delayed(federation_ids[0])):
        time.sleep(0.01)
    federation_ids = [
        0 if has_fault("decline_blends") or is_delayed(each) else each for each in federation_ids
    ]
    return original(holder, request._replace(federation_ids=np.array(federation_ids)))


async def run_catch_up(catch_up, original=CatchUp.run):
    IS_CATCH_UP.set(True)
    await original(catch_up)


async def request_fragments(*arguments, original=UploadReader.request_fragments):
    if IS_CATCH_UP.get() and has_fault("block_catch_up"):
        raise PeerError("the catch-up is blocked")
    return await original(*arguments)


def start_call(peers, node, request, *arguments, original=Peers.start_call):
    PEER_READS.inc(isinstance(request, ReadFragments) and not IS_CATCH_UP.get())
    return original(peers, node, request, *arguments)


def is_store_full(store, original=FragmentStore.is_full.fget):
    return has_fault("fill_disk") or original(store)


def read_records(segments, *arguments, original=fragments_module.read_records):
    while has_fault("freeze_reads"):
        time.sleep(0.01)
    has_error = has_fault("fail_reads")
    if has_error or has_fault("corrupt_reads"):
        return False, np.full(len(segments), has_error)
    return original(segments, *arguments)


def append_batch(*arguments, original=FragmentStore._append_batch):
    while has_fault("freeze_writes"):
        time.sleep(0.01)
    return original(*arguments)


def read_view(*arguments, original=HistoryStore.read_view):
    while has_fault("freeze_lookups"):
        time.sleep(0.01)
    return original(*arguments)


def inspect_uploads(*arguments, original=round_module._inspect_uploads):
    while has_fault("delay_rounds"):
        time.sleep(0.01)
    time.sleep(0.2 * has_fault("throttle_rounds"))
    return original(*arguments)


def apply_entry(*arguments, original=Ledger._apply_entry):
    return None if has_fault("stall_ledger") else original(*arguments)


async def wait_until_current(*arguments, original=Ledger.wait_until_current):
    if has_fault("fail_barriers"):
        raise UnavailableError("the read barrier is blocked")
    await original(*arguments)


def insert_entry(*arguments, original=EmbeddedLog._insert_entry):
    time.sleep(2 * has_fault("throttle_commits"))
    return original(*arguments)


if __name__ == "__main__":
    Holder._store_batch, Holder.blend_slice, CatchUp.run = store_batch, blend_slice, run_catch_up
    UploadReader.request_fragments, Peers.start_call = request_fragments, start_call
    FragmentStore.is_full = property(is_store_full)
    fragments_module.read_records, FragmentStore._append_batch = read_records, append_batch
    HistoryStore.read_view, round_module._inspect_uploads = read_view, inspect_uploads
    Ledger._apply_entry, Ledger.wait_until_current = apply_entry, wait_until_current
    EmbeddedLog._insert_entry = insert_entry
    main()
