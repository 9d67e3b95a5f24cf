# The status logs no revocation from before a replacement

**Found by** an independent tester (a model) of the last fixes. **Open,** without an attempt.

**Symptom.** After a backup, an admin file that it does not list revoked a client, made a second backup and restored that with `--replace`. `cluster status` ran before any `resume`, and did not log the revocation. After the cluster's loss, `resume` of the first backup exited with 0 and readmitted the client. Without the replacement it refuses.

**Cause.** `has_served` is false for a restored federation, so the status [logs only the changes during its suspension](status-of-suspended-federation-logs-no-revocation.md).

**Test.** `test_status_logs_a_revocation_from_before_a_replacement` is expected to fail.
