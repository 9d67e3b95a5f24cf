"""Runs a node with one deliberate defect. Arguments: the defect's name, then those of `fedkin`."""

import itertools
import os
import sys

from msgspec.structs import replace

from fedkin.attention import Attention, Selection, attention
from fedkin.attention.table import UPLOAD_SIZE
from fedkin.cli import main
from fedkin.ledger.rules import rounds
from fedkin.protocol.errors import UploadRefusedError
from fedkin.server.holder import holder
from fedkin.server.operations import service
from fedkin.server.sync import round as sync_round
from fedkin.storage.fragments import FragmentStore


def acknowledge_before_write() -> None:
    FragmentStore.write_batch = lambda store, batch, predecessors=None: None


def acknowledge_before_sync() -> None:
    """Segments are written but never synced, which survives SIGKILL but not a power loss."""
    sync = os.fsync

    def sync_except_segments(descriptor: int) -> None:
        if "segments" not in os.readlink(f"/proc/self/fd/{descriptor}").split("/")[-2:]:
            sync(descriptor)

    os.fsync = os.fdatasync = sync_except_segments


def skip_deduplication() -> None:
    for module in (rounds, service, sync_round):
        module.contains_sequence = lambda boundaries, sequence: False


def refuse_after_commit() -> None:
    sync = service.SyncService.sync

    async def sync_and_refuse(
        self: service.SyncService, caller: object, sequence: int, body: bytes, min_version: int
    ) -> object:
        reply = await sync(self, caller, sequence, body, min_version)
        if caller.client_id == "store-3":
            raise UploadRefusedError("refused after the commit")
        return reply

    service.SyncService.sync = sync_and_refuse


def blend_with_equal_weights() -> None:
    blend_slice = holder.Holder.blend_slice

    def blend_equally(self, request):
        counts = request.rows.input_counts
        return blend_slice(
            self, request._replace(rows=request.rows._replace(weights=(1 / counts).repeat(counts)))
        )

    holder.Holder.blend_slice = blend_equally


def remove_neighbors(change_weights) -> None:
    """Shorten each selection to the length of `change_weights(weights)`, as a node might for a late input."""
    select = attention.select_round_neighbors

    def shorten_selection(selection: Selection) -> Selection:
        if not selection.neighbors:
            return selection
        weights = change_weights(list(selection.weights))
        kept = slice(len(weights) - 1)
        return selection._replace(
            neighbors=selection.neighbors[kept],
            weights=weights,
            neighbor_uploads=selection.neighbor_uploads[: kept.stop * UPLOAD_SIZE],
        )

    attention.select_round_neighbors = sync_round.select_round_neighbors = lambda batches: [
        list(map(shorten_selection, selections)) for selections in select(batches)
    ]


def drop_neighbor() -> None:
    remove_neighbors(lambda weights: weights[:-1])


def drop_neighbor_and_renormalize() -> None:
    remove_neighbors(lambda weights: [weight / sum(weights[:-1]) for weight in weights[:-1]])


def move_neighbor_weight_to_self() -> None:
    remove_neighbors(lambda weights: [weights[0] + weights[-1], *weights[1:-1]])


def drop_all_neighbors_at_times() -> None:
    is_dropped = itertools.cycle([False] * 6 + [True])
    remove_neighbors(lambda weights: [1.0] if next(is_dropped) else weights)


def choose_one_neighbor_less() -> None:
    """The weights then have the count of the shorter lineage."""
    apply_rule = Attention._apply_published_rule
    Attention._apply_published_rule = lambda self, settings, *arguments: apply_rule(
        self, replace(settings, neighbor_count=settings.neighbor_count - 1), *arguments
    )


if __name__ == "__main__":
    globals()[sys.argv.pop(1)]()
    main()
