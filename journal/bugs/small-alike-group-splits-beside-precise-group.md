# Alike, noisy clients with a small model trained alone beside a precise group

**Found by** an independent tester (a model) of the weights. [The fix for small models](distinct-clients-beside-slow-group-or-in-small-models.md) caused it, and no release had that fix.

**Symptom.** With 30 parameters, 7.5 of eight alike clients trained alone beside six precise ones at a cosine of 0.3. On a real node their RMSE was 1.59, against 1.21 before the fix, 1.06 with 0.5.0 and 1.64 alone.

**Cause.** `distance_chance_gain` raised the upper bound in `_measure_precise_noise` from 1.5 to 2.45 for 30 parameters. Another group at its true, larger distance then counted as equidistant, and its noise became the level.

**Fix.** The constant is removed, and the bound is 1.5 at every size.

**Measured** as the geometric mean of the RMSE over that alone, in 40 fleets of each kind. The count of those over 10% worse than with 0.5.0 is in brackets.

| Clients | 0.5.0 | 8604a164 | With the constant | Without |
|---|---|---|---|---|
| Alike and noisy, 10 to 80 parameters | 0.815 | 0.737 (6) | 0.806 (11) | 0.738 (6) |
| Distinct, 30 or 50 parameters | 1.19 | 1.29 (6) | 1.11 (2) | 1.25 (6) |

**Why it is undone.** The means do not decide it. The constant costs 19 alike fleets 10 to 37%, and its removal costs 6 distinct fleets up to 4.3 times, which is more in the mean.
But `fit` repairs the distinct fleets: on a real node, three with 3.5 to 4.9 times their error alone had 1.0. It does not repair the tester's alike fleet (1.50, against 1.24 without the fix).
The rule is meant to pool when in doubt for that reason.

**Left.** The distinct fleets are open again. Six alike fleets are still over 10% worse than with 0.5.0, and 19 are better. The tester's 1.21 is such a case.

**Tests.** `test_alike_noisy_clients_with_small_models_pool_beside_a_different_precise_group`. `test_distinct_clients_with_small_models_mostly_do_as_well_as_alone_beside_a_precise_group` is an expected failure, with its limits unchanged.
