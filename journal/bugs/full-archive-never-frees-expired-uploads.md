# A full archive never freed its expired uploads

**Found by** an independent tester (a model), whose part was the archive, backups and moves.

**Symptom.** After an outage longer than the retention, every step failed with ENOSPC, although the result would have fitted.

**Cause.** Replaced objects were deleted only after a manifest with the whole backlog.

**Fix.** After a failure, the writer first drops the expired payloads and confirms that alone. It keeps those that the manifest's own client rows require, so the backup stays restorable.

**Not changed.** That step needs space for the rewritten rows, which the failed step's deleted objects provide.

**Test.** `test_expired_payloads_are_freed_while_no_new_upload_fits` in `tests/archive/test_backup_faults.py`.
