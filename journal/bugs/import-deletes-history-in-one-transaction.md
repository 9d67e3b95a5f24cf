# An import under a deleted name deleted the old history in one transaction

**Found by** a review of the fix that made expiry need little free space.

**Symptom.** `restore --replace` made `ledger.sqlite-wal` as large as the replaced federation's history. Without that much free space, no checkpoint could succeed.

**Cause.** The old rows share their keys with the import's, so the checkpoint that creates the import deleted them all itself.

**Fix.** They are deleted just before it, 256 rows at a time. That is safe although the last checkpoint still has the old federation: its deletion is in the log, and a node applies the log before it serves.

**Cost.** One sync for each 256 rows, which was not measured. That checkpoint still waits for all of them.

**Tests.** `test_write_ahead_log_stays_small_while_a_large_history_is_removed[import]`, `test_import_under_a_deleted_name_is_replayed_after_a_crash_before_its_checkpoint`.
