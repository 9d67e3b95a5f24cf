# A client that synced without training got the average of all groups

**Found by** an independent tester (a model) who tested the weights.

**Symptom.** Within 20 syncs its weight moved from its group to the unlike ones, up to 0.75. Its RMSE went from 0.31 to 1.16.

**Cause.** A low training rate raises the variance term, because slow training also makes the noise level small. Here the rate was the client's and the level its active peers'. The variance term then outweighed the distance of unlike clients, and no training undid their weight.

**Fix.** The distance penalty rises by the ratio of half the peers' rate to the client's own.

**Left.** If all 40 clients of a ring stop training and keep syncing, they still average a little: the RMSE goes from 0.31 to 0.35, and went to 0.46.

**Failed attempt.** Giving the variance and own-noise terms the peers' rate also fixed the case. But a five-day-old store, whose steps are small on purpose, then kept a self weight of 0.62 against a limit of 0.4.
A higher `min_rate` was not tried: slowly training fleets need the low one to merge.

**Test.** `test_clients_that_hardly_train_stay_in_their_group` in `tests/attention/test_independence.py`.

The common cause and the cost of all these fixes are in [estimates from unrelated clients](estimates-from-unrelated-clients.md).
