# Active clients lose their group if most of it trains slowly (open)

**Found by** a maintainer (a model) who tried the neighboring cases of [another fix](distinct-clients-beside-group-stay-averaged.md). [The estimates from peers](estimates-from-unrelated-clients.md) probably caused it.

**Symptom.** In one of two groups of ten, seven clients lower their learning rate to a tenth. The other three lose all neighbors, and have an RMSE of 0.49, against 0.33 with 0.5.0 and 0.52 alone.

**Cause.** The slow clients' noise is the peers' median, and their updates are too large to count as idle. 0.5.0 took the median over both groups.

**Attempt.** `max_idle_distance_ratio` 0.02 instead of 0.0003 restores 0.33 on these six seeds. It was not run on any other fleet, so it is not in the code.
It makes more precise groups idle, which `_measure_precise_noise` should now cover. `tests/attention/reference.py` assumes that no candidate is idle.

**Test.** Expected failure: `test_active_clients_keep_each_other_while_most_of_their_group_trains_slowly`.
