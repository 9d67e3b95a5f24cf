# A stated size gave unrelated clients up to half of the weight

**Found by** an independent tester (a model) who tested the weights.

**Symptom.** With a size of 200 for two unrelated hubs, 4 to 9% of the small clients' models gave them over 0.15.

**Cause.** The size multiplied the 0.02 that the objective leaves on an unlike candidate by 24.

**Fix.** A size counts in full only if the upload's cosine with the client's is 0.7 of the inputs' mean, and not at all below 0.4.

**Failed attempt.** Letting the size divide only the variance term, as the tester proposed. Small clients that have converged on each other are very close, so an alike hub has a large bias term too. Their error rose from 0.14 to 0.29.

**Test.** `test_stated_size_gives_unrelated_clients_no_large_weight` in `tests/attention/test_independence.py`.

The common cause and the cost of all these fixes are in [estimates from unrelated clients](estimates-from-unrelated-clients.md).
