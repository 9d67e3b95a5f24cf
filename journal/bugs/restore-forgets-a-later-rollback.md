# A restore forgets a rollback whose point follows the backup

**Found by** a reviewer, and again by an independent tester (a model) of the default settings.

**Symptom.** A backup, good syncs, a bad release, and its rollback. The site is restored before an offline store returns. That store's replaced training is applied.

**Cause.** `resume` dropped such a rollback, since the backup has none of the replaced models, and with it the refusal.

**Fix.** It repeats it to the restored state, for that rollback's clients. Each client's exact range of replaced versions would spare the good training, but every record of the archive holds the whole log, and setting such a bound needs a new rule.

A rollback that changes no client is no longer logged. 32 repetitions of a command had been enough to push the real one out.

**Cost.** Those clients also lose their good training since the backup, once. `--skip-rollbacks` keeps it.

**Test.** `test_rollback_to_a_point_after_the_backup_still_refuses` and `test_rollbacks_that_change_nothing_displace_none`.
