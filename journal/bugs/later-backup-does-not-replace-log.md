# A later backup did not replace a missing log

**Found by** an independent tester (a model) who followed up leads in the operator's tools.

**Symptom.** `resume --change-log LATER_BACKUP` still refused.

**Cause.** A backup's entry named no writer, so it satisfied no required log.

**First attempt.** The manual was narrowed, since the missing log can have changes after that backup too. But so can any copy of a log: `resume` accepts
one that was taken at the backup's time, and cannot know better. The backup holds all that this copy holds, so refusing only the backup protected nothing.

**Fix.** A supplied backup of a proven branch that is later than the restored one counts as a copy of each log that it lists. A log that any entry shows in use after
it is still required, and the restored backup itself replaces nothing. `resume` says from when on even commands are unknown.

**Cost.** An operator who supplies the backup although commands followed it loses their changes, as with an old copy of the log.

**Tests.** `test_later_backup_supplies_the_changes_of_a_lost_log`, `test_later_backup_does_not_replace_a_log_that_was_used_after_it`.
