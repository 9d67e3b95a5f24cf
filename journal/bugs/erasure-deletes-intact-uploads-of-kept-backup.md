# An erasure deletes a whole segment of a kept backup for one damaged payload

**Found by** an independent tester (a model), whose part was the operator's tools.

**Symptom.** One payload of a kept backup had a flipped bit, and another client was erased. 75 intact uploads of 19 clients were gone from `restore --previous`.

**Cause.** [An earlier fix](damaged-kept-backup-is-never-erased.md) deleted every segment that the rewrite could not read whole. Its test had one upload in each segment.

**Fix.** The erasure copies what is intact: the rows, or else the index, and each payload that matches its digest. The manifest describes the rest, so that a restore still names it.

**Test.** `test_erasure_keeps_the_intact_uploads_of_a_damaged_segment` in `tests/archive/test_kept_backups.py`.
