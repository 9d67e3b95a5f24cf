# Erased lineages were readable for a second

**Found by** an independent tester (a model) who checked a record of requests against the promises.

**Symptom.** A lineage request just after `erase` got 200.

**Cause.** Only the next checkpoint deleted the rows, and the lookup did not consult the client's state.

**Fix.** `Replica.list_models`, which the dashboard uses too, omits erased versions. The error says that the lineage was erased.

**Test.** `test_erased_lineages_are_unreadable_before_the_next_checkpoint`.
