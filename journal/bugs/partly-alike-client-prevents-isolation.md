# One partly alike client prevents the isolation of a client with ample data

**Found by** an independent tester (a model) who checked [the fixes of the weights](estimates-from-unrelated-clients.md), which caused it. **Open.**

**Symptom.** Twelve clients with 600 rows and 200 features form six pairs, whose true models have a cosine of 0.6. Each gives its partner 0.49 of the weight.
Over 12 seeds their RMSE is 3.8 to 5.8 times that alone, with a mean of 4.5. With 0.5.0 it is 1.5 to 6.5 times, with a mean of 2.9.

**Cause.** [One clear peer](isolation-outlasts-new-peers.md) prevents and ends an isolation, from a cosine of about 0.45. The objective then takes its distance for noise.

**Failed attempt: a higher `min_peer_kinship`.** The table has the RMSE over that alone, for four seeds of pairs with a true cosine of 0.5.

| `min_peer_kinship` | RMSE ratios | Failing seeds of `test_isolation_ends_within_a_few_syncs_of_the_arrival_of_peers` |
|---|---|---|
| 0.3, the default | 6.4, 3.1, 6.3, 2.9 | 0 of 6 |
| 0.4 | 6.4, 2.1, 6.3, 1.5 | 0 |
| 0.5 | 6.4, 1.5, 6.3, 1.5 | 1 |
| 0.6 | 6.4, 1.0, 6.3, 1.5 | 2 |
| 9, which turns the clause off | 6.4, 1.0, 6.3, 1.5 | 3 |

Real noisy peers have a cosine of about 0.66, so the constant hardly separates the two cases. Two seeds stay averaged without the clause too.

**Test.** `test_precise_clients_are_not_averaged_with_one_partly_alike_client` in `tests/attention/test_unequal_peers.py` is an expected failure.
