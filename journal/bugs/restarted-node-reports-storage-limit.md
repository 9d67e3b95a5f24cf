# A restarted node reported a storage limit that was not reached

**Found by** an independent tester (a model) who tested the core.

**Symptom.** Just after its start, a node refused an upload for `max_storage_bytes`, which another node accepted.

**Cause.** Until the node has counted the expired uploads, all count as retained, and the ledger's verdict was passed on
as a fact.

**Fix.** The refusal says that the node has not counted yet, with the short `Retry-After` of other refusals. A refusal
before the commit was rejected, since it would also refuse uploads that certainly fit, and retries.

**Test.** `test_node_that_has_not_counted_the_expired_uploads_does_not_report_the_storage_limit`.

**Cost and limits.** The node still refuses until it has counted, which on a replaced node follows the copy of the
history.
