# A deleted rehearsal rejects a real client (open)

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them.

**Symptom.** A test cluster kept running at an address that a store still had. After the rehearsal's deletion, the store got the final error 401 instead of
failing over.

**Cause.** The ledger keeps only the names of deleted federations, so it cannot tell a rehearsal's from a real one.

**Fix.** None yet: it needs a new field in the replicated state. Answering 503 for every deleted name in a replacement cluster would keep the clients of really
deleted federations retrying forever.

**Test.** `test_deleted_rehearsal_lets_a_real_client_fail_over` in `tests/transfer/test_open_limits.py` is expected to fail.
