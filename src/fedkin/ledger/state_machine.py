"""The deterministic state machine that every node applies to the log. `fedkin.ledger.rules` has its rules."""

import structlog

from fedkin.attention.table import WRITE_LOCK
from fedkin.ledger.levels import find_entry_level
from fedkin.ledger.outcomes import Changes, Outcome, Verdict
from fedkin.ledger.records import (
    FORMAT_VERSION,
    AcceptMissingRecord,
    ArchiveRecord,
    AuditRecord,
    BackfillModelsRecord,
    BackfillStartRecord,
    BackfillUploadsRecord,
    BackupRecord,
    ChainClaimRecord,
    ChainConfirmationRecord,
    ChainConflictRecord,
    ChangeLogRecord,
    ColdStartRecord,
    ConvertedRecord,
    CopiedDiskRecord,
    CopiedModelsRecord,
    CredentialRecord,
    DeletionRecord,
    ErasedInputsRecord,
    ErasureRecord,
    ExtensionRecord,
    FederationRecord,
    FenceRecord,
    FounderRecord,
    ImportPageRecord,
    ImportRowsRecord,
    ImportUploadsRecord,
    IncarnationRecord,
    InitialChunkRecord,
    LevelRecord,
    ManifestRecord,
    ModelReadRecord,
    ModelRecord,
    OmissionRecord,
    PartitionRecord,
    PhaseRecord,
    ProgressRecord,
    Record,
    RefusalRecord,
    RenewalRecord,
    ResizeRecord,
    ResizeStepRecord,
    RollbackLogRecord,
    RollbackRecord,
    RoundRecord,
    SettingsRecord,
    StandbyRecord,
    TokenCheckRecord,
    TokenRecord,
    TokenRevocationRecord,
    UploadRecord,
)
from fedkin.ledger.rules import (
    archive,
    backfill,
    chains,
    erasure,
    extensions,
    federations,
    imports,
    levels,
    lifecycle,
    nodes,
    renewals,
    replacement,
    resize,
    rounds,
    tokens,
    uploads,
)
from fedkin.ledger.rules.access import can_end_access
from fedkin.ledger.rules.validation import VALIDATION_ERRORS, check_record
from fedkin.ledger.state import LedgerState
from fedkin.migrations.database.digests import normalize_record_digests
from fedkin.migrations.ledger import legacy_change_logs

_logger = structlog.get_logger()


class StateMachine:
    def __init__(self, state: LedgerState) -> None:
        self.state = state
        self.changes = Changes()

    def apply(self, position: int, record: Record, format_version: int = FORMAT_VERSION) -> Outcome:
        """Apply `record` by the rules of `format_version`, the version of its entry.

        An invalid record is rejected and changes nothing: each rule validates before it writes.
        """
        state, changes = self.state, self.changes
        with WRITE_LOCK:
            if not state.cluster.position:
                state.cluster.level = find_entry_level(format_version)
            state.cluster.position = position
            earlier_names, changes.federation_names = changes.federation_names, set()
            try:
                record = normalize_record_digests(record, format_version)
                return self._apply_checked(position, record, format_version)
            finally:
                for name in changes.federation_names:
                    if federation := state.federations.get(name):
                        state.update_directory(federation)
                    earlier_names.add(name)
                changes.federation_names = earlier_names

    def _apply_checked(self, position: int, record: Record, format_version: int) -> Outcome:
        try:
            if isinstance(record, RoundRecord):  # Its kernel does the checks.
                return self._apply_rule(record, format_version)
            check_record(self.state, record)
            if lifecycle.has_other_history(self.state, record):
                return Outcome(Verdict.PREDECESSOR_CHANGED)
            ends_access = can_end_access(self.state, record)
            outcome = self._apply_rule(record, format_version)
        except VALIDATION_ERRORS as error:
            _logger.error("record_rejected", position=position, type=type(record).__name__, cause=str(error))
            return Outcome(Verdict.INVALID)
        is_rejected = outcome.verdict is not Verdict.APPLIED
        if is_rejected and format_version >= 4 and isinstance(record, UploadRecord | ModelRecord):
            erasure.count_late_record(self.state, record)
        elif not is_rejected and isinstance(record, chains.ControlChange):
            chains.track_record(self.state, record)
        return outcome._replace(ends_access=True) if ends_access and not is_rejected else outcome

    def _apply_rule(self, record: Record, format_version: int) -> Outcome:
        state, changes = self.state, self.changes
        match record:
            case RoundRecord():
                return rounds.apply_round(state, changes, record)
            case UploadRecord():
                return uploads.apply_upload(state, changes, record, format_version)
            case ModelRecord():
                return uploads.apply_model(state, changes, record)
            case ProgressRecord():
                return Outcome(nodes.apply_progress(state, changes, record, format_version))
            case CredentialRecord():
                return Outcome(federations.apply_credentials(state, changes, record, format_version))
            case InitialChunkRecord():
                return Outcome(federations.apply_initial_chunk(state, record, format_version))
            case FederationRecord():
                return Outcome(federations.apply_creation(state, changes, record, format_version))
            case ExtensionRecord():
                return Outcome(extensions.apply_extension(state, changes, record))
            case DeletionRecord():
                return Outcome(federations.apply_deletion(state, record))
            case SettingsRecord():
                return Outcome(federations.apply_settings(state, changes, record))
            case IncarnationRecord():
                return Outcome(nodes.apply_incarnation(state, record))
            case LevelRecord():
                if (verdict := levels.apply_level(state.cluster, record)) is Verdict.APPLIED:
                    for federation in state.federations.values():
                        erasure.complete_erasures(state, changes, federation)
                        if record.level == 2:
                            levels.derive_replacement_flag(changes, federation)
                return Outcome(verdict)
            case ResizeRecord():
                return Outcome(resize.apply_resize(state.cluster, record))
            case ResizeStepRecord():
                return Outcome(resize.apply_step(state.cluster, record))
            case FounderRecord() | StandbyRecord() | ConvertedRecord():
                return Outcome(resize.apply_node_report(state.cluster, record))
            case ErasureRecord():
                return erasure.apply_erasure(state, changes, record)
            case ErasedInputsRecord():
                return Outcome(erasure.apply_erased_inputs(state, changes, record))
            case FenceRecord():
                return Outcome(replacement.apply_fence(state, changes, record))
            case CopiedModelsRecord():
                return Outcome(replacement.apply_copied_models(state, changes, record))
            case RollbackLogRecord():
                return Outcome(replacement.apply_rollback_log(state, changes, record))
            case ModelReadRecord():
                return Outcome(replacement.apply_model_read(state, changes, record))
            case RefusalRecord():
                return Outcome(replacement.apply_refusal(state, changes, record))
            case PartitionRecord():
                return Outcome(replacement.apply_partitions(state, changes, record))
            case PhaseRecord():
                outcome = lifecycle.apply_phase(state, changes, record, format_version)
                if outcome.verdict is Verdict.APPLIED and record.federation in state.federations:
                    erasure.complete_erasures(state, changes, state.federations[record.federation])
                return outcome
            case CopiedDiskRecord():
                return Outcome(lifecycle.apply_copied_disk(state, changes, record, format_version))
            case ImportUploadsRecord():
                return Outcome(imports.apply_uploads(state, changes, record))
            case ImportRowsRecord():
                return Outcome(imports.apply_rows(state, changes, record))
            case ImportPageRecord():
                return Outcome(imports.apply_page(state, changes, record))
            case AcceptMissingRecord():
                return Outcome(imports.apply_accept_missing(state, changes, record))
            case OmissionRecord():
                return Outcome(imports.apply_omission(state, changes, record))
            case BackfillStartRecord():
                return Outcome(backfill.apply_start(state, changes, record))
            case BackfillUploadsRecord():
                return Outcome(backfill.apply_uploads(state, changes, record))
            case BackfillModelsRecord():
                return backfill.apply_models(state, changes, record)
            case ChangeLogRecord():
                return Outcome(legacy_change_logs.apply_change_log(state, changes, record, format_version))
            case BackupRecord():
                return Outcome(federations.apply_backup(state, changes, record))
            case ArchiveRecord():
                return Outcome(archive.apply_archive(state, changes, record))
            case ColdStartRecord():
                return Outcome(archive.apply_cold_start(state, record))
            case RollbackRecord():
                return Outcome(archive.apply_rollback(state, changes, record))
            case ChainClaimRecord():
                return Outcome(archive.apply_claim(state, changes, record))
            case ChainConfirmationRecord():
                return Outcome(archive.apply_confirmation(state, changes, record))
            case RenewalRecord():
                return Outcome(renewals.apply_renewal(state, changes, record))
            case AuditRecord():
                changed_ids = state.audit_log.add_entry(
                    record.entry, record.revision, record.scope, groups_refusals=state.cluster.level >= 2
                )
                changes.audit_entry_ids.update(changed_ids)
                return Outcome(Verdict.APPLIED if changed_ids else Verdict.DUPLICATE)
            case TokenRecord():
                return Outcome(tokens.apply_creation(state.cluster, record))
            case TokenRevocationRecord():
                return Outcome(tokens.apply_revocation(state, record))
            case TokenCheckRecord():
                return Outcome(tokens.apply_check(state, record))
            case ManifestRecord():
                return Outcome(archive.apply_manifest(state, changes, record))
            case ChainConflictRecord():
                return Outcome(archive.apply_conflict(state, changes, record))
