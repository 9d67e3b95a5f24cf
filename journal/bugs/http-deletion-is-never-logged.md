# A deletion by plain HTTP reached no change log

**Found by** an independent tester (a model) who retested the fixes of the operator's tools.

**Symptom.** After such a deletion, a restore resumed without `--undelete`, and all old tokens worked.

**Cause.** [Nodes logged](restore-undoes-unlogged-revocation.md) only changes of credentials, and `cluster status` sees only federations that exist.

**Fix.** The node appends the deletion to the listed logs on its machine, under the same condition as the command (`PhaseStatus.has_served`).

**Still open.** A node that reaches no log, or dies between the commit and the append, logs nothing, and no federation remains in which to list the caller (`test_restore_needs_undelete_after_a_deletion_that_no_change_log_has_seen`).
An entry before the commit would make the status report a rollback whenever the deletion fails.

**Test.** `test_deletion_needs_undelete_after_a_restore`.
