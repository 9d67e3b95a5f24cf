"""What applying a record yields: a verdict for its sender, and changes for the next checkpoint."""

import bisect
import struct
from collections.abc import Sequence
from dataclasses import dataclass, field
from enum import Enum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.ledger.packing import UPLOAD_STRUCT, unpack_upload
from fedkin.ledger.rows import MODEL_ROW_DTYPE, UPLOAD_ROW_DTYPE, ModelRows, UploadRows, create_models
from fedkin.ledger.state import Client, Federation, LedgerState, Model, Upload

_UPLOAD_ID_STRUCT = struct.Struct(f"<{UPLOAD_ROW_DTYPE.fields['upload_id'][1]}xq")  # type: ignore[index]


class Verdict(Enum):
    """Every verdict but APPLIED is final: a replay of the record changes nothing either.

    `fedkin.ledger.rules.round_kernel` names a verdict by its index.
    """

    APPLIED = "applied"
    DUPLICATE = "the record was applied before"
    UNKNOWN_TARGET = "the federation, client or node does not exist"
    PREDECESSOR_CHANGED = "the record's expected predecessor is no longer current"
    CREDENTIAL_CHANGED = "the client's credential was rotated or revoked"
    ATTEMPT_EXPIRED = "the attempt began before the attempt horizon"
    NOT_DURABLE = "too few current disks hold a fragment"
    INPUT_EXPIRED = "an input of the model is not retained"
    LIMIT_REACHED = "the limit on the number of federations or clients is reached"
    NOT_ACTIVE = "the federation is not active: it is being moved or restored"
    INVALID = "the record has a value that no node could apply"
    STORAGE_LIMIT = "the federation's uploads have reached its max_storage_bytes"
    MODEL_REPLACED = "a rollback has replaced the model that the upload was trained from"


class AppliedRound(NamedTuple):
    """What a round has added, as the bytes of arrays. They do not change."""

    results: bytearray
    """One byte for each row of the record. See `fedkin.ledger.rules.round_kernel`."""
    upload_rows: bytearray
    model_rows: bytearray
    neighbor_upload_ids: bytearray
    weights: bytearray


class Outcome(NamedTuple):
    verdict: Verdict
    upload: Upload | None = None
    model: Model | None = None
    applied_round: AppliedRound | None = None
    needs_reset: bool = False
    """Whether the record changed so much that data derived from the state must be rebuilt."""
    ends_access: bool = False
    """Whether a node without the record may serve a token or a model that it has ended."""


@dataclass
class Changes:
    """What has changed since the last checkpoint."""

    rounds: list[AppliedRound] = field(default_factory=list)
    """Their uploads, models and clients are not in the other fields."""
    federation_names: set[str] = field(default_factory=set)
    clients: dict[tuple[str, int], Client] = field(default_factory=dict)
    uploads: dict[int, Upload] = field(default_factory=dict)
    expiry_ages_s: dict[int, int] = field(default_factory=dict)
    """By id, for those of `uploads` that had expired before their import."""
    models: list[Model] = field(default_factory=list)
    erased_clients: dict[tuple[str, int], Client] = field(default_factory=dict)
    extended_names: set[str] = field(default_factory=set)
    """The stored definitions of these federations are outdated."""
    imported_names: set[str] = field(default_factory=set)
    """The stored rows of these names belong to deleted federations."""
    audit_entry_ids: set[int] = field(default_factory=set)
    """Added, updated or removed."""
    unhashed_clients: dict[tuple[int, int], Client] = field(default_factory=dict)
    """By federation id and index, those of `clients` that the ledger's digest does not cover yet."""

    def start_import(self, name: str) -> None:
        """Discard the changes of a deleted federation of the same name."""
        self.imported_names.add(name)
        self.clients = {key: client for key, client in self.clients.items() if key[0] != name}
        self.erased_clients = {key: client for key, client in self.erased_clients.items() if key[0] != name}
        self.uploads = {key: upload for key, upload in self.uploads.items() if upload.federation != name}
        self.models = [model for model in self.models if model.federation != name]

    def merge_later(self, later: "Changes") -> None:
        for name in later.imported_names:
            self.start_import(name)
        self.rounds += later.rounds
        self.federation_names |= later.federation_names
        self.audit_entry_ids |= later.audit_entry_ids
        self.extended_names |= later.extended_names
        self.clients |= later.clients
        self.uploads |= later.uploads
        self.expiry_ages_s |= later.expiry_ages_s
        self.models += later.models
        self.erased_clients |= later.erased_clients

    def mark_client_changed(self, federation: Federation, client: Client, position: int) -> None:
        client.changed_round_id = federation.get_round_id(position)
        self.clients[federation.name, client.index] = client
        self.unhashed_clients[federation.federation_id, client.index] = client

    def pop_unhashed_clients(self) -> list[Client]:
        clients, self.unhashed_clients = self.unhashed_clients, {}
        return [clients[key] for key in sorted(clients)]

    def count_uploads(self) -> int:
        return (
            len(self.uploads)
            + sum(len(each.upload_rows) for each in self.rounds) // UPLOAD_ROW_DTYPE.itemsize
        )

    def get_upload_rows(self) -> UploadRows:
        """Return the uploads of `rounds`."""
        return np.frombuffer(b"".join([each.upload_rows for each in self.rounds]), UPLOAD_ROW_DTYPE)

    def get_model_rows(self) -> ModelRows:
        """Return the models of `rounds`."""
        rounds = self.rounds.copy()
        return ModelRows(
            np.frombuffer(b"".join([each.model_rows for each in rounds]), MODEL_ROW_DTYPE),
            np.frombuffer(b"".join([each.neighbor_upload_ids for each in rounds]), np.int64),
            np.frombuffer(b"".join([each.weights for each in rounds]), np.float64),
        )

    def find_uploads(self, state: LedgerState, upload_ids: Sequence[int]) -> list[Upload]:
        """The ids of a round are consecutive, and above those of the earlier rounds."""
        batches, size = [each.upload_rows for each in self.rounds if each.upload_rows], UPLOAD_STRUCT.size
        first_ids, rows = [_UPLOAD_ID_STRUCT.unpack_from(batch)[0] for batch in batches], bytearray()
        for upload_id in upload_ids:
            if count := bisect.bisect_right(first_ids, upload_id):
                offset = (upload_id - first_ids[count - 1]) * size
                rows += batches[count - 1][offset : offset + size]
        uploads = convert_uploads(state, np.frombuffer(rows, UPLOAD_ROW_DTYPE)) if rows else []
        return [*uploads, *filter(None, map(self.uploads.get, upload_ids))]

    def list_client_uploads(self, state: LedgerState, federation: str, client_id: str) -> list[Upload]:
        rows, key = self.get_upload_rows(), (federation, client_id)
        uploads = convert_uploads(state, rows[_match_client(state, rows, *key)])
        return uploads + [
            each for each in self.uploads.copy().values() if (each.federation, each.client_id) == key
        ]

    def list_client_models(self, state: LedgerState, federation: str, client_id: str) -> list[Model]:
        batch, key = self.get_model_rows(), (federation, client_id)
        models = _convert_models(state, batch.select_rows(_match_client(state, batch.rows, *key)))
        return models + [each for each in self.models.copy() if (each.federation, each.client_id) == key]

    def list_clients(self, state: LedgerState) -> list[Client]:
        """Return each changed client of an existing federation once."""
        keys = {(client.table.federation_id, client.index) for client in self.clients.values()}
        models = np.frombuffer(b"".join([each.model_rows for each in self.rounds]), MODEL_ROW_DTYPE)
        for rows in (self.get_upload_rows(), models):
            keys.update(zip(rows["federation_id"].tolist(), rows["client_index"].tolist(), strict=True))
        return [client for client in _find_clients(state, sorted(keys)) if client]


def _find_clients(state: LedgerState, keys: list[tuple[int, int]]) -> list[Client | None]:
    """Each key is a federation id and a client index."""
    return [
        federation.clients_by_index[index]
        if (federation := state.federations_by_id.get(federation_id))
        else None
        for federation_id, index in keys
    ]


def _match_client(state: LedgerState, rows: NDArray[np.void], name: str, client_id: str) -> NDArray[np.int64]:
    federation = state.federations.get(name)
    if not federation or not (client := federation.clients.get(client_id)):
        return np.zeros(0, np.int64)
    return np.flatnonzero(
        (rows["client_index"] == client.index) & (rows["federation_id"] == federation.federation_id)
    )


def convert_uploads(state: LedgerState, rows: UploadRows) -> list[Upload]:
    clients = _find_clients(state, rows[["federation_id", "client_index"]].tolist())
    return [
        unpack_upload(values, client.table.federation, client.client_id)
        for values, client in zip(rows.tolist(), clients, strict=True)
        if client
    ]


def _convert_models(state: LedgerState, batch: ModelRows) -> list[Model]:
    found = _find_clients(state, batch.rows[["federation_id", "client_index"]].tolist())
    if len(clients := [client for client in found if client]) < len(found):
        batch = batch.select_rows(np.array([client is not None for client in found]))
    return create_models(
        batch, [each.table.federation for each in clients], [each.client_id for each in clients]
    )
