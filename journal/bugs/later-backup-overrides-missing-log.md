# A later backup let `resume` undo a revocation

**Found by** an independent tester (a model) who retested the fixes of the operator's tools.

**Symptom.** Two backups, a revocation, and the loss of the cluster with its log. `resume --change-log LATER_BACKUP` succeeded, and the revoked token worked. Release 0.3.0 refused.

**Cause.** A regression of [the second attempt to take a backup in place of a log](later-backup-does-not-replace-log.md).

**Fix.** That attempt is undone, since a needless refusal is the lesser harm.

**Cost.** A lost log needs `--trust-credentials` even with a later backup.

**Test.** `test_later_backup_supplies_the_changes_of_a_lost_log`.
