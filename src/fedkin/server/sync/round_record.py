"""Commits the durable uploads of a round in one log entry."""

from fedkin.attention.profiles import PROFILE_SIZE
from fedkin.ledger.ledger import Ledger
from fedkin.ledger.outcomes import Outcome
from fedkin.ledger.records import RoundRecord
from fedkin.ledger.row_types import NO_MODEL
from fedkin.ledger.rules.rounds import ROUND_ROW_STRUCT, list_outcomes
from fedkin.server.runtime.wall_clock import assign_time_s
from fedkin.server.sync.assembly import ModelBytes
from fedkin.server.sync.distribution import Placement
from fedkin.server.sync.pending import PendingUpload
from fedkin.server.sync.plan import pack_plans
from fedkin.server.sync.round_queue import MAX_ROUND_INPUTS


def split_uploads(uploads: list[PendingUpload]) -> list[list[PendingUpload]]:
    """Return groups that each fit one entry. A round has several if `neighbor_count` has just risen."""
    groups: list[list[PendingUpload]] = [[]]
    total_count = 0
    for upload in uploads:
        input_count = len(upload.draft.plan.weights) if upload.draft else 1
        if (total_count := total_count + input_count) > MAX_ROUND_INPUTS:
            groups.append([])
            total_count = input_count
        groups[-1].append(upload)
    return groups


async def commit_round(
    ledger: Ledger, uploads: list[PendingUpload], placements: list[Placement]
) -> list[Outcome]:
    """Return the outcome of each upload. Raises `UnavailableError` or `OutcomeUnknownError`."""
    outcome = await ledger.commit(create_round_record(uploads, placements))
    if not outcome.applied_round:
        return [outcome] * len(uploads)
    return list_outcomes(
        outcome.applied_round, [(each.caller.federation, each.caller.client_id) for each in uploads]
    )


def create_round_record(uploads: list[PendingUpload], placements: list[Placement]) -> RoundRecord:
    rows, plans = [], []
    for upload in uploads:
        settings_generation, model_digest, neighbor_count = 0, "", NO_MODEL
        if (draft := upload.draft) and isinstance(model := upload.model, ModelBytes):
            plans.append(draft.plan)
            settings_generation, model_digest = draft.settings_generation, model.digest
            neighbor_count = len(draft.plan.weights) - 1
        attempt_id, _, client_index = upload.own_input
        row = ROUND_ROW_STRUCT.pack(
            upload.runtime.federation_id,
            upload.caller.credential_generation or 0,
            upload.sequence,
            settings_generation,
            upload.max_ordinal,
            upload.caller.base_version,
            bytes.fromhex(upload.digest),
            attempt_id,
            bytes.fromhex(model_digest),
            client_index,
            neighbor_count,
        )
        rows.append(row)
    profiles = b"".join([upload.profile[:PROFILE_SIZE] for upload in uploads])
    suffixes = {
        index: suffix for index, upload in enumerate(uploads) if (suffix := upload.profile[PROFILE_SIZE:])
    }
    return RoundRecord([*placements], assign_time_s(), b"".join(rows), *pack_plans(plans), profiles, suffixes)
