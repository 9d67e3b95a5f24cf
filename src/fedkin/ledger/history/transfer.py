"""Moves history between nodes: snapshots, the gap that they leave, and repairs.

The functions block, and raise `OSError`, `sqlite3.Error` or `UnavailableError`.
"""

import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedkin.ledger.history.blocks import MAX_ROW_COUNT, decode_block, encode_block
from fedkin.ledger.history.journal import decode_journal, encode_chunks
from fedkin.ledger.history.maintenance import MAX_PIECE_ROWS
from fedkin.ledger.history.piece import DamagedPieceError, Piece, PieceInfo, Section
from fedkin.ledger.history.piece_writer import create_piece_name, iterate_blocks, write_piece
from fedkin.ledger.history.queries import History
from fedkin.ledger.history.rows import MODELS, UPLOADS, Batch, Table
from fedkin.ledger.history.sources import merge_sources
from fedkin.ledger.history.store import Change, HistoryStore, ManifestEdit, View
from fedkin.ledger.history.tail import Chunk, merge_chunks
from fedkin.protocol.errors import UnavailableError


class HistoryGap(msgspec.Struct, frozen=True, array_like=True):
    """A node may lack the receipts in this range of upload ids and the lineages in this range of positions.

    Each range excludes its lower bound.
    """

    after_upload_id: int
    last_upload_id: int
    after_position: int
    last_position: int

    def get_range(self, table: Table) -> tuple[int, int]:
        if table is MODELS:
            return self.after_position, self.last_position
        return self.after_upload_id, self.last_upload_id


class HistoryListing(msgspec.Struct, frozen=True):
    """All that one node has of a gap."""

    pieces: list[PieceInfo]
    journal: bytes


def export_retained_uploads(history: History, last_upload_id: int) -> Iterator[bytes]:
    """Yield the blocks for `import_retained_uploads`, each with rows of one federation."""
    if not history.store.is_loaded:
        raise UnavailableError("this node is installing a snapshot")
    for name in history.store.view.federation_ids:
        pages = (
            Batch(each).select_range(UPLOADS, 0, last_upload_id)
            for each in history.iterate_retained_rows(name)
        )
        yield from map(encode_block, iterate_blocks(UPLOADS, pages, MAX_ROW_COUNT))


def import_retained_uploads(
    store: HistoryStore,
    position: int,
    kept: HistoryGap,
    blocks: Iterable[bytes],
    commit_edit: Callable[[ManifestEdit], None],
) -> None:
    """Drop the rows outside the ranges of `kept`, and add a snapshot's. `commit_edit` installs its state."""

    def commit_snapshot(edit: ManifestEdit) -> None:
        commit_edit(edit)
        store.is_loaded = False

    with store.open_change(commit_snapshot) as change:
        change.has_gap, change.position = True, position
        upload_id, last_position = change.last_earlier_keys
        change.last_earlier_keys = min(upload_id, kept.last_upload_id), min(last_position, kept.last_position)
        batches = (decode_block(UPLOADS.dtype, each) for each in blocks)
        for _, group in itertools.groupby(batches, lambda batch: int(batch.rows["federation_id"][0])):
            for first in group:  # A piece's offsets have 32 bits.
                others = itertools.islice(group, MAX_PIECE_ROWS // MAX_ROW_COUNT - 1)  # noqa: B031
                change.add_piece(UPLOADS, itertools.chain([first], others))
        change.added = [Piece(each.path, replace(each.info, is_provisional=True)) for each in change.added]
        for piece in change.view.list_pieces():
            if piece.last_key > (last_key := kept.get_range(piece.table)[1]):
                change.removed.append(piece)
                try:
                    change.add_piece(piece.table, merge_sources(piece.table, [piece], -1, last_key))
                except DamagedPieceError:
                    change.add_missing_range(piece.info.federation_id, piece.table, piece.first_key, last_key)
        change.chunk = _select_ranges(merge_chunks(change.view.chunks), kept)


def list_history(store: HistoryStore, gap: HistoryGap, *, is_partial: bool) -> HistoryListing:
    """With `is_partial` no node has all rows, so the listing has whatever is intact here."""
    view = store.view
    if (
        not store.is_loaded
        or (view.has_gap and not is_partial)
        or view.position < gap.last_position
        or view.earlier_history
    ):
        raise UnavailableError(f"this node lacks history up to position {gap.last_position}")
    pieces = [
        piece.info
        for piece in view.list_pieces()
        if piece.info.federation_id in view.policies
        and piece.last_key > gap.get_range(piece.table)[0]
        and piece.first_key <= gap.get_range(piece.table)[1]
        and not (is_partial and piece.info.name in store.damaged_names)
    ]
    return HistoryListing(pieces, encode_chunks(_select_ranges(chunk, gap) for chunk in view.chunks))


def import_history(
    store: HistoryStore,
    gap: HistoryGap,
    listing: HistoryListing,
    directory: Path,
    commit_edit: Callable[[ManifestEdit], None] | None,
) -> None:
    """Add the rows of `gap`. `directory` has the synced files of `listing`, on the store's file system.

    `commit_edit` closes the gap. Without it, the listing is partial.
    """
    with store.open_change(commit_edit) as change:
        own_pieces = change.view.list_pieces()
        own_names = {each.info.name for each in own_pieces}
        listed_names = {each.name for each in listing.pieces}
        for info in (each for each in listing.pieces if each.name not in own_names):
            piece = Piece(directory / info.name, info)
            after_key, last_key = gap.get_range(piece.table)
            if after_key < piece.first_key and piece.last_key <= last_key:
                (path := store.directory / info.name).unlink(missing_ok=True)
                path.hardlink_to(piece.path)
                change.added.append(Piece(path, replace(info, is_provisional=False)))
            else:
                change.add_piece(piece.table, piece.iterate_batches(after_key, last_key))
        change.chunk = merge_chunks([decode_journal(listing.journal), *change.view.chunks])
        if commit_edit:
            _close_gap(change, listed_names)


def keep_provisional_pieces(store: HistoryStore, commit_edit: Callable[[ManifestEdit], None]) -> None:
    """`commit_edit` closes a gap that no node can fill."""
    with store.open_change(commit_edit) as change:
        _close_gap(change, {each.info.name for each in change.view.list_pieces()})


def export_piece(
    store: HistoryStore,
    federation_id: int,
    table: Table,
    after_key: int,
    last_key: int,
    path: Path,
    max_row_count: int = MAX_PIECE_ROWS,
) -> int:
    """Write about `max_row_count` rows of a range at most, and return the key up to which all are written.

    Expired and erased models are left out. Without a row, `path` is empty.
    """

    def write_rows(view: View) -> int:
        synced_key = view.position if table is MODELS else view.last_upload_id
        policy = view.policies.get(federation_id)
        if not (store.is_loaded and policy) or view.has_gap or synced_key < last_key:
            raise UnavailableError(f"this node lacks history of {table.name} up to {table.key} {last_key}")
        end_key = last_key

        def iterate_batches() -> Iterator[Batch]:
            nonlocal end_key
            row_count = 0
            for batch in merge_sources(table, view.list_sources(federation_id, table), after_key, last_key):
                if not len((batch := batch.select_range(table, after_key, end_key)).rows):
                    return
                if (row_count := row_count + len(batch.rows)) >= max_row_count:
                    end_key = int(batch.rows[table.key][-1])
                yield batch.select_rows(policy.are_current(table, batch.rows)) if table is MODELS else batch

        if not write_piece(path, create_piece_name(table), table, iterate_batches()):
            path.write_bytes(b"")
        return end_key

    return store.read_view(write_rows)


def list_damaged_ranges(piece: Piece) -> list[tuple[int, int]]:
    """Return the first and the last key of each run of blocks whose rows are unreadable."""
    ranges: list[tuple[int, int]] = []
    try:
        block_ranges = piece.list_key_ranges()
    except DamagedPieceError:
        return [(piece.first_key, piece.last_key)]
    last_index = None
    for index, (first_key, last_key) in enumerate(block_ranges):
        try:
            piece.read_block(Section.ROWS, index)
        except DamagedPieceError:
            ranges.append((ranges.pop()[0] if last_index == index - 1 else first_key, last_key))
            last_index = index
    return ranges


def repair_piece(
    store: HistoryStore, piece: Piece, ranges: Sequence[tuple[int, int]], paths: Sequence[Path]
) -> None:
    """Replace the rows in `ranges`, from `list_damaged_ranges`, by the files that peers have exported."""
    with store.open_change() as change:
        if piece in change.view.list_pieces():
            patches = [Piece(path) for path in paths if path.stat().st_size]
            sources = [_SalvagedPiece(piece, ranges), *patches]
            change.add_piece(piece.table, merge_sources(piece.table, sources))
            change.removed.append(piece)


class _SalvagedPiece(Piece):
    """A piece without its unreadable blocks within `ranges`."""

    def __init__(self, piece: Piece, ranges: Sequence[tuple[int, int]]) -> None:
        super().__init__(piece.path, piece.info)
        self._piece, self._ranges = piece, ranges

    def iterate_batches(self, after_key: int = -1, last_key: int = -1) -> Iterator[Batch]:
        if not self._is_replaced(self.first_key, self.last_key):
            for index, key_range in enumerate(self._piece.list_key_ranges()):
                if not self._is_replaced(*key_range):
                    yield self._piece.read_block(Section.ROWS, index)

    def _is_replaced(self, first_key: int, last_key: int) -> bool:
        return any(start <= first_key and last_key <= end for start, end in self._ranges)


def _close_gap(change: Change, kept_names: set[str]) -> None:
    """The provisional pieces in `kept_names` become ordinary ones, and the others are removed."""
    change.has_gap = False
    for piece in change.view.list_pieces():
        if piece.info.is_provisional:
            change.removed.append(piece)
            if piece.info.name in kept_names:
                change.added.append(Piece(piece.path, replace(piece.info, is_provisional=False)))


def _select_ranges(chunk: Chunk, ranges: HistoryGap) -> Chunk:
    return Chunk(
        *(chunk.get_batch(each).select_range(each, *ranges.get_range(each)) for each in (UPLOADS, MODELS))
    )
