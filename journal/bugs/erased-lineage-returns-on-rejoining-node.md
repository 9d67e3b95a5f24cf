# A rejoining node kept an erased client's lineages

**Found by** an independent tester (a model) who checked a record of requests against the promises.

**Symptom.** After an erasure in the second in which a wiped node rejoined, that node answered 200 and the others 410.

**Cause.** The same as for [a replaced node](erased-lineages-return-with-history.md), which has the fix.

**Test.** `test_history_page_from_before_an_erasure_brings_no_lineage_back`, `test_upgrade_removes_the_erased_lineages_that_an_earlier_release_brought_back`.
