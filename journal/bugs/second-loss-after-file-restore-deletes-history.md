# A second loss after a file's restore deleted the history

**Found by** an independent tester (a model), whose part was the archive, backups and moves.

**Symptom.** The site was lost during a file's backfill. The next restore lacked 4,150 of 4,223 uploads, and the nodes then deleted the complete previous backup.

**Cause.** A file's source id has a suffix, so it never matched a predecessor. And the previous backup was deleted because the federation had its last upload.

**Fix.** The comparison ignores the suffix. A previous backup is deleted only after each of its receipts and lineages was found, and each payload in the new backup's indexes. A restore reports a missing predecessor.

**Rejected.** Deleting by age alone would double the archive for a week after each `resume`. A flag for a gap in the federation would not reach the next cluster.

**Cost.** One lookup for each row of the previous backup, in a thread. It was not measured at the documented size.

**Test.** `test_loss_during_the_backfill_of_a_file_loses_no_row` in `tests/archive/test_successive_backups.py`.
