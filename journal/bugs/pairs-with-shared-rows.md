# Alike pairs that share most of their rows blend only with each other

**Found by** an independent tester (a model) of the store agent, as a lead. A tester (a model) of the weights showed it on a one-node cluster. It is open.

**Symptom.** 16 alike regressions with 200 features train on full batches, and each pair shares 80 of its 100 rows. After 40 passes each model has two inputs and an RMSE of 0.86,
against 0.77 with 0.3.0 or 9cf71ff, and 0.53 without shared rows. In-process, FedAvg has 0.57 and training alone 0.91. With 400 rows, batches of 32 kept the fleet pooled.
A noisier fleet of 40 was affected from half of the rows, at 1.21 against 1.06 with 9cf71ff.

**Cause.** The rule assumes that noise is independent between clients. The nearest distance bounds the noise level, and [the selection of peers](conflicting-groups-stay-merged.md) removes the other candidates.

**Tried and dropped.** Without the selection of peers, six in-process fleets have exactly the errors of 9cf71ff. That recovers under half of the loss against FedAvg at 80 and 90% of the rows,
and would merge conflicting groups again, which had twice their error alone.

**Why no rule can fix it.** In the Gaussian approximation, each client's optimum is the truth plus an error, and the errors of a pair have a correlation of 0.8. Pairs whose true coefficients differ from the
fleet's by 0.8 of that variance, with independent errors for the rest, have optima of the same distribution. There the blend within the pair is right. Only held-out losses tell the two apart, and the server sees none.

**Test.** `test_alike_pairs_that_share_most_of_their_rows_pool_with_the_fleet`, which is expected to fail.
