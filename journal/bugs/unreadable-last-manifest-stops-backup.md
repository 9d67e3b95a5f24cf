# An unreadable last manifest stops the backup after a restart

**Found by** the author of [the fix for other objects](unreadable-object-stops-backup.md), by reading.

**Symptom.** Each read of the confirmed manifest failed with an error. After a restart of its writer, the backup never advanced.

**Cause.** That object could not count as damaged, since the new backup reads it to find its predecessor.

**Fix.** It counts like any other object. The rewrite treats an unreadable manifest as damaged, and links to the one before.

**Test.** `test_unreadable_last_manifest_stops_no_backup_after_a_restart` in `tests/archive/test_backup_faults.py`.
