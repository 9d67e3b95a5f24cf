# A retry was applied twice if a read came first

**Found by** an independent tester (a model) who followed leads in the tools.

**Symptom.** Another process's `get_model()` completed the pending upload, and the retry then took sequence 2.

**Cause.** Completing an upload and delivering its result were one state.

**Fix.** They are two. See [The identity of an upload](../upload-identity.md).

**Test.** `test_retry_is_applied_once_whichever_call_completed_it`.
