# A start on a completely full disk reported an I/O error

**Found by** an independent tester (a model) who followed up the leads in the core.

**Symptom.** The node exited with `disk I/O error`, which suggests a hardware fault.

**Cause.** SQLite needs space for its shared-memory file, and reports SQLITE_IOERR_SHMSIZE.

**Fix.** The error names the full disk. The node still needs some free space to start.

**Test.** `tests/ledger/test_integrity.py`: `test_start_on_a_full_disk_names_the_cause`.
