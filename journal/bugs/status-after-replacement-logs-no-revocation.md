# The status logs no revocation from before a replacement

**Found by** an independent tester (a model) of the last fixes.

**Symptom.** After a backup, an admin file that it does not list revoked a client, made a second backup and restored that with `--replace`. `cluster status` ran before any `resume`, and did not log the revocation. After the cluster's loss, `resume` of the first backup exited with 0 and readmitted the client. Without the replacement it refuses.

**Cause.** `has_served` is false for a restored federation, so the status [logs only the changes during its suspension](status-of-suspended-federation-logs-no-revocation.md).

**Fix.** The status of a restore that was never resumed logs each credential that the log has for none of its branches. It logs them in the restore's own branch, so a rehearsal's stay unproven.

**Cost.** Such a restore then counts as a copy that may have served, so a later `resume` can need `--accept-branch`. With a complete log, the status adds nothing.

**Tests.** `test_status_logs_a_revocation_from_before_a_replacement`, `test_status_logs_nothing_for_a_restore_without_unknown_changes`.
