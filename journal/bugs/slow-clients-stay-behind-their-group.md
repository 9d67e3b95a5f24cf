# A few slow clients blended only with each other

**Found by** an independent tester (a model) of the weights. [The noise level from the peers](estimates-from-unrelated-clients.md) (71d37b2b) caused it. **Partly fixed.**

**Symptom.** Three of eight alike clients have a tenth of the learning rate. After 50 passes their RMSE was 0.60, against 0.39 with 0.5.0 and 0.31 for the others.

**Cause.** They were each other's only peers, and their tiny noise made the rest of their group look distant.

**Fix.** If the distant candidates that the update points to outnumber the peers, the noise level is at least their median, within its usual cap. The RMSE is 0.43.

**Measured** on 40 fleets that chose nothing, as the RMSE over that alone: from 0.96 to 0.61 (0.5.0: 0.49). With varied sizes and rates, from 0.68 to 0.65 (0.62).

**Failed attempts.** Lifting the distance term for each candidate that is 16 squared updates ahead reached only 0.85, and added little to the fix.
Without the required count, a slow group followed a few distinct clients, [which then merged](distinct-clients-beside-slow-group-or-in-small-models.md) more often.

**Open.** Five slow clients beside three fast ones have 0.98, against 0.66 with 0.5.0.

**Test.** `test_slow_clients_catch_up_with_their_group`, whose case of five is an expected failure.
