# An import that restarts forgets `--accept-missing`

**Found by** an independent tester (a model), by reading the restore from the archive.

**Symptom.** The owner wrote another manifest while `restore --from-archive --accept-missing` read the clients. The backfill then waited for an unreadable object that the operator had given up, until the command was repeated.

**Cause.** `_import_clients` replaces the import if its manifest is no longer the latest, and the statement belonged to the replaced import.

**Fix.** It commits the statement again for the new import. A crash between the two records still drops it, which omits nothing.

**Test.** `test_import_that_restarts_from_a_later_manifest_keeps_accept_missing`. It was written after the fix, and without that commit its backfill never ends.
