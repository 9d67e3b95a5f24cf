# The backup of a rehearsal is resumed as a real federation

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them.

**Symptom.** It then accepted the real tokens, and wrote a second origin to the real archive.

**Cause.** [The fix for moves](moved-rehearsal-enters-real-archive.md) passed the mark beside the export, so a backup lacked it.

**Fix.** A rehearsal's `origin_id` begins with `rehearsal`, and every copy of it stays one. Rehearsals that release 0.5.0 has started keep the mark only in a
move.

**Test.** `test_backup_of_a_rehearsal_stays_a_rehearsal` in `tests/transfer/test_suspended_copies.py`.

**Cost.** A rehearsal's backup can no longer stand in for a lost federation.
