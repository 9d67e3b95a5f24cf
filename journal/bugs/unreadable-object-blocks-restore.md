# An unreadable object blocks a restore (open)

**Found by** an independent tester (a model), whose part was the fixes of the continuous backup.

**Symptom.** The store answers each read of one segment with an error. The backfill never passes it, even with `--accept-missing`, and `abandon-backfill` also drops the later, intact segments.

**Cause.** A restore omits only what is missing or damaged. The job runs on any node, and the ledger does not record `--accept-missing`.

**Why it is open.** An omission after some failures, as in [the writer](unreadable-object-stops-backup.md), was rejected: the writer still has the rows, but a restore would drop those of every object in cold storage, which waiting saves. The statement needs a new field in the import's record, which was not attempted. The error now names the object. Once the operator deletes it, the restore omits only that object.

**Test.** `test_restore_with_accept_missing_omits_an_unreadable_object` in `tests/archive/test_open_backup_bugs.py` is an expected failure, and checks the workaround.
