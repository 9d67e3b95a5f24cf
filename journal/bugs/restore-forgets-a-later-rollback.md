# A restore forgets a rollback whose point follows the backup

**Found by** a reviewer, and again by an independent tester (a model) of the default settings.

**Symptom.** A backup, good syncs, a bad release, and its rollback. The site is restored before an offline store returns. That store's replaced training is applied.

**Cause.** `resume` dropped such a rollback, since the backup has none of the replaced models, and with it the refusal.

**Fix.** From level 2, a second record after the fence adds each client's new version to the logged rollback. Before the fence those are not final, since clients still sync. `resume` makes them the clients' `min_base_version`, which refuses exactly what the rollback had refused.
Where the versions are unknown, it rolls those clients back to the restored state.

The first attempt had only that second part. It passed the tester's script, but discarded all good training since the backup, and `test_version_floor_refuses_no_upload_after_a_restore_from_an_older_backup` rightly failed.

A rollback that changes no client is no longer logged. 32 repetitions of a command had been enough to push the real one out.

**Cost.** Up to 96 KiB for each logged rollback, in every record of the archive. Without the versions, the clients lose their good training since the backup, once, unless `resume` has `--skip-rollbacks`.

**Test.** `test_rollback_to_a_point_after_the_backup_still_refuses` and `test_rollbacks_that_change_nothing_displace_none`.
