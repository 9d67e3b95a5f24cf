"""Commits the durable uploads of a round in one log entry."""

import time

from fedkin.ledger.ledger import Ledger
from fedkin.ledger.outcomes import Outcome
from fedkin.ledger.records import UploadRecord
from fedkin.server.sync.assembly import ModelBytes
from fedkin.server.sync.distribution import Placement
from fedkin.server.sync.pending import PendingUpload


async def commit_round(
    ledger: Ledger, uploads: list[PendingUpload], placements: list[Placement]
) -> list[Outcome]:
    """Return the outcome of each upload. Raises `UnavailableError` or `OutcomeUnknownError`."""
    records, received_at_s = [], time.time()
    for upload in uploads:
        caller, draft, model = upload.caller, upload.draft, upload.model
        record = UploadRecord(
            federation=caller.federation,
            client_id=caller.client_id,
            credential_generation=caller.credential_generation or 0,
            sequence=upload.sequence,
            digest=upload.digest,
            attempt_id=upload.own_input[0],
            data_fragment_count=0,
            holder_incarnations=placements[0].holder_incarnations,
            received_at_s=received_at_s,
            profile=upload.profile,
            blend=draft.plan.create_blend(model.digest) if draft and isinstance(model, ModelBytes) else None,
            parity_count=placements[0].parity_count,
            basis=draft.plan.create_basis(draft.settings_generation) if draft else None,
        )
        records.append(record)
    return await ledger.commit_all(records)
