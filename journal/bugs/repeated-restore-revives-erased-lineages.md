# A repeated restore brought erased lineages back

**Found by** an independent tester (a model) who followed the other testers' leads.

**Symptom.** A client was erased during a backup. An interrupted and repeated restore served its lineages.

**Cause.** The second run inserted the models of the early page again, but skipped the client's row as not newer, and with it the erasure.

**Fix.** `apply_rows` drops the models that the imported client's erasure covers. This changes only history rows, so it applies to entries of every version.

**Test.** `test_repeated_page_of_an_import_brings_no_erased_lineage_back`.
