# A rollback stalls while the first node's disk is frozen

**Found by** an independent tester (a model) of the models' lifecycle.

**Symptom.** The disk of node 0 is frozen, and the other two nodes serve. A rollback is still pending after 60 s, and its clients cannot sync.

**Cause.** The first node with a quorum drove it. Node 0 still had one, and waited for a checkpoint without a timeout.

**Fix.** On [the job runner](../job-runner.md), the next node joins when `pending_count` has not fallen for 10 s. That delay is the cost.

**Test.** `test_next_node_finishes_when_the_first_hangs`.
