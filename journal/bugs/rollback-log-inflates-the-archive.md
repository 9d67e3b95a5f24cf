# An owner can inflate the shared archive through the rollback log

**Found by** an independent tester (a model) of access control.

**Symptom.** An owner resumes its federation with log entries of 550 KB each. Twenty revocations then add 118 MiB to the archive.

**Cause.** The entries of a request were stored unchecked, and every record of the archive has the whole log.

**Fix.** An entry may have about 8 bytes for each client and 8 KiB, and no time that is a century ahead, which made every later rollback invalid.

**Test.** `test_impossible_log_entry_is_refused`.
