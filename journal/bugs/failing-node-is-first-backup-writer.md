# A node that cannot use the archive is still the first to run its jobs

**Found by** an independent tester (a model), by reading the fixes of the continuous backup.

**Symptom.** Each such node delayed a backup by 30 s, and the deletions and erasures of kept backups by 600 s.

**Cause.** The common job runner had replaced the elections, and the archive's jobs stated no preference.

**Fix.** Nodes with an archive error or a gap in their history rank last.

**Test.** `test_node_with_an_archive_error_is_the_last_to_write_a_backup` in `tests/archive/test_backup_faults.py`.
