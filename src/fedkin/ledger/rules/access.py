"""Selects the records that a stale read must not miss."""

from fedkin.ledger.records import (
    CredentialRecord,
    DeletionRecord,
    ErasedInputsRecord,
    ErasureRecord,
    PhaseRecord,
    Record,
    TokenRevocationRecord,
)
from fedkin.ledger.rules.erasure import has_erasable_data
from fedkin.ledger.state import LedgerState


def can_end_access(state: LedgerState, record: Record) -> bool:
    """Call it before `record` is applied. The repetition of a revocation or an erasure ends nothing."""
    if not isinstance(record, CredentialRecord | ErasureRecord):
        return isinstance(record, DeletionRecord | PhaseRecord | ErasedInputsRecord | TokenRevocationRecord)
    if not (federation := state.federations.get(record.federation)):
        return False
    if isinstance(record, ErasureRecord):
        client = federation.clients.get(record.client_id)
        return bool(client and (client.token_hash or has_erasable_data(state, client)))
    return any(
        federation.get_credential(change.client_id).token_hash not in (None, change.token_hash)
        for change in record.changes
    )
