# One NoSuchKey during a restore lost uploads for good

**Found by** an independent tester (a model), whose part was the code against the documents of its dependencies.

**Symptom.** The restore marked 8 latest uploads as lost without a word, and the intact backup was deleted within 25 s.

**Cause.** Each segment was read once, and a lost upload keeps the receipt by which the backup was judged.

**Fix.** A missing or damaged part is read five times over 3 s. A remaining loss is reported, and keeps the previous backup.

**Cost.** Each object that really is missing delays the restore by 3 s.

**Test.** `test_restore_has_all_rows_whichever_request_fails_once` in `tests/archive/test_backup_faults.py`, and `test_previous_backup_stays_if_an_old_segment_was_missing_during_the_restore` in `tests/archive/test_damaged_restores.py`.
