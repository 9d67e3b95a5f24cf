# A failed sync destroyed the head of an applied upload

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** After a lost response and a second failed sync, a restart had the body of round 2 with the head of round 3, or with NaN.

**Cause.** One staged file was overwritten before the upload was validated and while an earlier one was pending.

**Fix.** The tensors are staged under the upload's sequence, by a callback that runs under the directory's lock after validation and after the pending upload is complete. A local parameter with NaN is refused. See [Restoring a module](../adapter-restarts.md).

**Test.** `test_failed_sync_does_not_replace_the_head_of_an_applied_upload`, `test_head_with_nan_is_not_saved`.
