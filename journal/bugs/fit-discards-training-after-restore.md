# After a restore, `fit` dropped the training that the client still had

**Found by** an independent tester (a model) of clients across restores.

**Symptom.** The shared tensors had 3 passes and the local head 11.

**Cause.** `fit` always started from the cluster's model.

**Fix.** `fit.bin` records the sequence of its blend, which is the start while the cluster's is lower. A rollback discards it, as before. A file of 0.5.0 gets the sequence in its next call.

**Test.** `test_fit_continues_from_the_training_that_the_backup_lacks`.
