"""The rules for the creation and the revocation of named tokens."""

from collections.abc import Collection

from msgspec.structs import replace

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import TokenCheckRecord, TokenRecord, TokenRevocationRecord
from fedkin.ledger.rules.validation import check_counters
from fedkin.ledger.state import ClusterState, Federation, LedgerState
from fedkin.ledger.tokens import Token
from fedkin.protocol.tokens import list_descendants

MAX_TOKEN_COUNT = 4096
MAX_FEDERATION_TOKEN_COUNT = 64


def apply_creation(cluster: ClusterState, record: TokenRecord) -> Verdict:
    """A token that has ended stays until a limit is reached, so a late copy of `record` cannot revive it."""
    token, tokens = record.token, cluster.tokens
    check_counters(created_at_ms=token.created_at_ms, expires_at_ms=token.expires_at_ms or 0)
    if any(each.token_id == token.token_id for each in tokens.values()):
        return Verdict.DUPLICATE
    siblings = [each for each in tokens.values() if each.federation == token.federation]
    if cluster.level < 2:
        token = replace(token, creator_id="")
    else:
        siblings = [each for each in siblings if each.origin_id == token.origin_id]
    if token.creator_id and not any(
        each.token_id == token.creator_id and not each.is_revoked for each in tokens.values()
    ):
        return Verdict.UNKNOWN_TARGET
    if any(each.name == token.name and not each.has_ended(token.created_at_ms) for each in siblings):
        return Verdict.PREDECESSOR_CHANGED
    is_federation_full = token.federation is not None and len(siblings) >= MAX_FEDERATION_TOKEN_COUNT
    if is_federation_full or len(tokens) >= MAX_TOKEN_COUNT:
        candidates = siblings if is_federation_full else tokens.values()
        linking_ids = _list_linking_ids(cluster) if cluster.level >= 2 else set()
        removable = (
            each
            for each in candidates
            if _is_removable(cluster, each, token.created_at_ms) and each.token_id not in linking_ids
        )
        if not (oldest := next(removable, None)):
            return Verdict.LIMIT_REACHED
        del tokens[oldest.token_hash]
    tokens[token.token_hash] = replace(
        token, restore_count=cluster.restore_count, archive_id=cluster.archive.archive_id
    )
    return Verdict.APPLIED


def apply_revocation(state: LedgerState, record: TokenRevocationRecord) -> Verdict:
    if not (token := state.cluster.tokens.get(record.token_hash)):
        return Verdict.UNKNOWN_TARGET
    if token.is_revoked:
        return Verdict.DUPLICATE
    _revoke_tokens(state, [token])
    return Verdict.APPLIED


def find_descendants(state: LedgerState, ancestors: Collection[Token]) -> list[Token]:
    """Return the tokens that were created with one of `ancestors`, directly or through others."""
    tokens = {each.token_id: each for each in state.cluster.tokens.values()}
    entries = (row.decode_entry() for row in state.audit_log.rows.values() if b"create_token" in row.content)
    infos = [each.get_info() for each in tokens.values()]
    descendants = list_descendants(infos, [each.token_id for each in ancestors], entries)
    return [tokens[each.token_id] for each in descendants]


def revoke_foreign_tokens(state: LedgerState, federation: Federation) -> None:
    """Call it when `federation` is deleted. Until then it excludes the tokens of its name's other origins."""
    tokens = (each for each in state.cluster.tokens.values() if each.federation == federation.name)
    origin_id = federation.lifecycle.origin_id
    _revoke_tokens(state, [each for each in tokens if each.origin_id != origin_id and not each.is_revoked])


def apply_check(state: LedgerState, record: TokenCheckRecord) -> Verdict:
    cluster, tokens = state.cluster, state.cluster.tokens
    if record.restore_count != cluster.restore_count:
        return Verdict.PREDECESSOR_CHANGED
    revoked_hashes = tokens.keys() & record.revoked_hashes
    _revoke_tokens(state, [tokens[each] for each in revoked_hashes if not tokens[each].is_revoked])
    for token_hash in revoked_hashes:
        tokens[token_hash] = replace(tokens[token_hash], archive_id=record.archive_id)
    for token_hash in tokens.keys() & record.unrevoked_hashes:
        if needs_confirmation(cluster, token := tokens[token_hash], record.archive_id):
            tokens[token_hash] = replace(
                token, restore_count=cluster.restore_count, archive_id=record.archive_id
            )
    return Verdict.APPLIED


def needs_confirmation(cluster: ClusterState, token: Token, archive_id: str) -> bool:
    """Whether the archive's lack of a revocation changes the token.

    After a start from old disks, that is evidence only if a revocation would have gone to this archive.
    """
    is_current = token.restore_count == cluster.restore_count
    return not token.is_revoked and is_current != (token.archive_id == archive_id)


def _revoke_tokens(state: LedgerState, tokens: list[Token]) -> None:
    descendants = find_descendants(state, tokens) if tokens and state.cluster.level >= 2 else []
    for token in (*tokens, *descendants):
        if not token.is_revoked:
            state.cluster.tokens[token.token_hash] = replace(token, is_revoked=True, archive_id="")


def _list_linking_ids(cluster: ClusterState) -> set[str]:
    """Return the owners that may have created a token from before level 2, which can outlast its creator.

    Without them, a revocation of their own creators would not reach that token.
    """
    owner_ids: dict[tuple[str | None, str], str] = {}
    linking_ids = set[str]()
    for token in cluster.tokens.values():
        if not token.creator_id:
            linking_ids.update(
                owner_ids.get((each, token.created_by), "") for each in (None, token.federation)
            )
        if token.role == "owner":
            owner_ids[token.federation, token.name] = token.token_id
    return linking_ids


def _is_removable(cluster: ClusterState, token: Token, time_ms: int) -> bool:
    is_archived = bool(token.archive_id) or not cluster.archive.archive_id
    return token.is_expired(time_ms) or (token.is_revoked and is_archived)
