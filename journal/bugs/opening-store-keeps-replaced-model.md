# A store that did not sync yet kept its replaced model

**Found by** an independent tester (a model) of rollbacks and copied models.

**Symptom.** After a rollback, an opening order stayed up to 3.8 times off that of an empty state directory. A store with three days of sales sent no request at all.

**Cause.** Only a sync noticed a rollback. Without held-out days all errors are 0, and the first candidate won.

**Fix.** A cycle that cannot train reads the cloud model. If that is a copy or the initial model, every candidate from an earlier version is discarded, with its file, before the new one is saved. The latest candidate wins a tie.

**Test.** `test_store_that_does_not_sync_yet_forecasts_without_its_replaced_model`.
