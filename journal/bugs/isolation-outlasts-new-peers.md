# An isolated client stayed so after three peers had joined

**Found by** an independent tester (a model) who tested the weights.

**Symptom.** It had no neighbor in 74 syncs, and an RMSE of 0.87 instead of 0.54.

**Cause.** The kinship was measured against a proposed blend that the unrelated clients' noise level had spread over all candidates. Even against the peers alone it is about 0.66, below the 0.76 that ended an isolation.

**Fix.** The noise level is now the peers'. And one candidate ends or prevents an isolation if its cosine exceeds the candidates' median by 0.62 of the rest, and by chance ([how that bound came about](peers-inflate-the-chance-of-a-peer.md)). The median accounts for networks, which share features with everybody.

**Test.** `test_isolation_ends_within_a_few_syncs_of_the_arrival_of_peers` in `tests/attention/test_independence.py`.

The common cause and the cost of all these fixes are in [estimates from unrelated clients](estimates-from-unrelated-clients.md).
