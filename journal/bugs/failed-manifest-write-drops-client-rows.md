# One failed write of a manifest dropped client rows from the backup

**Found by** an independent tester (a model), whose part was the archive, backups and moves.

**Symptom.** After one 503 from S3 the status called the backup current. After a restore, 7 of 19 uploads got 404 and a retry was applied twice. With an enrollment in that step, no restore worked.

**Cause.** The draft advanced its cursor when it read a page, but the page's client rows were only in a local variable. The draft outlived the error, and the rows did not.

**Fix.** A failed step discards its draft, and the next one reads the confirmed manifest again. A manifest of 0.5.0 is not called current, and its first successor has all clients. If the site is lost before that, the restore leaves out the uploads that no client row knows, and names them. See [verified backups](../verified-backups.md).

**Cost.** A step that fails five times on one object writes all of its objects again. An upgrade rewrites the client rows, and rereads each backup once.

**Test.** `test_confirmed_manifest_has_all_rows_whichever_request_fails` and `test_backup_without_client_rows_is_not_current_and_heals_after_an_upgrade` in `tests/archive/test_backup_faults.py`. Since retries hide the bug, the first also fails all five attempts of a request.
