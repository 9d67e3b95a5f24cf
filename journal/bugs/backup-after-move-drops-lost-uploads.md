# After a move, a backup replaced the only copy of lost uploads

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** The old file was gone without a warning.

**Cause.** An import stores a lost upload like an expired one, and only uploads marked as lost were looked for.

**Fix.** An absence counts as an expiry only if the retention explains it. See [the explanation](../late-changes-and-branches.md#backups-and-versions) for the alternatives and costs.

**Test.** `test_backup_after_a_move_keeps_the_file_that_has_a_lost_upload`.
