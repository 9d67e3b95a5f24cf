# A finalized cluster's backup made the ledgers of a mixed cluster differ

**Found by** an independent tester (a model) who tested the server's fixes.

**Symptom.** A backup had a `--like` client that level 2 had erased before its first upload. It was restored into a cluster with a node of 0.5.0, and the client was rolled back to its initial model.
After `finalize`, one lineage read gave 410 on that node and 200 on the others. The digests were equal.

**Cause.** `first_unerased_version` no longer needs an `erased_sequence`, and the rollback's rule stored it in `erasure_base_version` at any level. The change had seemed safe, since only level 2 makes such a row, but a backup carries it to level 1.

**Fix.** At level 1 the rule stores 0 for such a client, as 0.5.0 does. Clearing the field at the import was rejected: a node of 0.5.0 would keep it, and differ in the other direction.

**Cost.** After such a rollback, the erased versions and the initial version after the erasure answer as expired, as in 0.5.0. The digest at the finalization still omits the field.

**Test.** `test_rollback_at_level_1_ignores_the_erasure_of_a_copied_model_as_release_0_5_0_does`.
