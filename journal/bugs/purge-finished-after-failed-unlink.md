# `purge_finished` was logged after a failed `unlink`

**Found by** an independent tester (a model) of the storage.

**Symptom.** One EIO from `unlink` left a segment with erased parameters, and the retry reported success.

**Cause.** Compaction forgot the segment before it deleted the file.

**Fix.** It deletes the file and syncs the directory first.

**Test.** `tests/storage/test_read_errors.py`: `test_segment_that_cannot_be_deleted_stops_no_other_and_fails_the_purge_until_it_is_gone`.
