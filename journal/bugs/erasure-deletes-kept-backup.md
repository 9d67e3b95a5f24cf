# An erasure deleted the only copy of other clients' uploads

**Found by** an independent tester (a model), whose part was the default settings and the known bugs.

**Symptom.** After the restore of an older file, one client's erasure deleted the kept backup with everybody's later uploads.

**Cause.** That was the simplest way to leave no erased bytes.

**Fix.** The nodes rewrite the kept backup without that client. No ledger confirms its manifests, so the successor has a fixed name and a create-only write, and deletions follow only the latest manifest.

**Later fixes.** A kept backup [no longer goes after 7 days](kept-backup-is-deleted-unnamed.md), and an erasure [reaches a damaged one](damaged-kept-backup-is-never-erased.md).

**Test.** `test_restore_of_an_older_file_keeps_the_later_backup_without_erased_rows` in `tests/archive/test_successive_backups.py`.
