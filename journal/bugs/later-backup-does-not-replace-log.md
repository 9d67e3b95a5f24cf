# A later backup does not replace a missing log

**Found by** an independent tester (a model) who followed up leads in the operator's tools.

**Symptom.** `resume --change-log LATER_BACKUP` still refused.

**Cause.** A backup's entry named no writer, so it satisfied no required log.

**First attempt.** The manual was narrowed, since the missing log can have changes after that backup too. But so can any copy of a log: `resume` accepts
one that was taken at the backup's time, and cannot know better. The backup holds all that this copy holds, so refusing only the backup protected nothing.

**Second attempt, undone.** A later backup counted as a copy of each log that it lists, and `resume` printed from when on even commands were unknown.
[That revived a revoked token](later-backup-overrides-missing-log.md) without `--trust-credentials`.

**Why no safe fix exists.** The manual of 0.3.0 made two promises: a later backup ends the refusal, and `resume` repeats every revocation by a command. Take two runs. Each has two backups, and then
loses the cluster and the log. In the second, `client revoke` follows the later backup. That command writes only to the cluster and the log, so both runs leave the same two files, and `resume` must answer both alike.
If it proceeds, the second run revives a revoked token with exit status 0. If it refuses, the first needs `--trust-credentials`. So the two promises contradict each other, and the one whose breach can be undone gives way.
The commands of 0.3.0 refused too, so no program that worked is broken.

The argument holds whether or not the later backup has changes of its own, so accepting only such a backup is no way out. Neither is a second copy of the log, beside the backups or in the user's home directory:
where it survives, `--change-log` takes it already, and where it is lost, the two runs are equal again.

`resume` still repeats the later backup's changes, once `--trust-credentials` is passed.

**Tests.** `test_later_backup_supplies_the_changes_of_a_lost_log`. `test_later_backup_replaces_a_lost_log_that_has_no_later_change` is expected to fail.
