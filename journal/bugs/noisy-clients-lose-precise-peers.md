# Noisy clients lose the precise peers of their group

**Found by** an independent tester (a model) who checked [the fixes of the weights](estimates-from-unrelated-clients.md), which caused it. **The regression is fixed, and the older part is open.**

**Symptom.** Three groups have two clients with label noise 0.2 and two with 1.0. After 15 syncs the noisy ones have a squared parameter error of 0.17 in the mean of 12 seeds, against 0.08 with 0.5.0.
By sync 40 they lose those peers with 0.5.0 too.

**Cause.** The noise level is now that of the near candidates, which are mostly the two precise ones. The noisy client's distance is then more noise levels than `max_own_noise_factor` allowed for, and the rest counted as a true difference.

**First fix,** which [pulled distinct clients into groups](distinct-client-pulled-into-group.md) and was narrowed. That bound is 16 instead of 8, and the error is 0.054. This moves the limit and does not remove it, since a client that truly differs from a precise group is as distant.
Such a client (true cosine 0 to 0.95, groups of 3 and 10) has at most 1.06 times its RMSE alone, against 1.04 with 0.5.0. With a bound of 24 it has up to 1.4 times.

**Cost.** The 420 generated fleets from number 82000 are unchanged in the mean, and no family moves by over 0.3%. The rule parameter `grouping=0` uses the same bound, and was checked only by its tests.

**Failed attempts.**

| Attempt | The noisy clients' error | Why it was not kept |
|---|---|---|
| A noise level of at least 1/8 of the client's own noise | 0.047 | A client that truly differs has up to 3.2 times its RMSE alone, and 9 tests fail |
| The same, only if its update does not oppose the nearest model | 0.043 | Up to 3.5 times |
| The same, at most up to the median of all candidates | 0.11 | Worse than 0.5.0 |
| `noise_radius` 16 instead of 4 | 0.14 | Worse than 0.5.0 |

**Test.** `test_noisy_clients_keep_their_precise_peers` in `tests/attention/test_unequal_peers.py`.
`test_noisy_clients_keep_their_precise_peers_for_forty_syncs` is an expected failure: the fix only delays the loss. At sync 40 the error is 0.70 with it and with 0.5.0, against 0.83 alone.
