# One flipped bit made a member skip entries

**Found by** an independent tester (a model) who tested the ledger.

**Symptom.** With a flipped bit in `consistent_index`, etcd skipped 64 Raft entries. Its node served old versions as current, and other round ids.

**Cause.** A position is the member's own revision, and nothing compared it with another member's, or with what the node had applied.

**Fix.** The member is compared after each start, and a reader checks that a new member continues the log that it has read ([histories.md](histories.md)).

**Test.** `test_member_that_skips_entries_at_its_start_is_replaced`.
