# A node that rejoined on a full disk held up another replacement

**Found by** an independent tester (a model) who tested the changes to replacements. It came with [the empty write-ahead log](frozen-node-delays-replacement.md).

**Symptom.** Beside a node with under 64 MB free, a healthy empty node needed over a minute to join instead of 4 s.

**Cause.** A node released its learner, which is the lock of all replacements, only after etcd had exited. Writing the log now failed before etcd started, so the learner stayed through each backoff.

**Fix.** That failure removes the learner too, and logs `etcd_cannot_run` as before.

**Test.** `test_node_on_a_full_disk_holds_no_learner_between_its_attempts`.
