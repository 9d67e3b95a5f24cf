# One diverged node suspended every federation

**Found by** an independent tester (a model), from 4 failures in 6 runs of `test_node_exports_once_the_peer_that_differed_has_lost_its_ledger`.

**Symptom.** A node restarted with a `last_upload_id` that was too high. Its intact peer logged `rollback_detected`, 0.2 to 0.6 s before `ledger_differs_from_peers`.

**Cause.** Digests are compared once a second, and the first comparison uses the stored digest. In between, the node wrote its counters to the archive's progress, where they were ahead of the peer's.

**First fix.** Only a serving node writes. The test still failed in 2 of 5 runs, since the node serves in that second.

**Fix.** Each write of the progress compares the digest at its own position, after at least one entry since the start. That costs one round trip for each `archive_interval_s`.
A node whose peers do not answer still writes, because the progress also keeps other clusters from taking over.

**Rejected.** The counters of the last periodic comparison are up to 1 s old, which would hide a rollback of that second.

**A second flaky test** had a cause in itself. `test_diverged_node_does_not_answer_while_the_log_is_full` imitated an old release with entries of the current version. A node that applied one of them only after the upgrade
began its state digest earlier than the others. The imitation now writes version 5, the last without a state digest, and one node always lags. With that lag the old imitation failed in 4 of 4 runs.
