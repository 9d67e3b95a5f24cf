"""Keeps the revocations of named tokens in the archive, where a start from old disks finds them."""

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import TokenCheckRecord
from fedkin.ledger.rules.tokens import needs_confirmation
from fedkin.protocol.archive import REVOKED_TOKENS_PREFIX, ArchiveObject, encode_object
from fedkin.protocol.errors import UnavailableError
from fedkin.server.archive.objects import ArchiveObjects
from fedkin.server.state.context import NodeContext


class TokenRevocations:
    def __init__(self, context: NodeContext, objects: ArchiveObjects) -> None:
        self._context = context
        self._store = objects.store
        self._compared_generation = -1
        """The archive's `generation` in the ledger, which rises with each reset and start of all nodes."""

    async def compare_revocations(self, archive_id: str) -> None:
        """Give the ledger and the archive each other's revocations, unless neither can lack one."""
        cluster = self._context.state.cluster
        generation, restore_count = cluster.archive.generation, cluster.restore_count
        tokens = list(cluster.tokens.values())
        unconfirmed = [each for each in tokens if needs_confirmation(cluster, each, archive_id)]
        has_unarchived = any(each.is_revoked and each.archive_id != archive_id for each in tokens)
        if not tokens or not (unconfirmed or has_unarchived or generation != self._compared_generation):
            return
        archived_hashes = set(await self._store.list_names(REVOKED_TOKENS_PREFIX))
        for token in tokens:
            if token.is_revoked and token.token_hash not in archived_hashes:
                key = f"{REVOKED_TOKENS_PREFIX}/{token.token_hash}"
                await self._store.create_object(key, encode_object(ArchiveObject()))
                archived_hashes.add(token.token_hash)
        record = TokenCheckRecord(
            archive_id,
            restore_count,
            [
                each.token_hash
                for each in tokens
                if each.token_hash in archived_hashes
                and not (each.is_revoked and each.archive_id == archive_id)
            ],
            [each.token_hash for each in unconfirmed if each.token_hash not in archived_hashes],
        )
        if record.revoked_hashes or record.unrevoked_hashes:
            outcome = await self._context.ledger.commit(record)
            if outcome.verdict is not Verdict.APPLIED:
                raise UnavailableError(f"the ledger rejected the token check: {outcome.verdict.value}")
        self._compared_generation = generation
