# A rollback during `TorchAdapter.fit` exhausted `folds`

**Found by** an independent tester (a model) of the client library, as a lead.

**Symptom.** The repetition raised "folds is empty" for a scikit-learn splitter.

**Cause.** Each attempt iterated over the generator.

**Fix.** It becomes a list before the first. It costs nothing.

**Test.** `test_folds_from_a_generator_survive_a_rollback_during_the_pass`.
