"""The deterministic state machine that every node applies to the log. It does no I/O."""

from dataclasses import dataclass, field
from enum import Enum
from typing import NamedTuple

from fedkin.ledger import retention
from fedkin.ledger.durability import get_quorum_value, is_durable
from fedkin.ledger.records import (
    Blend,
    CredentialRecord,
    DeletionRecord,
    FederationRecord,
    IncarnationRecord,
    InitialChunkRecord,
    ModelRecord,
    ProgressRecord,
    Record,
    SettingsRecord,
    UploadRecord,
    get_start_position,
)
from fedkin.ledger.sequences import add_sequence, contains_sequence
from fedkin.ledger.state import (
    Client,
    Federation,
    FederationDefinition,
    InitialChunks,
    LedgerState,
    Model,
    NodeState,
    TimeMark,
    Upload,
)
from fedkin.protocol.schema import compute_digest

_ARRAY_ITEM_BYTES = 8


class Verdict(Enum):
    """Every verdict but APPLIED is final: a replay of the record changes nothing either."""

    APPLIED = "applied"
    DUPLICATE = "the record was applied before"
    UNKNOWN_TARGET = "the federation, client or node does not exist"
    PREDECESSOR_CHANGED = "the record's expected predecessor is no longer current"
    CREDENTIAL_CHANGED = "the client's credential was rotated or revoked"
    ATTEMPT_EXPIRED = "the attempt began before the attempt horizon"
    NOT_DURABLE = "too few current disks hold a fragment"
    INPUT_EXPIRED = "an input of the model is not retained"


class Outcome(NamedTuple):
    verdict: Verdict
    upload: Upload | None = None
    model: Model | None = None
    displaced_upload: Upload | None = None


@dataclass
class Changes:
    """What has changed since the last checkpoint."""

    federation_names: set[str] = field(default_factory=set)
    clients: dict[tuple[str, int], Client] = field(default_factory=dict)
    uploads: dict[int, Upload] = field(default_factory=dict)
    models: list[Model] = field(default_factory=list)


class StateMachine:
    def __init__(self, state: LedgerState) -> None:
        self.state = state
        self.changes = Changes()

    def apply(self, position: int, record: Record) -> Outcome:
        self.state.cluster.position = position
        match record:
            case UploadRecord():
                return self._apply_upload(record)
            case ModelRecord():
                return self._apply_model(record)
            case ProgressRecord():
                return Outcome(self._apply_progress(record))
            case CredentialRecord():
                return Outcome(self._apply_credentials(record))
            case InitialChunkRecord():
                return Outcome(self._apply_initial_chunk(record))
            case FederationRecord():
                return Outcome(self._apply_federation(record))
            case DeletionRecord():
                return Outcome(self._apply_deletion(record))
            case SettingsRecord():
                return Outcome(self._apply_settings(record))
            case IncarnationRecord():
                return Outcome(self._apply_incarnation(record))

    def _apply_upload(self, record: UploadRecord) -> Outcome:
        cluster = self.state.cluster
        federation = self.state.federations.get(record.federation)
        if not federation or not (client := federation.clients.get(record.client_id)):
            return Outcome(Verdict.UNKNOWN_TARGET)
        if contains_sequence(client.used_sequences, record.sequence):
            return Outcome(Verdict.DUPLICATE)
        if record.credential_generation != client.credential_generation:
            return Outcome(Verdict.CREDENTIAL_CHANGED)
        if self._is_expired(record.attempt_id):
            return Outcome(Verdict.ATTEMPT_EXPIRED)
        holder_count = sum(
            record.holder_incarnations.get(index) == node.incarnation
            for index, node in enumerate(cluster.nodes)
        )
        if not is_durable(len(cluster.nodes), holder_count, record.data_fragment_count):
            return Outcome(Verdict.NOT_DURABLE)

        cluster.last_upload_id += 1
        ordinal = cluster.upload_counts[federation.name] = cluster.upload_counts.get(federation.name, 0) + 1
        upload = Upload(
            cluster.last_upload_id,
            federation.name,
            client.client_id,
            record.sequence,
            cluster.position,
            record.digest,
            record.attempt_id,
            record.data_fragment_count,
            ordinal,
            record.received_at_s,
        )
        client.used_sequences = add_sequence(client.used_sequences, record.sequence)
        self.changes.uploads[upload.upload_id] = upload
        self.changes.clients[federation.name, client.index] = client
        displaced_upload = client.upload
        if displaced_upload and displaced_upload.sequence > upload.sequence:
            return Outcome(Verdict.APPLIED, upload)
        client.upload, client.profile = upload, record.profile
        model = self._add_model(federation, client, upload, record.blend) if record.blend else None
        return Outcome(Verdict.APPLIED, upload, model, displaced_upload)

    def _apply_model(self, record: ModelRecord) -> Outcome:
        federation = self.state.federations.get(record.federation)
        if not federation or not (client := federation.clients.get(record.client_id)) or not client.upload:
            return Outcome(Verdict.UNKNOWN_TARGET)
        if (client.version, client.upload.upload_id) != (record.expected_version, record.expected_upload_id):
            return Outcome(Verdict.PREDECESSOR_CHANGED)
        if not (model := self._add_model(federation, client, client.upload, record.blend)):
            return Outcome(Verdict.INPUT_EXPIRED)
        client.profile = record.profile
        self.changes.clients[federation.name, client.index] = client
        return Outcome(Verdict.APPLIED, model=model)

    def _add_model(
        self, federation: Federation, client: Client, upload: Upload, blend: Blend
    ) -> Model | None:
        """Assign the next version, unless an input is uncommitted or expired."""
        cluster = self.state.cluster
        if not self._pin_inputs(federation, blend):
            return None
        client.model = Model(
            federation.name, client.client_id, client.version + 1, cluster.position, upload.upload_id, blend
        )
        self.changes.models.append(client.model)
        return client.model

    def _pin_inputs(self, federation: Federation, blend: Blend) -> bool:
        """Return whether `blend` has one weight for each input, and every neighbor upload is retained.

        If so, they are added to a running expiry scan, which may have passed the model's client already.
        """
        neighbor_count, remainder = divmod(len(blend.neighbor_upload_ids), _ARRAY_ITEM_BYTES)
        if remainder or len(blend.weights) != (1 + neighbor_count) * _ARRAY_ITEM_BYTES:
            return False
        upload_ids = memoryview(blend.neighbor_upload_ids).cast("q").tolist()
        if not upload_ids:
            return True
        if max(upload_ids) > self.state.cluster.last_upload_id:
            return False
        scan = self.state.cluster.expiry_scans.get(federation.name)
        upload_horizon = (scan or federation.retention).upload_horizon
        if min(upload_ids) > upload_horizon:
            return True
        old_ids = [upload_id for upload_id in upload_ids if upload_id <= upload_horizon]
        if not all(map(federation.retention.is_retained, old_ids)):
            return False
        if scan:
            scan.new_input_ids += old_ids
        return True

    def _apply_credentials(self, record: CredentialRecord) -> Verdict:
        if not (federation := self.state.federations.get(record.federation)):
            return Verdict.UNKNOWN_TARGET
        for change in record.changes:
            client = federation.clients.get(change.client_id)
            if change.expected_generation != (client.credential_generation if client else 0):
                return Verdict.PREDECESSOR_CHANGED
        for change in record.changes:
            if change.client_id not in federation.clients:
                federation.add_client(Client(change.client_id, len(federation.clients), None, 0))
            client = federation.clients[change.client_id]
            client.token_hash = change.token_hash
            client.credential_generation += 1
            self.changes.clients[federation.name, client.index] = client
        return Verdict.APPLIED

    def _apply_initial_chunk(self, record: InitialChunkRecord) -> Verdict:
        cluster = self.state.cluster
        if record.attempt_id not in cluster.initial_chunks and self._is_expired(record.attempt_id):
            return Verdict.ATTEMPT_EXPIRED
        chunks = cluster.initial_chunks.setdefault(record.attempt_id, InitialChunks(0))
        chunks.last_position, chunks.by_offset[record.offset] = cluster.position, record.data
        return Verdict.APPLIED

    def _apply_federation(self, record: FederationRecord) -> Verdict:
        chunks = self.state.cluster.initial_chunks.pop(record.attempt_id, InitialChunks(0)).by_offset
        if record.name in self.state.federations or record.name in self.state.cluster.deleted_federations:
            return Verdict.DUPLICATE
        payload = b"".join(chunks[offset] for offset in sorted(chunks))
        if compute_digest(payload) != record.initial_digest:
            return Verdict.ATTEMPT_EXPIRED
        definition = FederationDefinition(record.name, record.tensors, record.initial_digest, payload)
        self.state.federations[record.name] = Federation(definition, record.settings)
        self.changes.federation_names.add(record.name)
        return Verdict.APPLIED

    def _apply_deletion(self, record: DeletionRecord) -> Verdict:
        if not self.state.federations.pop(record.federation, None):
            return Verdict.UNKNOWN_TARGET
        cluster = self.state.cluster
        cluster.deleted_federations.append(record.federation)
        cluster.upload_counts.pop(record.federation, None)
        cluster.expiry_scans.pop(record.federation, None)
        return Verdict.APPLIED

    def _apply_settings(self, record: SettingsRecord) -> Verdict:
        if not (federation := self.state.federations.get(record.federation)):
            return Verdict.UNKNOWN_TARGET
        if record.expected_generation != federation.settings_generation:
            return Verdict.PREDECESSOR_CHANGED
        federation.settings = record.settings
        federation.settings_generation += 1
        # The horizons of a running scan may be too recent for the new retention.
        self.state.cluster.expiry_scans.pop(federation.name, None)
        self.changes.federation_names.add(federation.name)
        return Verdict.APPLIED

    def _apply_incarnation(self, record: IncarnationRecord) -> Verdict:
        nodes = self.state.cluster.nodes
        if not 0 <= record.node_index < len(nodes):
            return Verdict.UNKNOWN_TARGET
        if nodes[record.node_index].incarnation != record.expected_incarnation:
            return Verdict.PREDECESSOR_CHANGED
        nodes[record.node_index] = NodeState(record.incarnation)
        return Verdict.APPLIED

    def _apply_progress(self, record: ProgressRecord) -> Verdict:
        cluster = self.state.cluster
        if not 0 <= record.node_index < len(cluster.nodes):
            return Verdict.UNKNOWN_TARGET
        node = cluster.nodes[record.node_index]
        if node.incarnation != record.incarnation:
            return Verdict.PREDECESSOR_CHANGED
        node.synced_position = max(node.synced_position, record.synced_position)
        node.clock_s = record.clock_s
        now_s = cluster.clock_s = max(
            cluster.clock_s, get_quorum_value(node.clock_s for node in cluster.nodes)
        )
        mark = TimeMark(record.clock_s, record.applied_position, record.last_upload_id)
        marks = cluster.time_marks = retention.add_time_mark(cluster.time_marks, mark, now_s)

        attempt_mark = retention.find_time_mark(marks, now_s - retention.MAX_ATTEMPT_AGE_S)
        cluster.attempt_horizon = max(cluster.attempt_horizon, attempt_mark.position)
        for attempt_id, chunks in list(cluster.initial_chunks.items()):
            if chunks.last_position < cluster.attempt_horizon:
                del cluster.initial_chunks[attempt_id]
        self.changes.federation_names.update(retention.advance_expiry(self.state))
        return Verdict.APPLIED

    def _is_expired(self, attempt_id: bytes) -> bool:
        return get_start_position(attempt_id) < self.state.cluster.attempt_horizon
