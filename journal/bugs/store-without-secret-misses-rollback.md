# A store with an unreadable secret missed a rollback

**Found by** an independent tester (a model) of the store agent's fixes.

**Symptom.** It went on forecasting from the replaced model.

**Cause.** Only a sync updated the model of a store that can train, and such a store no longer syncs. That came with the fix that stops uploads without a secret.

**Fix.** It reads its model instead.

**Test.** `test_store_with_an_unreadable_secret_forecasts_without_its_replaced_model`.
