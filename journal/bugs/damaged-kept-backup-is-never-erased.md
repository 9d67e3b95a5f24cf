# One damaged segment kept an erased client's bytes in a whole kept backup

**Found by** its author as an open bug. An independent tester (a model), whose part was the fixes of the continuous backup, showed that every restore of a damaged backup leads to it.

**Symptom.** After such a restore and an erasure, all 5 uploads of the client stayed in the kept backup for up to 7 days. Release 0.5.0 deleted that backup.

**Cause.** The rewrite ended at the first damaged segment.

**Fix.** The rewrite deletes a segment whose rows are unreadable, or that needs a rewrite and has a damaged payload of another client. The manifest still lists it, so that a restore names the omission.

**Cost.** The other clients' rows in that segment were lost with it, until [a later fix](erasure-deletes-intact-uploads-of-kept-backup.md). [Another](erasure-misses-kept-backup-with-a-defect.md) covers the other defects.

**Test.** `test_erasure_reaches_a_kept_backup_that_is_damaged` in `tests/archive/test_damaged_restores.py`, which was an expected failure. Its case with a damaged payload of the erased client passed before too.
