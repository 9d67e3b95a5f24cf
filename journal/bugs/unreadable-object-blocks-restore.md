# An unreadable object blocks a restore

**Found by** an independent tester (a model), whose part was the fixes of the continuous backup.

**Symptom.** The store answered each read of one segment with an error. The backfill never passed it, even with `--accept-missing`, and `abandon-backfill` also dropped the later, intact segments.

**Cause.** A restore omitted only what is missing or damaged. The job runs on any node, and the ledger did not record `--accept-missing`.

**Fix.** From level 2 the ledger records the statement, also when the operator repeats the command during the backfill. An object then counts as damaged if 25 reads fail while the archive's identity is readable. Without the statement, a restore passes an unreadable client page that later ones supersede, and a definition that has a copy.

**Rejected.** An omission after some failures without a statement, as in [the writer](unreadable-object-stops-backup.md). The writer still has the rows, but a restore would drop those of every object in cold storage, which waiting saves.

**Cost.** About 15 s of retries for each unreadable object, by their delays.

**Test.** `test_restore_with_accept_missing_omits_an_unreadable_object` and `test_backfill_waits_for_an_unreadable_object_until_the_operator_accepts_its_loss` in `tests/archive/test_damaged_restores.py`.

**A bug in this fix.** An independent tester (a model) who read this fix repeated a command with `--replace`, and added `--accept-missing` as advised. That deleted the serving federation with its new uploads.
It is now refused while that federation serves and its restore runs, and a repetition with `--previous` records the statement.
`test_backfill_waits_for_an_unreadable_object_until_the_operator_accepts_its_loss` has the refusal.
