# Very noisy alike clients with pretrained parameters were isolated

**Found by** the development runs for [partly trained parameters](partly-trained-initial-parameters-isolate-fleet.md). No release had it.

**Symptom.** 40 alike regressions with label noise 5 started from their true model, and ended at a squared error of 53 instead of 1.9 in 0.3.0. With noise 3 and -0.3 times the true model, it was 20.4 instead of 5.9.

**Cause.** Isolation needed a change of at most 16 times the initial parameters' squared norm. The cap was there so that small random parameters protect no large fleet, but size does not tell random from pretrained ones.

**Fix.** Training does: it cancels the random parameters of a linear model. `measure_retention` averages the length of the clients' unblended parameters along the initial ones. Between -1 and 0.5 initial lengths they count as cancelled.
Otherwise that length is a common part, and protects the fleet if its square exceeds the noise of the fleet's mean. A positive length counts up to the initial one, since networks amplify their initial parameters: without that, a pair with unrelated labels stayed averaged at 17 times its error. This replaces the capped bound, and also ends an isolation when the fleet grows.

**Cost.** Beyond 16 clients each counts threefold. That is a fitted constant: without it, 13 of the 40 clients stayed isolated. Distinct pretrained clients, which are [the same fleet to the server](what-uploads-cannot-show.md), stay averaged at larger changes than before.

**Tests.** In `tests/attention/test_consensus.py`, the two `test_*noisy_alike_clients_with_*` and `test_retained_length_estimates_the_true_model_along_the_initial_parameters`.
