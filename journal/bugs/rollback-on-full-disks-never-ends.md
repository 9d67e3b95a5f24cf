# A rollback on full disks never ends

**Found by** an independent tester (a model) of the models' lifecycle.

**Symptom.** A bad release fills all disks. The operator rolls back and shortens `upload_retention_s`. After 120 s all clients are still fenced, and all nodes are still `disk_full`.

**Cause.** A deadlock. The driver's election excluded full nodes, although a copy stores no fragments, and a pending rollback stops the expiry.

**Fix.** The driver runs on [the job runner](../job-runner.md), which excludes no node. The tester proposed a preference for nodes with space, which would have left [the frozen disk](rollback-stalls-on-a-frozen-node.md).

**Test.** `test_rollback_ends_on_full_disks`.
