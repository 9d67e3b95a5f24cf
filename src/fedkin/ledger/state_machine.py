"""The deterministic state machine that every node applies to the log. It does no I/O."""

from msgspec.structs import replace

from fedkin.ledger import erasure, imports, lifecycle, retention
from fedkin.ledger.durability import get_quorum_value
from fedkin.ledger.outcomes import Changes, Outcome, Verdict
from fedkin.ledger.placement import get_placement
from fedkin.ledger.records import (
    Blend,
    CopiedDiskRecord,
    CredentialRecord,
    DeletionRecord,
    ErasureRecord,
    FederationRecord,
    ImportPageRecord,
    ImportRowsRecord,
    ImportUploadsRecord,
    IncarnationRecord,
    InitialChunkRecord,
    ModelRecord,
    PhaseRecord,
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

__all__ = ["Changes", "Outcome", "StateMachine", "Verdict"]

_ARRAY_ITEM_BYTES = 8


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
            case ErasureRecord():
                return erasure.apply_erasure(self.state, self.changes, record)
            case PhaseRecord():
                return lifecycle.apply_phase(self.state, self.changes, record)
            case CopiedDiskRecord():
                return Outcome(lifecycle.apply_copied_disk(self.state, self.changes, record))
            case ImportUploadsRecord():
                return Outcome(self._apply_imported_uploads(record))
            case ImportRowsRecord():
                return Outcome(imports.apply_rows(self.state, self.changes, record))
            case ImportPageRecord():
                return Outcome(imports.apply_page(self.state, self.changes, record))

    def _apply_upload(self, record: UploadRecord) -> Outcome:
        cluster = self.state.cluster
        federation = self.state.federations.get(record.federation)
        if not federation or not (client := federation.clients.get(record.client_id)):
            return Outcome(Verdict.UNKNOWN_TARGET)
        if contains_sequence(client.used_sequences, record.sequence):
            return Outcome(Verdict.DUPLICATE)
        if record.credential_generation != client.credential_generation:
            return Outcome(Verdict.CREDENTIAL_CHANGED)
        if not lifecycle.accepts_attempt(federation, record.attempt_id):
            return Outcome(Verdict.NOT_ACTIVE)
        if verdict := self._check_stored(record):
            return Outcome(verdict)

        cluster.last_upload_id += 1
        ordinal = cluster.upload_counts[federation.name] = cluster.upload_counts.get(federation.name, 0) + 1
        upload = self._add_upload(record, federation.get_round_id(cluster.position), ordinal)
        client.used_sequences = add_sequence(client.used_sequences, record.sequence)
        if (mark := client.restore_mark) and mark.next_sequence is None and record.sequence > mark.sequence:
            client.restore_mark = replace(mark, next_sequence=record.sequence)
        self.changes.add_client(federation, client, cluster.position)
        displaced_upload = client.upload
        if displaced_upload and displaced_upload.sequence > upload.sequence:
            return Outcome(Verdict.APPLIED, upload)
        client.upload, client.profile = upload, record.profile
        model = self._add_model(federation, client, upload, record.blend) if record.blend else None
        return Outcome(Verdict.APPLIED, upload, model, displaced_upload)

    def _check_stored(self, record: UploadRecord) -> Verdict | None:
        """Return the verdict that rejects the upload's fragments, if there is one."""
        cluster = self.state.cluster
        if self._is_expired(record.attempt_id):
            return Verdict.ATTEMPT_EXPIRED
        holders = [
            index
            for index, node in enumerate(cluster.nodes)
            if record.holder_incarnations.get(index) == node.incarnation
        ]
        placement = get_placement(len(cluster.nodes), record.data_fragment_count, record.target_mask)
        if not placement.is_durable(holders):
            return Verdict.NOT_DURABLE
        return None

    def _add_upload(self, record: UploadRecord, round_id: int, ordinal: int) -> Upload:
        """Add the upload with the id `last_upload_id`."""
        upload = Upload(
            self.state.cluster.last_upload_id,
            record.federation,
            record.client_id,
            record.sequence,
            round_id,
            record.digest,
            record.attempt_id,
            record.data_fragment_count,
            ordinal,
            record.received_at_s,
            record.target_mask,
        )
        self.changes.uploads[upload.upload_id] = upload
        return upload

    def _apply_imported_uploads(self, record: ImportUploadsRecord) -> Verdict:
        if not (progress := imports.find_progress(self.state, record.federation)):
            return Verdict.UNKNOWN_TARGET
        if record.after_source_upload_id > progress.last_source_upload_id:
            return Verdict.PREDECESSOR_CHANGED
        uploads = [each for each in record.uploads if each.source_upload_id > progress.last_source_upload_id]
        for upload in uploads:
            if upload.record.attempt_id and (verdict := self._check_stored(upload.record)):
                return verdict
        for upload in uploads:
            imports.assign_upload_id(self.state.cluster, progress, upload.source_upload_id)
            self._add_upload(upload.record, upload.round_id, upload.ordinal)
        self.changes.federation_names.add(record.federation)
        return Verdict.APPLIED if uploads else Verdict.DUPLICATE

    def _apply_model(self, record: ModelRecord) -> Outcome:
        federation = self.state.federations.get(record.federation)
        if not federation or not (client := federation.clients.get(record.client_id)) or not client.upload:
            return Outcome(Verdict.UNKNOWN_TARGET)
        if (client.version, client.upload.upload_id) != (record.expected_version, record.expected_upload_id):
            return Outcome(Verdict.PREDECESSOR_CHANGED)
        if not lifecycle.accepts_changes(federation):
            return Outcome(Verdict.NOT_ACTIVE)
        if not (model := self._add_model(federation, client, client.upload, record.blend)):
            return Outcome(Verdict.INPUT_EXPIRED)
        client.profile = record.profile
        self.changes.add_client(federation, client, self.state.cluster.position)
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
        client.has_erased_input = False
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
        erased_ids = federation.lifecycle.erased_upload_ids
        if erased_ids and not set(upload_ids).isdisjoint(erased_ids):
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
        if not lifecycle.accepts_changes(federation):
            return Verdict.NOT_ACTIVE
        new_count = sum(change.expected_generation == 0 for change in record.changes)
        if record.max_client_count and len(federation.clients) + new_count > record.max_client_count:
            return Verdict.LIMIT_REACHED
        for change in record.changes:
            if change.client_id not in federation.clients:
                federation.add_client(Client(change.client_id, len(federation.clients), None, 0))
            client = federation.clients[change.client_id]
            client.token_hash = change.token_hash
            client.credential_generation += 1
            self.changes.add_client(federation, client, self.state.cluster.position)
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
        is_reserved = record.name in self.state.cluster.deleted_federations and not record.source_id
        if record.name in self.state.federations or is_reserved:
            return Verdict.DUPLICATE
        if record.max_federation_count and len(self.state.federations) >= record.max_federation_count:
            return Verdict.LIMIT_REACHED
        payload = b"".join(chunks[offset] for offset in sorted(chunks))
        if compute_digest(payload) != record.initial_digest:
            return Verdict.ATTEMPT_EXPIRED
        definition = FederationDefinition(record.name, record.tensors, record.initial_digest, payload)
        federation = self.state.federations[record.name] = Federation(definition, record.settings)
        if record.source_id:
            imports.start_import(self.state, self.changes, federation, record.source_id)
        self.changes.federation_names.add(record.name)
        return Verdict.APPLIED

    def _apply_deletion(self, record: DeletionRecord) -> Verdict:
        federation = self.state.federations.get(record.federation)
        if not federation or federation.lifecycle.import_position != record.expected_import_position:
            return Verdict.UNKNOWN_TARGET
        del self.state.federations[record.federation]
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
        if not lifecycle.accepts_changes(federation):
            return Verdict.NOT_ACTIVE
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
        lifecycle.end_expired_pauses(self.state, self.changes)
        if record.node_index not in cluster.copied_node_indexes:
            cluster.copied_node_indexes = []
        return Verdict.APPLIED

    def _is_expired(self, attempt_id: bytes) -> bool:
        return get_start_position(attempt_id) < self.state.cluster.attempt_horizon
