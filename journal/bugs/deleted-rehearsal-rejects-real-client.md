# A deleted or moved rehearsal gives a real client a final answer

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them.

**Symptom.** A test cluster kept running at an address that a store still had. After the rehearsal's deletion, the store got the final error 401 instead of
failing over. After a move of the rehearsal, it was redirected to the other test cluster.

**Cause.** The ledger kept only the names of deleted federations, so it could not tell a rehearsal's from a real one. And the redirect preceded the rehearsal's check of the token.

**Fix.** From level 2 the ledger lists deleted copies, whose names get 503 until an import reuses them. The token's check comes first. Answering 503 for every deleted
name would keep the clients of really deleted federations retrying forever.

The first version listed only rehearsals. A tester then saw the same 401 from a former owner's deleted copy, so unresumed restores and copies without their chain count too.

**Test.** `test_real_token_gets_no_final_answer_where_a_rehearsal_was` and `test_deleted_copy_gives_a_valid_token_no_final_answer` in `tests/transfer/test_rehearsals.py`.

**Cost.** One list in the replicated state. A deleted rehearsal's test clients get 503 too, and so do the clients of a deleted federation whose backup was restored and deleted again.

**Another trigger.** An independent tester (a model) who read this fix moved a rehearsal and deleted its source, whose redirect then trapped real clients. From level 2 that deletion ends the redirect.
