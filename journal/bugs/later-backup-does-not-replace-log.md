# A later backup does not replace a missing log

**Found by** an independent tester (a model) who followed up leads in the operator's tools.

**Symptom.** `resume --change-log LATER_BACKUP` still refused.

**Cause.** A backup's entry named no writer, so it satisfied no required log.

**First attempt.** The manual was narrowed, since the missing log can have changes after that backup too. But so can any copy of a log: `resume` accepts
one that was taken at the backup's time, and cannot know better. The backup holds all that this copy holds, so refusing only the backup protected nothing.

**Second attempt, undone.** A later backup counted as a copy of each log that it lists, and `resume` printed from when on even commands were unknown.
[That revived a revoked token](later-backup-overrides-missing-log.md) without `--trust-credentials`.

**Still open.** With the log lost, the backups are the same whether or not a revocation followed the later one. So `resume` either refuses in both cases or in
neither, and it refuses. It repeats the backup's changes once `--trust-credentials` is passed.

**Tests.** `test_later_backup_supplies_the_changes_of_a_lost_log`. `test_later_backup_replaces_a_lost_log_that_has_no_later_change` is expected to fail.
