# Partly trained initial parameters isolated alike clients

**Found by** an independent tester (a model) who rechecked the weights. No release had it: it was left by the [consensus test](alike-clients-with-little-data-isolated.md).

**Symptom.** 40 alike clients with noisy labels started from 0.3 times their true model. All were isolated, at a squared error of 15.3 instead of 0.41 in 0.3.0.

**Cause.** `measure_consensus` subtracted the part of each change along the initial parameters, whatever its sign. Here that part was all that the clients shared. Cancelling random parameters gives only a negative cosine.

**Fix.** The part is subtracted only if the sum of the cosines is negative. Clipping each cosine at 0, as the tester suggested, would bias the products of a large fleet.
That alone still isolated a fleet that started from 0.5 times its model, whose pairs share too little. So a sum of cosines that is significantly positive counts as a consensus too.

**Cost.** Each further test of significance can keep distinct clients averaged by chance. Of 30 distinct fleets with small random initial parameters, the same one stayed averaged before and after.

Optimal and opposite initial parameters [were fixed later](noisy-pretrained-clients-isolated.md).

**Tests.** `test_alike_clients_with_partly_trained_initial_parameters_pool` in `tests/attention/test_consensus.py`.
