"""The set of the history's files, and its changes. The ledger's database commits each one with the state."""

import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple, Protocol, TypeVar

import msgspec
import structlog

from fedkin.ledger.history.journal import Journal, append_chunks, decode_journal, read_journal
from fedkin.ledger.history.piece import DamagedPieceError, Piece, PieceInfo
from fedkin.ledger.history.piece_writer import create_piece_name, get_expiry_keys, write_piece
from fedkin.ledger.history.policy import Policy
from fedkin.ledger.history.rows import MAX_KEY, Batch, Integers, Rows, Table
from fedkin.ledger.history.sources import Source
from fedkin.ledger.history.tail import Chunk, ChunkSource, add_chunk
from fedkin.ledger.history.update import HistoryUpdate
from fedkin.protocol.files import create_directory, list_paths, sync_directory

ResultT = TypeVar("ResultT")

_logger = structlog.get_logger()


class Manifest(msgspec.Struct, frozen=True, array_like=True):
    journal: Journal = Journal()
    piece_sum: int = 0
    """It reveals a missing or outdated entry in the list of pieces."""
    unconverted_rows: tuple[int, int] | None = None
    """The progress of `EarlierHistory`, or None if there is none."""
    position: int | None = None
    """Of the state, from the first checkpoint on. It reveals a copy with pages of different times."""
    last_earlier_keys: tuple[int, int] = (MAX_KEY, MAX_KEY)
    """The upload id and the position above which a snapshot has dropped the rows of `EarlierHistory`."""


class ManifestEdit(NamedTuple):
    manifest: Manifest
    added: Sequence[PieceInfo] = ()
    removed_names: Sequence[str] = ()


class EarlierHistory(Protocol):
    """The rows that an earlier release has stored, until all are converted."""

    path: Path

    def list_sources(self, view: "View", federation_id: int, table: Table) -> list[Source]: ...

    def can_use_reserve(self) -> bool: ...

    def convert_rows(self, change: "Change") -> None: ...


@dataclass(frozen=True)
class View:
    """The history at one checkpoint. Nothing in it changes."""

    position: int = 0
    last_upload_id: int = 0
    policies: Mapping[int, Policy] = field(default_factory=dict)
    """By federation id. Rows with any other id belong to a deleted federation."""
    federation_ids: Mapping[str, int] = field(default_factory=dict)
    pieces: Mapping[tuple[int, str], Sequence[Piece]] = field(default_factory=dict)
    """By federation id and table, sorted by their last keys."""
    chunks: tuple[Chunk, ...] = ()
    manifest: Manifest = field(default_factory=Manifest)
    earlier_history: EarlierHistory | None = None
    has_gap: bool = False
    has_all_models: bool = False
    """Whether `Source.list_input_ids` covers every lineage. Only the maintenance sets it, in its own copy."""

    def list_pieces(self) -> list[Piece]:
        return [piece for pieces in self.pieces.values() for piece in pieces]

    def list_sources(self, federation_id: int, table: Table) -> list[Source]:
        """Return the oldest first."""
        chunks = (each for each in self.chunks if federation_id in each.federation_ids)
        return [
            *(self.earlier_history.list_sources(self, federation_id, table) if self.earlier_history else ()),
            *self.pieces.get((federation_id, table.name), ()),
            *(ChunkSource(chunk, table, federation_id) for chunk in chunks),
        ]


@dataclass
class Change:
    """A change of the files that is being prepared. See `HistoryStore.open_change`."""

    directory: Path
    view: View
    unconverted_rows: tuple[int, int] | None
    last_earlier_keys: tuple[int, int]
    has_gap: bool
    added: list[Piece] = field(default_factory=list)
    removed: list[Piece] = field(default_factory=list)
    position: int | None = None
    """Of the snapshot that is committed with the change."""
    chunk: Chunk | None = None
    """If set, it replaces `view.chunks`, in a new journal."""
    pause: Callable[[], None] = lambda: None
    """It is called between small parts of the work."""

    def add_piece(
        self,
        table: Table,
        batches: Iterable[Batch],
        compute_expiry_keys: Callable[[Rows], Integers] = get_expiry_keys,
    ) -> None:
        name = create_piece_name(table)
        if piece := write_piece(self.directory / name, name, table, batches, compute_expiry_keys, self.pause):
            self.added.append(piece)

    def add_missing_range(self, federation_id: int, table: Table, first_key: int, last_key: int) -> None:
        """Add a piece without a file, which is repaired like any damaged one."""
        name, position = create_piece_name(table), self.view.position
        info = PieceInfo(name, federation_id, table.name, 0, first_key, last_key, position, position)
        self.added.append(Piece(self.directory / name, info))


class HistoryStore:
    """Any thread may read `view`."""

    def __init__(
        self, directory: Path, write_lock: threading.Lock, commit_edit: Callable[[ManifestEdit], None]
    ) -> None:
        """`commit_edit` is called with `write_lock` held."""
        self.directory = directory
        self.view = View()
        self.damaged_names: set[str] = set()
        self.has_unlisted_files = True
        self.needs_new_journal = False
        """Whether the journal is damaged, or ends with the rows of an interrupted checkpoint."""
        self.is_loaded = False
        """Whether `view` has the policies of the synced state."""
        self._write_lock = write_lock
        self._commit_edit = commit_edit
        self._change_lock = threading.Lock()
        self._frozen_chunk_count = 0

    def load_files(
        self, manifest: Manifest, infos: Sequence[PieceInfo], earlier_history: EarlierHistory | None
    ) -> None:
        """Raises `OSError` or `ValueError`. No piece is opened."""
        if _sum_pieces(infos) != manifest.piece_sum:
            raise ValueError("the list of history files differs from its checksum")
        chunks = add_chunk((), decode_journal(read_journal(self.directory, manifest.journal)))
        pieces = _edit_pieces({}, [Piece(self.directory / info.name, info) for info in infos], [])
        self.view = View(pieces=pieces, chunks=chunks, manifest=manifest, earlier_history=earlier_history)
        self.damaged_names = {each.name for each in infos if not each.row_count}
        if name := manifest.journal.name:
            self.needs_new_journal = (self.directory / name).stat().st_size > manifest.journal.size_bytes

    def load_policies(self, update: HistoryUpdate, *, has_gap: bool) -> None:
        """`update` describes the whole state, and has no rows. Raises `ValueError`."""
        with self._write_lock:
            if self.view.manifest.position not in (None, update.position):
                raise ValueError("the list of history files belongs to another checkpoint")
            self.view, self.is_loaded = (
                _apply_policies(replace(self.view, policies={}, has_gap=has_gap), update),
                True,
            )

    def close(self) -> None:
        with self._change_lock:
            self.is_loaded = False

    @contextmanager
    def append_update(self, update: HistoryUpdate) -> Iterator[ManifestEdit]:
        """Sync the rows of a checkpoint. The caller holds the write lock, and commits the yielded edit."""
        view, chunk, count = self.view, Chunk(update.uploads, update.models), self._frozen_chunk_count
        try:
            journal = append_chunks(self.directory, view.manifest.journal, [chunk])
            manifest = msgspec.structs.replace(view.manifest, journal=journal, position=update.position)
            yield ManifestEdit(manifest)
        except BaseException:
            self.has_unlisted_files |= not view.manifest.journal.name
            raise
        chunks = view.chunks[:count] + add_chunk(view.chunks[count:], chunk)
        self.view = _apply_policies(replace(view, chunks=chunks, manifest=manifest), update)

    @contextmanager
    def open_change(self, commit_edit: Callable[[ManifestEdit], None] | None = None) -> Iterator[Change]:
        """Commit the change at the end of the block. Changes exclude each other, but no checkpoint."""
        with self._change_lock:
            create_directory(self.directory)
            with self._write_lock:
                view, manifest = self.view, self.view.manifest
                change = Change(
                    self.directory, view, manifest.unconverted_rows, manifest.last_earlier_keys, view.has_gap
                )
                self._frozen_chunk_count = len(self.view.chunks)
            try:
                yield change
                is_converted = change.unconverted_rows != change.view.manifest.unconverted_rows
                if commit_edit or change.added or change.removed or change.chunk or is_converted:
                    self._commit_change(change, commit_edit or self._commit_edit)
            except BaseException as error:
                self.has_unlisted_files = True
                if isinstance(error, DamagedPieceError):
                    self.report_damage(error)
                raise
            finally:
                self._frozen_chunk_count = 0

    def read_view(self, read: Callable[[View], ResultT]) -> ResultT:
        """Call `read`, and again with a later view if a change has deleted one of its files meanwhile."""
        while True:
            view = self.view
            try:
                return read(view)
            except DamagedPieceError as error:
                if self.report_damage(error) or view.pieces is self.view.pieces:
                    raise

    def report_damage(self, error: DamagedPieceError) -> bool:
        """Return whether the file is a current piece."""
        # It is added first, since a concurrent change discards the name only after its new view.
        name, is_new = error.path.name, error.path.name not in self.damaged_names
        self.damaged_names.add(name)
        if not (is_current := any(each.info.name == name for each in self.view.list_pieces())):
            self.damaged_names.discard(name)
        elif is_new:
            _logger.error("history_damaged", cause=str(error))
        return is_current

    def list_damaged_pieces(self) -> list[Piece]:
        pieces = self.view.list_pieces() if self.damaged_names else []
        return [each for each in pieces if each.info.name in self.damaged_names]

    def remove_unlisted_files(self) -> None:
        """Delete what an interrupted change has left."""
        with self._change_lock:
            with self._write_lock:
                names = {each.info.name for each in self.view.list_pieces()} | {
                    self.view.manifest.journal.name
                }
                if self.view.earlier_history:
                    names.add(self.view.earlier_history.path.name)
                paths = [path for path in list_paths(self.directory) if path.name not in names]
                self.has_unlisted_files = False
            try:
                for path in filter(Path.is_file, paths):
                    path.unlink()
            except OSError:
                self.has_unlisted_files = True
                raise

    def _commit_change(self, change: Change, commit_edit: Callable[[ManifestEdit], None]) -> None:
        added, removed = [each.info for each in change.added], [each.info for each in change.removed]
        obsolete_names = {each.name for each in removed} - {each.name for each in added}
        if added:
            sync_directory(self.directory)
        journal = append_chunks(self.directory, Journal(), [change.chunk]) if change.chunk else Journal()
        with self._write_lock:
            view, chunks = self.view, self.view.chunks
            if change.chunk:
                later_chunks = chunks[len(change.view.chunks) :]
                journal = append_chunks(self.directory, journal, later_chunks)
                chunks = add_chunk((), change.chunk) + later_chunks
                obsolete_names |= {view.manifest.journal.name} - {""}
            else:
                journal = view.manifest.journal
            if view.earlier_history and not change.unconverted_rows:
                obsolete_names.add(view.earlier_history.path.name)
                _logger.info("history_converted")
            piece_sum = view.manifest.piece_sum ^ _sum_pieces([*added, *removed])
            position = change.position or view.manifest.position
            manifest = Manifest(
                journal, piece_sum, change.unconverted_rows, position, change.last_earlier_keys
            )
            commit_edit(ManifestEdit(manifest, added, [each.name for each in removed]))
            self.view = replace(
                view,
                pieces=_edit_pieces(view.pieces, change.added, change.removed),
                chunks=chunks,
                manifest=manifest,
                has_gap=change.has_gap,
                earlier_history=view.earlier_history if change.unconverted_rows else None,
            )
        self.damaged_names -= obsolete_names
        self.damaged_names.update(each.name for each in added if not each.row_count)
        for name in obsolete_names:
            with suppress(FileNotFoundError):
                (self.directory / name).unlink()


def _sum_pieces(infos: Iterable[PieceInfo]) -> int:
    total = 0
    for info in infos:
        total ^= int(info.name[:15], 16)
    return total


def _edit_pieces(
    pieces: Mapping[tuple[int, str], Sequence[Piece]], added: list[Piece], removed: list[Piece]
) -> dict[tuple[int, str], Sequence[Piece]]:
    get_key, removed_names = (
        attrgetter("info.federation_id", "info.table"),
        {each.info.name for each in removed},
    )
    edited = {
        key: [each for each in pieces.get(key, ()) if each.info.name not in removed_names]
        for key in set(map(get_key, added + removed))
    }
    for piece in added:
        edited[get_key(piece)].append(piece)
    for group in edited.values():
        group.sort(key=attrgetter("last_key", "first_key"))
    return {key: group for key, group in {**pieces, **edited}.items() if group}


def _apply_policies(view: View, update: HistoryUpdate) -> View:
    policies = {}
    for federation_id in update.federation_ids.values():
        previous, policy = view.policies.get(federation_id), update.policies.get(federation_id)
        if previous and policy:
            erasures = {**previous.erasures, **policy.erasures} if policy.erasures else previous.erasures
            policy = replace(policy, erasures=erasures)
        policies[federation_id] = policy or view.policies[federation_id]
    return replace(
        view,
        position=update.position,
        last_upload_id=update.last_upload_id,
        policies=policies,
        federation_ids=update.federation_ids,
    )
