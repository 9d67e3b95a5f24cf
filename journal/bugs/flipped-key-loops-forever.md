# A flipped key made the ledger's scrub loop forever

**Found by** an independent tester (a model) of the core.

**Symptom.** After one bit of a row id in `audit_log` had flipped, the running node logged nothing, and its next start
exited. No later damage could be found, since the pass never ended.

**Cause.** The scrub paged with `WHERE entry_id > ?`. SQLite's seek trusts the order of the keys, and does not test that
condition again, so it returned the same rows. The search for obsolete client rows had the same loop.

**Fix.** The scrub requires that the ids rise, and that each is the one in its row. The search repeats its conditions with
a unary `+`, which SQLite tests for each row. It still makes one seek for each federation: 0.5 ms for 600,000 rows.

**Cost.** The scrub decodes the envelope of each audit entry.

**Tests.** `test_scrub_ends_and_repairs_a_flipped_key_of_the_audit_log`,
`test_search_for_obsolete_clients_ends_beside_a_flipped_key_of_their_index`.
