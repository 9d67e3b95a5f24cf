# A replaced node copied an erased client's lineages back

**Found by** an independent tester (a model) who tested the ledger.

**Symptom.** A client was erased while a replaced node downloaded history. That node served all of its lineages.

**Cause.** A peer exported a page of history before it had checkpointed the erasure. The receiver had already deleted the client's lineages, and inserted the page unfiltered.

**Fix.** The import of a page repeats all erasures in the same transaction. It takes them from memory under the checkpoint lock, because decoding every client's row for every page would be slow. The migration to format 4 deletes the lineages that had returned.

**Test.** `test_history_page_from_before_an_erasure_brings_no_lineage_back`, `test_upgrade_removes_the_erased_lineages_that_an_earlier_release_brought_back`.
