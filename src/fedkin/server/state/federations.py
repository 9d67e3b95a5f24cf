"""What a node derives from each federation in the ledger: its schema and its attention index."""

import time
from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np

from fedkin.attention import Attention, Sketcher
from fedkin.compiled.memory import Integers
from fedkin.ledger.placement.grid import Grid
from fedkin.ledger.records import (
    ATTEMPT_ID_DTYPE,
    CredentialRecord,
    DeletionRecord,
    ErasureRecord,
    FederationRecord,
    ImportRowsRecord,
    ModelRecord,
    PhaseRecord,
    Record,
    SettingsRecord,
    UploadRecord,
)
from fedkin.ledger.replica import Replica
from fedkin.ledger.rules.imports import CLIENT_DECODER
from fedkin.ledger.state import Client, Federation, Upload
from fedkin.protocol.errors import NotFoundError
from fedkin.protocol.int8 import create_schema
from fedkin.protocol.schema import Schema, view_bytes
from fedkin.server.holder.codec import FragmentCodec
from fedkin.server.holder.frames import UPLOAD_DTYPE, Uploads

_ADMIN_RECORD_TYPES = (CredentialRecord, ErasureRecord, SettingsRecord, PhaseRecord)


class FederationRuntime:
    def __init__(self, federation: Federation, grid: Grid) -> None:
        self.federation = federation
        self.changed_at = time.monotonic()
        """The monotonic time at which this node last loaded it, or applied an administrator's change."""
        self.initial_payload = view_bytes(federation.definition.initial_payload)
        """In the layout of `schema.declared`, under every encoding."""
        declared = Schema(federation.definition.tensors)
        self.schema = create_schema(federation.settings.encoding, declared, self.initial_payload)
        sketcher = Sketcher(self.schema, self.initial_payload, federation.settings.running_statistics or ())
        self.codec = FragmentCodec(grid, self.schema.size_bytes)
        self.federation_id = federation.federation_id
        self.attention = Attention(
            federation.settings, sketcher, lambda index: federation.clients_by_index[index].client_id
        )
        self.settings_generation = federation.settings_generation
        """It changes after `attention.settings`, so a thread that reads it first never has older settings."""
        self.latest_uploads: Uploads = np.zeros(1, UPLOAD_DTYPE)
        """By client index. A client without an upload has zeros."""
        self.latest_count = 0
        self.excluded_uploads: set[Upload] = set()
        """The unrecoverable uploads whose clients are no candidate neighbors."""
        self.index_clients(federation.clients_by_index)

    def index_clients(self, clients: Sequence[Client]) -> None:
        """Make the clients' latest uploads candidate neighbors, unless their credentials are revoked."""
        if (row_count := len(self.federation.clients_by_index)) > len(self.latest_uploads):
            self.latest_uploads = np.concatenate([self.latest_uploads, np.zeros(row_count, UPLOAD_DTYPE)])
        latest = {client.index: (client.upload, client.profile) for client in clients if client.upload}
        if latest:
            uploads, profiles = zip(*latest.values(), strict=True)
            indexes = list(latest)
            self.latest_count += len(indexes) - int(
                np.count_nonzero(self.latest_uploads["upload_id"][indexes])
            )
            self.latest_uploads[indexes] = [
                (upload.attempt_id, upload.upload_id, index)
                for upload, index in zip(uploads, indexes, strict=True)
            ]
            self.attention.set_profiles(indexes, profiles, [upload.ordinal for upload in uploads], uploads)
        for client in clients:
            if client.upload and not client.token_hash:
                self.attention.remove_client(client.index)
            elif not client.upload and client.used_sequences:
                # It is erased, and other clients' profiles still link to its row.
                self.attention.erase_client(client.index)
                self.latest_count -= bool(self.latest_uploads[client.index]["upload_id"])
                self.latest_uploads[client.index] = b"", 0, 0

    def copy_latest_uploads(self) -> Uploads:
        uploads = self.latest_uploads.copy()
        return uploads[uploads["upload_id"] > 0]

    def exclude_uploads(self, uploads: Iterable[Upload]) -> None:
        """Stop choosing the clients of unrecoverable uploads as neighbors, until they upload again."""
        for upload in uploads:
            if (client := self.federation.clients.get(upload.client_id)) and client.upload == upload:
                self.attention.remove_client(client.index)
                self.excluded_uploads.add(upload)

    def include_upload(self, upload: Upload) -> None:
        """Undo `exclude_uploads` for an upload that is readable again."""
        self.excluded_uploads.discard(upload)
        if (client := self.federation.clients.get(upload.client_id)) and client.upload == upload:
            self.index_clients([client])


def get_start_positions(uploads: Uploads) -> Integers:
    """Return the log position at which each upload's attempt began."""
    return uploads["key"].view(ATTEMPT_ID_DTYPE)["start_position"].astype(np.int64)


class FederationRegistry:
    def __init__(self, replica: Replica) -> None:
        self.runtimes: dict[str, FederationRuntime] = {}
        self._replica = replica
        self._changed_clients: defaultdict[FederationRuntime, list[Client]] = defaultdict(list)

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
        self.runtimes = {name: self._create_runtime(name) for name in self._replica.state.federations}

    def handle_applied(self, record: Record) -> None:
        if isinstance(record, _ADMIN_RECORD_TYPES) and (changed := self.runtimes.get(record.federation)):
            changed.changed_at = time.monotonic()
        match record:
            case UploadRecord() | ModelRecord() | ErasureRecord():
                runtime = self.runtimes[record.federation]
                self._changed_clients[runtime].append(runtime.federation.clients[record.client_id])
            case CredentialRecord():
                runtime = self.runtimes[record.federation]
                for change in record.changes:
                    self._changed_clients[runtime].append(runtime.federation.clients[change.client_id])
            case ImportRowsRecord():
                runtime = self.runtimes[record.federation]
                for row in record.clients:
                    self._changed_clients[runtime].append(
                        runtime.federation.clients_by_index[CLIENT_DECODER.decode(row).index]
                    )
            case SettingsRecord():
                runtime = self.runtimes[record.federation]
                runtime.attention.settings = record.settings
                runtime.settings_generation = runtime.federation.settings_generation
            case FederationRecord():
                self.runtimes[record.name] = self._create_runtime(record.name)
            case DeletionRecord():
                del self.runtimes[record.federation]

    def index_changed_clients(self) -> None:
        """Called after each log entry, so that a round's profiles are stored in one call."""
        for runtime, clients in self._changed_clients.items():
            runtime.index_clients(clients)
        self._changed_clients.clear()

    def _create_runtime(self, name: str) -> FederationRuntime:
        state = self._replica.state
        return FederationRuntime(state.federations[name], state.cluster.grid)
