# A revoked token kept access through the tokens that it had created

**Found by** an independent tester (a model) who tested the defaults.

**Symptom.** The holder of a one-hour token created one that never expires, and downloaded uploads with it after the
revocation.

**Cause.** A revocation ended one token, and no expiry was bounded by the creator's. `created_by` is only a name.

**Fix.** A new token expires at the latest with its creator. From level 2 it stores `creator_id`, the ledger revokes all
descendants in one step, also when the archive repeats a revocation, and it rejects a creation whose creator was revoked
meanwhile. Before level 2 the node commits one revocation for each descendant. Older tokens are matched by name and
order of creation. Names alone were considered for all tokens, but the cluster and a federation can each have an owner
of one name, so a revocation would end unrelated tokens.

**Test.** `test_token_ends_with_the_expiry_or_revocation_of_its_creator`,
`test_ledger_revokes_descendants_from_level_2_also_if_they_are_older` and
`test_start_from_old_disks_revokes_the_tokens_that_a_revoked_one_has_created`.

**Cost and limits.** A job stops when its token's creator is revoked or expires, and a token cannot create its own
successor. Older tokens keep their expiry, and those of two namesakes end with either. Client tokens that the holder has
issued stay valid.
