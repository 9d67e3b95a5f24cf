"""The rule by which a client replaces its own token, and the pace at which the archive gets such changes."""

import bisect

from fedkin.ledger.archive_state import Chain
from fedkin.ledger.outcomes import Changes, Verdict
from fedkin.ledger.records import RenewalRecord
from fedkin.ledger.rules import chains
from fedkin.ledger.state import Federation, LedgerState
from fedkin.protocol.admin import MAX_CREDENTIAL_COUNT

ARCHIVE_INTERVAL_S = 3600.0
ARCHIVE_BURST_COUNT = 16
"""A resumption reads every record of a chain, so renewals may add only this many, and one per interval."""


def apply_renewal(state: LedgerState, changes: Changes, record: RenewalRecord) -> Verdict:
    """The generation stays, so no renewal can make a concurrent revocation or upload fail.

    The client's time rises by the least step. So after a restore the renewal outranks the token that it has
    replaced, but no later change by an operator, not even in a history that has lost that change.
    """
    federation = state.federations.get(record.federation)
    if not federation or not (client := federation.clients.get(record.client_id)):
        return Verdict.UNKNOWN_TARGET
    expected = record.credential_generation, record.expected_token_hash
    if (client.credential_generation, client.token_hash) != expected or not record.token_hash:
        return Verdict.CREDENTIAL_CHANGED
    if federation.lifecycle.phase != "active":
        return Verdict.NOT_ACTIVE
    if record.replaces_issued_token:
        client.retire_token()
    client.token_hash = record.token_hash
    client.credential_time_ms += 1
    federation.advance_credential_time(client.credential_time_ms)
    changes.mark_client_changed(federation, client, state.cluster.position)
    changes.federation_names.add(federation.name)
    if (chain := federation.lifecycle.chain) and client.index < chain.next_client_index:
        indexes = chain.changed_client_indexes
        if indexes[(offset := bisect.bisect_left(indexes, client.index)) : offset + 1] != [client.index]:
            indexes.insert(offset, client.index)
        deferred_names = state.cluster.archive.deferred_renewal_names
        if not _archive_renewals(state, federation, chain) and federation.name not in deferred_names:
            deferred_names.append(federation.name)
    return Verdict.APPLIED


def archive_deferred_renewals(state: LedgerState, changes: Changes) -> None:
    """Call it when ledger time has advanced."""
    remaining_names = []
    for name in state.cluster.archive.deferred_renewal_names:
        federation = state.federations.get(name)
        if federation and (chain := federation.lifecycle.chain) and chain.changed_client_indexes:
            if _archive_renewals(state, federation, chain):
                changes.federation_names.add(name)
            else:
                remaining_names.append(name)
    state.cluster.archive.deferred_renewal_names = remaining_names


def _archive_renewals(state: LedgerState, federation: Federation, chain: Chain) -> bool:
    """Return whether the chain's changed clients are in a record now, or will be in the next one."""
    now_s = state.cluster.clock_s
    if chain.has_later_changes:
        return True
    if len(chain.changed_client_indexes) < MAX_CREDENTIAL_COUNT:
        if chain.renewal_clock_s > now_s + (ARCHIVE_BURST_COUNT - 1) * ARCHIVE_INTERVAL_S:
            return False
        chain.renewal_clock_s = max(chain.renewal_clock_s, now_s) + ARCHIVE_INTERVAL_S
    chains.track_change(state, federation)
    return True
