# A restore undoes a revocation that no log has seen

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** A token that was revoked by HTTP after the last logged entry is valid after `resume`.

**Cause.** Nothing that survives the cluster knows of the change.

**Fix.** None. This is open. See [the explanation](../late-changes-and-branches.md#a-change-that-no-log-has-seen) for the alternatives and costs.

**Test.** `test_restore_keeps_a_revocation_that_no_change_log_has_seen` (expected to fail) in `tests/known_issues`.
