# One partly alike client prevents the isolation of a client with ample data

**Found by** an independent tester (a model) who checked [the fixes of the weights](estimates-from-unrelated-clients.md), which caused it. **The regression is mostly fixed, and the older part is open.**

**Symptom.** Twelve clients with 600 rows and 200 features form six pairs, whose true models have a cosine of 0.6. Each gives its partner 0.49 of the weight.
Over 12 seeds their RMSE is 3.8 to 5.8 times that alone, with a mean of 4.5. With 0.5.0 it is 1.5 to 6.5 times, with a mean of 2.9.

**Cause.** [One clear peer](isolation-outlasts-new-peers.md) prevents and ends an isolation, from a cosine of about 0.45. So did [the clause for pairs](pair-member-isolated.md), which asked only whether their first uploads agree significantly. In 200 dimensions any shared part does.
The objective then takes the partner's distance for noise. Either clause suffices, so turning off one at a time showed little.

**Fix.** The clause for pairs also requires a cosine of 0.5 between the stored first uploads (`min_pair_cosine`), and `min_peer_kinship` is 0.45 instead of 0.3.
The 12 seeds have a mean of 3.0 and a median of 2.5, against 2.9 and 2.0 with 0.5.0. On a node, the tester's three seeds went from 0.66, 0.60 and 0.90 to 0.24, 0.52 and 0.36 (0.5.0: 0.24, 0.33, 0.25). The second still exceeds the tester's limit of 3 times the error alone.

**Cost.** Noisy peers that join end an isolation less reliably: the assertions of `test_isolation_ends_within_a_few_syncs_of_the_arrival_of_peers` fail at 3 of 30 seeds instead of none. [That was fixed later](peers-inflate-the-chance-of-a-peer.md).
That is the lesser error: averaging with one real peer at best halves the squared parameter error, while a wrong average multiplies the RMSE by 4.
The 420 generated fleets from number 82000 are unchanged in the mean, at 0.997 times the error of 0.5.0.

**Failed attempt: a higher `min_peer_kinship` alone.** The table has the RMSE over that alone, for four seeds of pairs with a true cosine of 0.5.

| `min_peer_kinship` | RMSE ratios | Failing seeds of `test_isolation_ends_within_a_few_syncs_of_the_arrival_of_peers` |
|---|---|---|
| 0.3 | 6.4, 3.1, 6.3, 2.9 | 0 of 6 |
| 0.4 | 6.4, 2.1, 6.3, 1.5 | 0 |
| 0.5 | 6.4, 1.5, 6.3, 1.5 | 1 |
| 0.6 | 6.4, 1.0, 6.3, 1.5 | 2 |
| 9, which turns the clause off | 6.4, 1.0, 6.3, 1.5 | 3 |

Real noisy peers have a cosine of about 0.66, so the constant hardly separates the two cases. Two seeds stay averaged without the clause too.

**Other failed attempts.**

- Without the clause for pairs, converged pairs lose each other again.
- A bound of 0.6 for one peer and 0.3 for two fails one seed of that test, as does 0.5 for one.
- A bound of 0.6 to prevent an isolation and 0.45 to end one gives a mean of 2.9 instead of 3.0, which is not worth a second constant.

**Tests.** `test_precise_clients_are_not_averaged_with_one_partly_alike_client` in `tests/attention/test_unequal_peers.py` takes the mean of six seeds, which is 2.7. For a time it took their median.
`test_fleets_of_partly_alike_pairs_do_as_well_as_alone` is an expected failure: 3 of the 12 fleets stay at 4.6 to 5.7 times their error alone, as 4 do with 0.5.0, and none is below 1.5.
