"""Runs a node with one deliberate defect. Arguments: the defect's name, then those of `fedkin`."""

import asyncio
import os
import sys

from fedkin.cli import main
from fedkin.ledger import state_machine
from fedkin.protocol.errors import UploadRefusedError
from fedkin.server import service
from fedkin.server.slices import handler
from fedkin.storage.fragments import FragmentStore


def acknowledge_before_write() -> None:
    write = FragmentStore.write

    def write_later(store: FragmentStore, key: bytes, buffers: list, **options: bool) -> asyncio.Future[None]:
        loop = asyncio.get_running_loop()
        loop.call_later(600, lambda: write(store, key, buffers, **options))
        future = loop.create_future()
        future.set_result(None)
        return future

    FragmentStore.write = write_later


def acknowledge_before_sync() -> None:
    """Segments are written but never synced, which survives SIGKILL but not a power loss."""
    sync = os.fsync

    def sync_except_segments(descriptor: int) -> None:
        if "fragments" not in os.readlink(f"/proc/self/fd/{descriptor}").split("/")[-2:]:
            sync(descriptor)

    os.fsync = os.fdatasync = sync_except_segments


def skip_deduplication() -> None:
    state_machine.contains_sequence = service.contains_sequence = lambda boundaries, sequence: False


def refuse_after_commit() -> None:
    sync = service.SyncService.sync

    async def sync_and_refuse(
        self: service.SyncService, caller: object, sequence: int, body: bytes
    ) -> object:
        reply = await sync(self, caller, sequence, body)
        if caller.client_id == "store-3":
            raise UploadRefusedError("refused after the commit")
        return reply

    service.SyncService.sync = sync_and_refuse


def blend_with_equal_weights() -> None:
    blend_range = handler.blend_range

    def blend_equally(schema: object, start: int, inputs: list, weights: list[float], output: object) -> None:
        blend_range(schema, start, inputs, [1 / len(weights)] * len(weights), output)

    handler.blend_range = blend_equally


if __name__ == "__main__":
    globals()[sys.argv.pop(1)]()
    main()
