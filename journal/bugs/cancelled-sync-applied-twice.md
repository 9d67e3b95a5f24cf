# The retry of a cancelled sync was applied twice

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** 12 extra versions after 92 timeouts, and 18 after 138 interrupts.

**Cause.** The write that cleared the pending upload completed although the call was cancelled, and nothing recorded that the caller lacked the result.

**Fix.** An upload stays identifiable until a delivery marker exists, which is created on the caller's thread with no wait after it. See [The identity of an upload](../upload-identity.md), also for the instant that remains.

**Test.** `test_sync_that_is_cancelled_while_it_records_the_response_is_applied_once`, `test_sync_that_is_interrupted_after_its_response_is_applied_once`, `test_each_parameter_set_is_applied_at_most_once`.
