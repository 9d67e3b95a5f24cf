# One suspension blocked the backups of a large federation

**Found by** an independent tester (a model) who followed up leads in the operator's tools.

**Symptom.** A page had 282 MB, above the client's limit, and the retries exhausted the node's memory.

**Cause.** A restore writes all models in one round, and a page held whole rounds.

**Fix.** The cursor can name a model within a round. A row's key is used, not an offset, since an erasure removes rows. The command of 0.3.0 would drop that field and loop, so it still gets whole rounds. See [the explanation](../late-changes-and-branches.md#backups-and-versions) for the alternatives and costs.

**Test.** `test_models_of_a_restore_span_several_pages`.
