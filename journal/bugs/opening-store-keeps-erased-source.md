# A store before its opening kept its copy of an erased store's model

**Found by** an independent tester (a model) of the store agent's fixes.

**Symptom.** After the source of `enroll --like` was erased, the new store's forecast was 0.21 to 6.9 times that of an empty state directory. Release 0.5.0 has the bug too.

**Cause.** The agent discarded models below `replacement.version`. An erasure builds a new version, and keeps that number.

**Fix.** If the cloud model has an empty lineage, all models below its own version are discarded.

**Cost.** None is known.

**Test.** `test_opening_store_forecasts_without_the_model_of_its_erased_source`.

**The remaining cases.** A store that could train by its next cycle synced from the cached copy, and a rebuilt copy with other inputs kept the old one's `replacement.version`. Now a store reads its model in each cycle until its first upload, and any new version of a copy discards what descends from an earlier one. That also deleted a branch. `test_first_upload_of_a_new_store_has_nothing_of_its_erased_source` passes.

If that read failed and the sync did not, the copy was still uploaded, as an independent tester (a model) of this fix showed. The store now syncs only after the read.

**After a restore** the copy was still uploaded, as an independent tester (a model) of the client and the store agent showed. The agent took `highest_sequence` above 0 for an upload, but a restore raises it in every client. It now tests `acknowledged_sequence` (`test_first_upload_after_a_restore_has_nothing_of_the_erased_source`). The cost is one more read in each cycle until the state directory has an acknowledged upload.
