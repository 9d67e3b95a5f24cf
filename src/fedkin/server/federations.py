"""What a node derives from each federation in the ledger: its schema and its attention index."""

from collections.abc import Iterable

import numpy as np

from fedkin.attention import Attention, Sketcher
from fedkin.ledger.placement import WHOLE_FRAGMENT_PART, Placement
from fedkin.ledger.records import (
    CredentialRecord,
    DeletionRecord,
    ErasureRecord,
    FederationRecord,
    ImportRowsRecord,
    ModelRecord,
    Record,
    SettingsRecord,
    UploadRecord,
)
from fedkin.ledger.replica import Replica
from fedkin.ledger.rules.imports import CLIENT_DECODER
from fedkin.ledger.state import Client, Federation, Upload
from fedkin.protocol.errors import NotFoundError
from fedkin.protocol.int8 import create_schema
from fedkin.protocol.schema import Bytes, Schema, view_bytes
from fedkin.storage.erasure import ErasureCode, get_code, get_slice_size


class FederationRuntime:
    def __init__(self, federation: Federation, node_count: int) -> None:
        self.federation = federation
        self.initial_payload = view_bytes(federation.definition.initial_payload)
        """In the layout of `schema.declared`, under every encoding."""
        declared = Schema(federation.definition.tensors)
        self.schema = create_schema(federation.settings.encoding, declared, self.initial_payload)
        sketcher = Sketcher(self.schema, self.initial_payload)
        self.node_count = node_count
        self.slice_size = get_slice_size(
            self.schema.size_bytes, node_count, self.schema.slice_alignment_bytes
        )
        self.attention = Attention(federation.settings, sketcher)
        for client in federation.clients_by_index:
            self.index_client(client)

    def index_client(self, client: Client) -> None:
        """Make the client's latest upload a candidate neighbor, unless its credential is revoked."""
        if not client.upload:
            if client.used_sequences:  # It is erased, and other clients' profiles still link to its row.
                self.attention.erase_client(client.index)
            return
        self.attention.set_profile(client.index, client.profile, client.upload.ordinal)
        if not client.token_hash:
            self.attention.remove_client(client.index)

    def exclude_uploads(self, uploads: Iterable[Upload]) -> None:
        """Stop choosing the clients of unrecoverable uploads as neighbors, until they upload again."""
        for upload in uploads:
            if (client := self.federation.clients[upload.client_id]).upload == upload:
                self.attention.remove_client(client.index)

    def get_code(self, placement: Placement) -> ErasureCode:
        """Return the code of the padded payload."""
        return get_code(self.node_count * self.slice_size, self.node_count, placement.data_fragment_count)

    def split_payload(self, payload: Bytes) -> list[Bytes]:
        """Return the slices: views of `payload`, except those that need padding."""
        size = self.slice_size
        slices = [payload[start : start + size] for start in range(0, self.node_count * size, size)]
        return [
            data if len(data) == size else np.concatenate([data, np.zeros(size - len(data), np.uint8)])
            for data in slices
        ]

    def encode_parts(self, placement: Placement, payloads: list[Bytes]) -> list[list[dict[int, Bytes]]]:
        """Return the parts of each payload, by node."""
        return [self._encode_payload(placement, self.split_payload(payload)) for payload in payloads]

    def _encode_payload(self, placement: Placement, slices: list[Bytes]) -> list[dict[int, Bytes]]:
        parts = [{index: slices[index] for index in indexes} for indexes in placement.slices]
        if placement.has_parity:
            fragments = self.get_code(placement).encode(np.concatenate(slices))
            for node_parts, (_, parity) in zip(parts, fragments, strict=True):
                node_parts[placement.parity_part] = parity
        if not placement.target_mask:
            return [{WHOLE_FRAGMENT_PART: np.concatenate(list(each.values()))} for each in parts]
        return parts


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

    def rebuild_runtimes(self) -> None:
        self.runtimes = {name: self._create_runtime(name) for name in self._replica.state.federations}

    def handle_applied(self, record: Record) -> None:
        match record:
            case UploadRecord() | ModelRecord() | ErasureRecord():
                runtime = self.runtimes[record.federation]
                runtime.index_client(runtime.federation.clients[record.client_id])
            case CredentialRecord():
                runtime = self.runtimes[record.federation]
                for change in record.changes:
                    runtime.index_client(runtime.federation.clients[change.client_id])
            case ImportRowsRecord():
                runtime = self.runtimes[record.federation]
                for row in record.clients:
                    runtime.index_client(
                        runtime.federation.clients_by_index[CLIENT_DECODER.decode(row).index]
                    )
            case SettingsRecord():
                self.runtimes[record.federation].attention.settings = record.settings
            case FederationRecord():
                self.runtimes[record.name] = self._create_runtime(record.name)
            case DeletionRecord():
                del self.runtimes[record.federation]

    def _create_runtime(self, name: str) -> FederationRuntime:
        state = self._replica.state
        return FederationRuntime(state.federations[name], len(state.cluster.nodes))
