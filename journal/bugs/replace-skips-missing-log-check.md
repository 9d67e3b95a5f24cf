# Replacing a rehearsal turned off the check for missing logs

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** `resume` succeeded without production's log, and a revoked token was valid.

**Cause.** The rehearsal's last entry was taken for the backup's successor.

**Fix.** Only proven entries replace the backup's list of logs. Within the backup's history, rounds decide which is later. See [the explanation](../late-changes-and-branches.md#branches) for the alternatives and costs.

**Test.** `test_rehearsal_does_not_replace_the_log_that_a_later_backup_lists`.
