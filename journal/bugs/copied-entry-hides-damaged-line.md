# An entry from another log hid a damaged line

**Found by** a review of the fix for [unlogged deletions](http-deletion-is-never-logged.md), which appends entries late. It was shown on log files only.

**Symptom.** `resume` did not report a damaged line from after the backup, so it could miss a revocation.

**Cause.** A damaged line counted as no later than the next entry. But a move, `--change-log` and a second log on the machine append entries of any age.

**Fix.** Only an entry that is not older than the one before the damage dates it.

**Test.** `test_entries_copied_from_another_log_do_not_date_a_damaged_line`.
