# A young store trained on its last 14 days

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** With 28 days of sales, days 8 to 13 changed the uploaded weights.

**Cause.** One limit, a quarter of the history, served both the backtest and the upload.

**Fix.** The upload always lacks 14 days or 6 weeks. A store with no more than that uploads its profile with the network unchanged, so it still gets
neighbors.

**Test.** `test_network_of_a_young_store_is_not_trained_on_its_last_14_days`.
