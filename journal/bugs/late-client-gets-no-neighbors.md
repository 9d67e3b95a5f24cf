# A client that joined a trained fleet got no neighbor

**Found by** an independent tester (a model) who tested the weights.

**Symptom.** A ninth regression, alike in everything, started 200 passes late and trained alone for 20 syncs and more.

**Cause.** The distance penalty grows with the squared distance, and the reward only with the distance times the update. Alone, the client also measured a training rate of 1 from its own noise.

**Fix.** A client *lags* if the nearest upload is over 4 updates away. It then pays no distance penalty for a candidate that its update points to by 4 standard deviations of chance, and extrapolates
toward it with the [rate that noise does not raise](distinct-clients-stay-averaged.md#fix). The step remains a bounded multiple of its own update, so an outlier gains nothing.

**Test.** `test_client_that_joins_a_trained_fleet_catches_up`.
