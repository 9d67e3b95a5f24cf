# A write error at a start was reported as a full disk

**Found by** an independent tester (a model) of the core.

**Symptom.** With EIO for writes to `ledger.sqlite-shm`, a node exited with "because its disk is full".

**Cause.** SQLite reports every failure to extend that file as `SQLITE_IOERR_SHMSIZE`.

**Fix.** The node names a full disk only if it cannot allocate 1 MiB either, and otherwise a failed write. A limit on the file size still counts as a full disk.

**Cost.** None. The node exits in both cases.

**Test.** `test_start_with_a_write_error_does_not_report_a_full_disk`.
