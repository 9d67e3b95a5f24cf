# A store that returned to an earlier catalog got no forecast

**Found by** a review of the code by an independent tester (a model) who tested the store agent.

**Symptom.** Exit status 1, although the last eight catalogs are accepted.

**Cause.** The saved model's fingerprint covered more products than the file had.

**Fix.** If the file is a prefix of the products saved with the model, the agent uses those. Every row keeps its meaning.

**Test.** `test_store_that_returns_to_an_earlier_catalog_keeps_forecasting`.
