# A restore from the archive dropped a latest upload that a rollback had replaced

**Found by** an independent tester (a model), whose part was rollbacks and extensions.

**Symptom.** That upload answered 410 after the restore, although it was readable before.

**Cause.** Below the retention's horizon the restorer read only the required uploads, which lack `replaced_upload_id`.

**Fix.** The backfill also reads the uploads that the client rows pin.

**Test.** `test_restore_keeps_the_latest_upload_that_a_rollback_has_replaced` in `tests/archive/test_damaged_restores.py`.
