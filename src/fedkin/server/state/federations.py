"""What a node derives from each federation in the ledger: its schema and its attention index."""

import threading
import time
from collections.abc import Iterable

import numpy as np

from fedkin.attention import Attention
from fedkin.attention.table import WRITE_LOCK
from fedkin.compiled.memory import Integers
from fedkin.ledger.client_table import ROW_BYTES, get_offset
from fedkin.ledger.placement.grid import Grid
from fedkin.ledger.records import (
    ATTEMPT_ID_DTYPE,
    CredentialRecord,
    DeletionRecord,
    ErasureRecord,
    ExtensionRecord,
    FederationRecord,
    FenceRecord,
    PartitionRecord,
    PhaseRecord,
    Record,
    SettingsRecord,
)
from fedkin.ledger.replica import Replica
from fedkin.ledger.state import Federation, Upload
from fedkin.protocol.errors import NotFoundError
from fedkin.protocol.schema import Schema
from fedkin.server.holder.codec import FragmentCodec
from fedkin.server.holder.frames import UPLOAD_DTYPE, Uploads
from fedkin.server.state.shapes import FederationShapes

_ADMIN_RECORD_TYPES = (CredentialRecord, ErasureRecord, ExtensionRecord, SettingsRecord, PhaseRecord)


_LATEST_UPLOAD_DTYPE = np.dtype(
    {
        "names": ["key", "upload_id", "client_index"],
        "formats": [UPLOAD_DTYPE["key"], "<i8", "<i4"],
        "offsets": [get_offset("upload", name) for name in ("attempt_id", "upload_id", "client_index")],
        "itemsize": ROW_BYTES,
    }
)


class FederationRuntime:
    """The large parts are created at their first use, so that an idle federation takes little memory."""

    def __init__(self, federation: Federation, grid: Grid) -> None:
        self.federation = federation
        self.federation_id = federation.federation_id
        self.changed_at = time.monotonic()
        """The monotonic time at which this node last loaded it, or applied an administrator's change."""
        self.settings_generation = federation.settings_generation
        """It changes after `attention.settings`, so a thread that reads it first never has older settings."""
        self.excluded_uploads: set[Upload] = set()
        """The unrecoverable uploads whose clients are no candidate neighbors."""
        self._grid = grid
        self._shapes = FederationShapes(federation)
        self._attention: Attention | None = None
        self._attention_lock = threading.Lock()

    @property
    def shapes(self) -> FederationShapes:
        if (shapes := self._shapes).definition is not self.federation.definition:
            shapes = self._shapes = FederationShapes(self.federation)
        return shapes

    @property
    def schema(self) -> Schema:
        """That of the newest shape. No upload is larger, and `get_schema` has an upload's own."""
        return (shapes := self.shapes).get_schema(shapes.newest_index)

    @property
    def codec(self) -> FragmentCodec:
        return FragmentCodec(self._grid, self.schema.size_bytes)

    @property
    def attention(self) -> Attention:
        return self._attention or self._create_attention()

    @property
    def latest_count(self) -> int:
        return self.federation.table.latest_count

    @property
    def latest_uploads(self) -> Uploads:
        """A strided view with the fields of `UPLOAD_DTYPE`, by client index. It has zeros for no upload."""
        table = self.federation.table
        return table.rows[: max(1, table.client_count)].view(_LATEST_UPLOAD_DTYPE)

    def get_schema(self, attempt_id: bytes) -> Schema:
        return (shapes := self.shapes).get_schema(shapes.get_upload_index(attempt_id))

    def copy_latest_uploads(self) -> Uploads:
        uploads = self.latest_uploads.astype(UPLOAD_DTYPE)
        return uploads[uploads["upload_id"] > 0]

    def update_settings(self) -> None:
        with self._attention_lock:
            if self._attention:
                self._attention.settings = self.federation.settings
            self.settings_generation = self.federation.settings_generation

    def exclude_uploads(self, uploads: Iterable[Upload]) -> None:
        """Stop choosing the clients of unrecoverable uploads as neighbors, until they upload again."""
        for upload in uploads:
            with WRITE_LOCK:
                if (client := self.federation.clients.get(upload.client_id)) and client.upload == upload:
                    client.table.profiles.set_inclusion(client.index, False)
                    self.excluded_uploads.add(upload)

    def include_upload(self, upload: Upload) -> None:
        """Undo `exclude_uploads` for an upload that is readable again."""
        with WRITE_LOCK:
            self.excluded_uploads.discard(upload)
            if (client := self.federation.clients.get(upload.client_id)) and client.upload == upload:
                client.table.profiles.set_inclusion(client.index, client.table.can_be_neighbor(client.index))

    def _create_attention(self) -> Attention:
        federation = self.federation
        sketcher = self.shapes.get_sketcher(0)
        with self._attention_lock:
            self._attention = self._attention or Attention(
                federation.settings,
                sketcher,
                lambda index: federation.clients_by_index[index].client_id,
                federation.table.profiles,
            )
            return self._attention


def get_start_positions(uploads: Uploads) -> Integers:
    """Return the log position at which each upload's attempt began."""
    return uploads["key"].view(ATTEMPT_ID_DTYPE)["start_position"].astype(np.int64)


class FederationRegistry:
    def __init__(self, replica: Replica) -> None:
        self.runtimes: dict[str, FederationRuntime] = {}
        self._replica = replica

    def get_runtime(self, name: str) -> FederationRuntime:
        """Raises `NotFoundError` as soon as the federation is deleted."""
        if name not in self.runtimes:
            is_deleted = name in self._replica.state.cluster.deleted_federations
            raise NotFoundError(f"federation {name!r} {'was deleted' if is_deleted else 'does not exist'}")
        return self.runtimes[name]

    def find_runtime(self, federation_id: int) -> FederationRuntime | None:
        """Any thread may call this."""
        federation = self._replica.state.federations_by_id.get(federation_id)
        runtime = self.runtimes.get(federation.name) if federation else None
        return runtime if runtime and runtime.federation_id == federation_id else None

    def rebuild_runtimes(self) -> None:
        for runtime in self.runtimes.values():
            for upload in list(runtime.excluded_uploads):
                runtime.include_upload(upload)
        self.runtimes = {name: self._create_runtime(name) for name in self._replica.state.federations}

    def handle_applied(self, record: Record) -> None:
        if isinstance(record, _ADMIN_RECORD_TYPES) and (changed := self.runtimes.get(record.federation)):
            changed.changed_at = time.monotonic()
        match record:
            case SettingsRecord() | ExtensionRecord() | FenceRecord() | PartitionRecord():
                self.runtimes[record.federation].update_settings()
            case FederationRecord():
                self.runtimes[record.name] = self._create_runtime(record.name)
            case DeletionRecord():
                del self.runtimes[record.federation]

    def _create_runtime(self, name: str) -> FederationRuntime:
        state = self._replica.state
        return FederationRuntime(state.federations[name], state.cluster.grid)
