# A restarted node reported a storage limit that was not reached

**Found by** an independent tester (a model) who tested the core.

**Symptom.** Just after its start, a node refused an upload for `max_storage_bytes`, which another node accepted.

**Cause.** Until the node has counted the expired uploads, all count as retained, and the ledger's verdict was passed on
as a fact.

**First fix.** The refusal only said that the node had not counted yet. It lasted for the whole copy of a replaced node's
history, since the count waited for that.

**Fix.** The count needs only retained receipts, which are never in a history gap. It writes its own checkpoint, because
`synced_position` stands still during a gap: removing only the explicit check changed nothing. An upload that the ledger
rejects meanwhile waits for the count, and is committed again. A refusal before the commit was rejected, since it would
also refuse uploads that certainly fit, and retries.

**Tests.** `test_returning_node_accepts_its_first_upload_below_the_storage_limit`,
`test_node_that_has_not_counted_the_expired_uploads_does_not_report_the_storage_limit`.

**Cost and limits.** Such an upload is stored twice. If the count takes over 3.5 s, it gets the first fix's refusal.
