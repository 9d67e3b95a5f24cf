# A short loss of the mount corrupted the backup unnoticed

**Found by** an independent tester (a model), whose part was the archive, backups and moves.

**Symptom.** The writer lacked the archive's mount for 2 s. It wrote below the mount point, and the ledger confirmed that manifest. The status showed no lag, and no restore worked.

**Cause.** The writer checked neither the archive's identity nor a listing.

**Fix.** It reads the identity before its writes and after them, and then lists the objects before it confirms. In that order only two losses of the mount within one step could pass. An object counts as missing only while the identity is present.

**Cost.** Three more requests for each step; see [verified backups](../verified-backups.md).

**Test.** `test_nothing_is_confirmed_below_an_empty_mount_point` in `tests/archive/test_backup_faults.py`.
