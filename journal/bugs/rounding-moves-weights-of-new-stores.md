# The processor's rounding moved the weights of new stores

**Found by** the test suite, on an AMD EPYC with `OPENBLAS_CORETYPE=Haswell`.

**Symptom.** `test_new_stores_learn_from_mature_stores_of_their_type` measured 0.54 for one chain against a limit of 0.6. The kernels Sandybridge and SkylakeX gave 0.60 and 0.63.

**Cause.** The filter for conflicting groups took the chance cosine from the sketch's 512 nonzero elements. But nearly all of a store's update lies in its profile of 25 values, where cosines above the bound are common.
So the filter removed near stores by chance, and the one-sided blend moved the store, which changed its next update. `int8` turns a last-bit difference into a whole level, and each such decision then turned that into other neighbors.

**Fix.** The chance cosine uses the number of elements that carry the update, from its fourth moment. The test's limits are unchanged.

**How it was found.** Each term was turned off in turn, on six chains with two seeds of the rounding each. The figures are the own type's share.

| Variant | Mean | Lowest | Deviation between roundings |
|---|---|---|---|
| 0.5.0 | 0.71 | 0.54 | 0.041 |
| `extrapolation` 1 | 0.79 | 0.67 | 0.038 |
| No previous residual | 0.75 | 0.60 | 0.045 |
| No drift | 0.76 | 0.64 | 0.032 |
| No filter | 0.79 | 0.63 | 0.011 |
| The other fixes of the weights, without this one | 0.76 | 0.62 | 0.043 |
| With this one | 0.80 | 0.65 | 0.020 |

After the fix, the weakest chain has 0.678 with a deviation of 0.016 over 30 seeds of the rounding, and at least 0.64. Four combinations of BLAS kernel and of XLA's and Numba's target, from AVX to AVX-512, gave 0.65 to 0.71.
The weights still depend on rounding, as any rule with thresholds does.

**Wrong guess.** I expected the extrapolation to overshoot and oscillate. Without it the share is higher, but it depends on the rounding just as much.

**Failed attempt.** Taking the chance from the spread of the removed candidates' cosines gave 0.80, 0.65 and 0.012, and also covers dense updates of low rank. But several real groups have such a spread too: pairs with conflicting labels had an error rate of 0.135 instead of 0.120.

**Test.** That test, and `test_chance_cosines_in_few_elements_of_a_large_model_make_no_groups` in `tests/attention/test_peers.py`.

The common cause and the cost of all these fixes are in [estimates from unrelated clients](estimates-from-unrelated-clients.md).
