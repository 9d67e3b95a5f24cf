# A partial file of a kept backup escaped an erasure

**Found by** an independent tester (a model), whose part was the fixes of the continuous backup.

**Symptom.** A site was lost during the write of a segment to a directory. The backup was kept, and its temporary file held an erased client's upload for up to 7 days.

**Cause.** Only a backup's writer and its deletion removed partial files. A kept backup has no writer, and an erasure no longer deletes it.

**Fix.** The erasure in a kept backup first removes its partial files. By the code, a complete object after the last manifest still stays if no listed row needs the erasure.

**Cost.** If two nodes rewrite the backup at once, one can remove the other's temporary file, and that write is repeated.

**Test.** `test_erasure_removes_the_partial_objects_of_a_kept_backup` in `tests/archive/test_damaged_restores.py`.
