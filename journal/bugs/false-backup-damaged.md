# Intact backups were logged as damaged

**Found by** an independent tester (a model), whose part was rollbacks and extensions.

**Symptom.** After pauses and kills, a node logged `backup_damaged` for an untouched archive. Two other testers saw it too.

**Cause.** By the code, a returning writer read objects that its successor had replaced, and then started a new backup under its outdated number.

**Fix.** Before it reports damage, a writer passes a read barrier, and compares the confirmed manifest with its own. The report itself is a compare-and-set in the ledger. An object that a listing omits is read before it counts as missing.

**Test.** `test_confirmed_manifest_has_all_rows_whichever_request_fails` in `tests/archive/test_backup_faults.py` covers the listing. The race of two writers was not reproduced.
