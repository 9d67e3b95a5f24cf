"""What a node derives from each federation in the ledger: its schema and its attention index."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from fedkin.attention import Attention, Sketcher
from fedkin.ledger.imports import CLIENT_DECODER
from fedkin.ledger.records import (
    CredentialRecord,
    DeletionRecord,
    FederationRecord,
    ImportRowsRecord,
    ModelRecord,
    Record,
    SettingsRecord,
    UploadRecord,
)
from fedkin.ledger.replica import Replica
from fedkin.ledger.state import Client, Federation
from fedkin.protocol.errors import NotFoundError
from fedkin.protocol.int8 import create_schema
from fedkin.protocol.schema import Bytes, Schema, view_bytes
from fedkin.storage.erasure import ErasureCode, get_code, get_slice_size

# Longer than every timeout of a blend, a slice load and a repair.
DELETED_RUNTIME_LIFETIME_S = 120.0


@dataclass(frozen=True)
class PayloadLayout:
    """What a worker needs to know about a federation. It never changes."""

    federation: str
    schema: Schema
    sketcher: Sketcher
    node_count: int

    @property
    def slice_size(self) -> int:
        return get_slice_size(self.schema.size_bytes, self.node_count)

    def get_code(self, data_fragment_count: int) -> ErasureCode:
        return get_code(self.schema.size_bytes, self.node_count, data_fragment_count)

    def get_slice(self, payload: Bytes, slice_index: int) -> Bytes:
        data = payload[slice_index * self.slice_size : (slice_index + 1) * self.slice_size]
        return data if len(data) == self.slice_size else np.pad(data, (0, self.slice_size - len(data)))


class FederationRuntime:
    def __init__(self, federation: Federation, node_count: int) -> None:
        self.federation = federation
        self.initial_payload = view_bytes(federation.definition.initial_payload)
        """In the layout of `schema.declared`, under every encoding."""
        declared = Schema(federation.definition.tensors)
        self.schema = create_schema(federation.settings.encoding, declared, self.initial_payload)
        sketcher = Sketcher(self.schema, self.initial_payload)
        self.layout = PayloadLayout(federation.name, self.schema, sketcher, node_count)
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


class FederationRegistry:
    def __init__(self, replica: Replica) -> None:
        self.runtimes: dict[str, FederationRuntime] = {}
        self.on_release: Callable[[str], None] = lambda name: None
        """Called with the name of a deleted federation once `get_runtime` no longer returns it."""
        self._deleted_runtimes: dict[str, FederationRuntime] = {}
        self._replica = replica

    def get_active_runtime(self, name: str) -> FederationRuntime:
        """Return the runtime for a request. Raises `NotFoundError` as soon as the federation is deleted."""
        if name not in self.runtimes:
            is_deleted = name in self._replica.state.cluster.deleted_federations
            raise NotFoundError(f"federation {name!r} {'was deleted' if is_deleted else 'does not exist'}")
        return self.runtimes[name]

    def get_runtime(self, name: str) -> FederationRuntime:
        """Return the runtime for work in progress, which may outlast the deletion of its federation."""
        return self._deleted_runtimes.get(name) or self.get_active_runtime(name)

    def rebuild_runtimes(self) -> None:
        for name in self.runtimes.keys() - self._replica.state.federations.keys():
            self._remove_runtime(name)
        self.runtimes = {name: self._create_runtime(name) for name in self._replica.state.federations}

    def handle_applied(self, record: Record) -> None:
        match record:
            case UploadRecord() | ModelRecord():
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
                self._remove_runtime(record.federation)

    def _remove_runtime(self, name: str) -> None:
        self._deleted_runtimes[name] = self.runtimes.pop(name)
        asyncio.get_running_loop().call_later(DELETED_RUNTIME_LIFETIME_S, self._release_runtime, name)

    def _release_runtime(self, name: str) -> None:
        del self._deleted_runtimes[name]
        self.on_release(name)

    def _create_runtime(self, name: str) -> FederationRuntime:
        state = self._replica.state
        return FederationRuntime(state.federations[name], len(state.cluster.nodes))
