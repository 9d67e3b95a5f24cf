# A client with a rotated token could not sync during a backfill

**Found by** two independent testers (models), of clients across restores and of the operator's tools.

**Symptom.** Every call failed with "still being copied" until the backfill ended.

**Cause.** With a new token the client verifies the lineage of its last version, which a restored cluster can call absent only after the backfill.

**Fix.** A version from before a restore is not compared. The cost: across a restore, only the initial parameters identify the federation, as they already did once that version had expired.

**Test.** `test_rotated_token_works_during_a_backfill`.
