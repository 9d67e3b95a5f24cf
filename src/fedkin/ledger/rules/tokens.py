"""The rules for the creation and the revocation of named tokens."""

from msgspec.structs import replace

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import TokenCheckRecord, TokenRecord, TokenRevocationRecord
from fedkin.ledger.rules.validation import check_counters
from fedkin.ledger.state import ClusterState, Federation
from fedkin.ledger.tokens import Token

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
        removable = (each for each in candidates if _is_removable(cluster, each, token.created_at_ms))
        if not (oldest := next(removable, None)):
            return Verdict.LIMIT_REACHED
        del tokens[oldest.token_hash]
    tokens[token.token_hash] = replace(
        token, restore_count=cluster.restore_count, archive_id=cluster.archive.archive_id
    )
    return Verdict.APPLIED


def apply_revocation(cluster: ClusterState, record: TokenRevocationRecord) -> Verdict:
    if not (token := cluster.tokens.get(record.token_hash)):
        return Verdict.UNKNOWN_TARGET
    if token.is_revoked:
        return Verdict.DUPLICATE
    cluster.tokens[token.token_hash] = replace(token, is_revoked=True, archive_id="")
    _revoke_descendants(cluster, token)
    return Verdict.APPLIED


def list_descendants(cluster: ClusterState, ancestor: Token) -> list[Token]:
    """Return the tokens that were created with `ancestor`, directly or through others.

    A token without `creator_id` descends from the latest earlier owners of the name `created_by`, in its
    federation and in the cluster. `cluster.tokens` is in the order of creation.
    """
    lineage: dict[str, Token] = {}
    latest_ids: dict[tuple[str | None, str], str] = {}
    for token in cluster.tokens.values():
        inferred_ids = [latest_ids.get((each, token.created_by)) for each in (None, token.federation)]
        creator_ids = [token.creator_id] if token.creator_id else inferred_ids
        if token.token_id == ancestor.token_id or any(each in lineage for each in creator_ids):
            lineage[token.token_id] = token
        if token.role == "owner":
            latest_ids[token.federation, token.name] = token.token_id
    return list(lineage.values())[1:]


def revoke_foreign_tokens(cluster: ClusterState, federation: Federation) -> None:
    """Call it when `federation` is deleted. Until then it excludes the tokens of its name's other origins."""
    for token in list(cluster.tokens.values()):
        if token.federation == federation.name and token.origin_id != federation.lifecycle.origin_id:
            apply_revocation(cluster, TokenRevocationRecord(token.token_hash))


def apply_check(cluster: ClusterState, record: TokenCheckRecord) -> Verdict:
    tokens = cluster.tokens
    if record.restore_count != cluster.restore_count:
        return Verdict.PREDECESSOR_CHANGED
    revoked_hashes = tokens.keys() & record.revoked_hashes
    newly_revoked_hashes = [each for each in revoked_hashes if not tokens[each].is_revoked]
    for token_hash in revoked_hashes:
        tokens[token_hash] = replace(tokens[token_hash], is_revoked=True, archive_id=record.archive_id)
    for token_hash in newly_revoked_hashes:
        _revoke_descendants(cluster, tokens[token_hash])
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


def _revoke_descendants(cluster: ClusterState, ancestor: Token) -> None:
    for token in list_descendants(cluster, ancestor) if cluster.level >= 2 else ():
        if not token.is_revoked:
            cluster.tokens[token.token_hash] = replace(token, is_revoked=True, archive_id="")


def _is_removable(cluster: ClusterState, token: Token, time_ms: int) -> bool:
    is_archived = bool(token.archive_id) or not cluster.archive.archive_id
    return token.is_expired(time_ms) or (token.is_revoked and is_archived)
