# A page of history outlived the restore of its federation

**Found by** an independent tester (a model) who tested the ledger.

**Symptom.** A replaced node downloaded a page while `restore --replace` ran. It then answered a retry with a round id of the deleted federation, and the current model
with 410.

**Cause.** The page's rows were inserted after the receiver had checkpointed the import of the same name, and the new rows then lost against them. Only snapshots
compared the position of the import.

**Fix.** A page ends with the gap, so its rows of a federation that was imported after the gap are skipped. An import that is not checkpointed yet deletes them at its
checkpoint.

**Test.** `test_page_adds_no_rows_to_a_federation_that_was_imported_after_its_export`.
