"""The rules for what the nodes report of the archive: its identity, written records and conflicts."""

from fedkin.ledger.archive_state import Chain
from fedkin.ledger.outcomes import Changes, Verdict
from fedkin.ledger.records import (
    ArchiveRecord,
    ChainClaimRecord,
    ChainConfirmationRecord,
    ChainConflictRecord,
    ColdStartRecord,
    ManifestRecord,
    RollbackRecord,
)
from fedkin.ledger.rules import chains, lifecycle
from fedkin.ledger.state import LedgerState


def apply_archive(state: LedgerState, changes: Changes, record: ArchiveRecord) -> Verdict:
    """The writer outlasts a reset, so that the cluster recognizes its records in an outdated archive."""
    archive = state.cluster.archive
    if record.expected_generation != archive.generation:
        return Verdict.PREDECESSOR_CHANGED
    chains.drop_chains(state, changes)
    archive.archive_id, archive.cluster_id = record.archive_id, record.cluster_id
    archive.writer_id = archive.writer_id or record.writer_id
    if not record.archive_id:
        archive.start_nonce = ""
    archive.generation += 1
    return Verdict.APPLIED


def apply_cold_start(state: LedgerState, record: ColdStartRecord) -> Verdict:
    cluster, archive = state.cluster, state.cluster.archive
    if record.expected_generation != archive.generation:
        return Verdict.PREDECESSOR_CHANGED
    if record.nonce:
        archive.start_count += bool(archive.writer_id)
        archive.start_nonce, archive.unchecked_start = record.nonce, None
    else:
        archive.unchecked_start = archive.unchecked_start or (cluster.position, cluster.last_upload_id)
    archive.generation += 1
    return Verdict.APPLIED


def apply_rollback(state: LedgerState, changes: Changes, record: RollbackRecord) -> Verdict:
    if record.writer_id != state.cluster.archive.writer_id:
        return Verdict.PREDECESSOR_CHANGED
    for federation in state.federations.values():
        federation.lifecycle.is_fenced |= federation.lifecycle.needs_chain
    lifecycle.restore_cluster_in_place(state, changes, record.time_ms, record.time_ms)
    return Verdict.APPLIED


def apply_claim(state: LedgerState, changes: Changes, record: ChainClaimRecord) -> Verdict:
    if not (federation := state.federations.get(record.federation)):
        return Verdict.UNKNOWN_TARGET
    current, chain = federation.lifecycle, federation.lifecycle.chain
    is_resuming = current.phase == "suspended" and not current.is_rehearsal
    if (
        record.archive_id != state.cluster.archive.archive_id
        or record.expected_generation != current.generation
        or not (is_resuming or current.needs_chain)
        or (chain and (chain.intent or record.index < chain.next_index or not is_resuming))
    ):
        return Verdict.PREDECESSOR_CHANGED
    current.chain = Chain(
        record.index, record.index, is_resuming, origin_id=current.origin_id or record.origin_id
    )
    chains.track_change(state, federation)
    changes.federation_names.add(federation.name)
    return Verdict.APPLIED


def apply_confirmation(state: LedgerState, changes: Changes, record: ChainConfirmationRecord) -> Verdict:
    final_records = state.cluster.archive.final_records
    if final_record := next((each for each in final_records if each.nonce == record.nonce), None):
        final_records.remove(final_record)
        return Verdict.APPLIED
    federation = state.federations.get(record.federation)
    chain = federation.lifecycle.chain if federation else None
    if not (federation and chain and chain.intent and chain.intent.nonce == record.nonce):
        return Verdict.PREDECESSOR_CHANGED
    if chain.is_intent_complete:
        chain.archived_round_id = chain.intent.round_id
    if chain.intent.settings == federation.settings:  # Every later owner knows them.
        federation.lifecycle.overriding_setting_names = []
    chain.intent, chain.head_nonce, chain.next_index = None, record.nonce, chain.next_index + 1
    if chain.has_later_changes:
        chains.track_change(state, federation)
    changes.federation_names.add(federation.name)
    return Verdict.APPLIED


def apply_conflict(state: LedgerState, changes: Changes, record: ChainConflictRecord) -> Verdict:
    archive = state.cluster.archive
    if lost := next((each for each in archive.final_records if each.nonce == record.nonce), None):
        archive.final_records = [
            each
            for each in archive.final_records
            if (each.federation, each.origin_id) != (lost.federation, lost.origin_id)
        ]
        return Verdict.APPLIED
    if not (federation := state.federations.get(record.federation)):
        return Verdict.UNKNOWN_TARGET
    current, chain = federation.lifecycle, federation.lifecycle.chain
    if chain:
        is_current = record.nonce == (chain.intent.nonce if chain.intent else chain.head_nonce)
    else:
        is_current = not record.nonce and current.needs_chain
    if not is_current:
        return Verdict.PREDECESSOR_CHANGED
    current.chain = None
    changes.federation_names.add(federation.name)
    # A claim can lose against a late record of a move's source. The next claim then judges the new head.
    if current.needs_chain and (not chain or chain.head_nonce):
        time_ms = max(record.time_ms, current.history_start_ms + 1)
        lifecycle.suspend_in_place(state, changes, federation, time_ms, time_ms)
        current.is_fenced = True
    return Verdict.APPLIED


def apply_manifest(state: LedgerState, changes: Changes, record: ManifestRecord) -> Verdict:
    federation = state.federations.get(record.federation)
    chain = federation.lifecycle.chain if federation else None
    if not (federation and chain) or (chain.origin_id, chain.first_index) != (
        record.origin_id,
        record.claim_index,
    ):
        return Verdict.UNKNOWN_TARGET
    if chain.backup == record.progress:
        return Verdict.DUPLICATE
    if record.expected_manifest_name != (chain.backup.manifest_name if chain.backup else ""):
        return Verdict.PREDECESSOR_CHANGED
    chain.backup = record.progress
    if record.progress.is_complete and (imported := federation.lifecycle.imported):
        imported.id_offsets = []  # Before level 2, the end of the import has cleared them.
    federation.lifecycle.last_backup = record.claim_index, record.progress.upload_id, record.progress.position
    changes.federation_names.add(record.federation)
    return Verdict.APPLIED
