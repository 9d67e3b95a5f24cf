# `fit` applied one key twice and another never

**Found by** an independent tester (a model) of the client library.

**Symptom.** After a kill in the call with key 2, the calls with keys 3 and 2 gave 1, 2 and 0 passes.

**Cause.** Any call adopted an incomplete call's upload, which had no key. A call with a complete key also marked an interrupted `sync` as delivered.

**Fix.** The upload has the key, and `fit.bin` records it. See [the explanation](../fit-protocol-and-isolation.md#one-exactly-once-protocol) for the alternatives and costs.

**Test.** `test_each_key_counts_once_after_a_kill_at_any_point`, `test_key_is_not_applied_again_after_a_sync`, `test_complete_key_leaves_an_interrupted_sync_undelivered`.
