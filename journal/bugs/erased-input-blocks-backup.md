# A model with an erased input blocked every backup and move

**Found by** an independent tester (a model) who followed the other testers' leads.

**Symptom.** `federation backup` failed with "it lacks the bytes of 1 uploads", also after a repeated erasure.

**Cause.** [The model was committed after the erasure](erased-upload-in-new-model.md), so `has_erased_input` was false, and the export required bytes that it omits.

**Fix.** No such model commits any more. For stored ones, a starting node compares the inputs of the current models with the retained uploads in its database, and commits an `ErasedInputsRecord` for those that are missing. The next read rebuilds the model.

**Rejected design.** A migration of `ledger.sqlite` would run at a different position on each node, and the old log's tail can still commit such a model after it. The replicas would diverge.

**Cost.** One pass over the current models at each start, only in federations with an erased client.

**Test.** `test_start_of_a_node_marks_the_models_that_an_earlier_release_gave_an_erased_input`. It was also checked once with real nodes: in three federations on which release 0.3.0 had the bug, every backup failed before the upgrade and succeeded after it.
