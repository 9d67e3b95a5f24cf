# A rollback discards an upload from before its point

**Found by** an independent tester (a model) of the models' lifecycle.

**Symptom.** A client calls `upload()` and reads no model. A rollback to a later point gives it the version before, here the initial zeros, marked as exact.

**Cause.** The search for sources looked only at versions, and a copy makes its first input the client's upload.

**Fix.** `add_unblended_uploads` finds each client's latest upload at the point. If no version and no earlier rollback covers it, it becomes the copy's only input, and the copy is reported as inexact. Restoring the upload without a model, so that the next read blends it, would be closer to a read at the point. The rule requires the upload to be the first input, so that would have needed a level.

The opposite mistake was beside it: a model that was rebuilt after the point, as after an erasure, counted as the model of its upload's round. Only an upload's first model now does. A further seed of `test_reference_model.py` showed the same for a copy whose first input was erased: its initial version has no row, and counted as exact at any point. It is now reported as inexact, and so is a rebuilt model from before a move or restore, which keeps no round. Three more seeds showed that.

**Cost.** One scan of the uploads after the point, and one lookup for each client whose sequences that scan does not account for.

**Test.** `test_upload_from_before_the_point_stays_without_a_model` and `test_rebuilt_model_counts_toward_its_own_round`.
