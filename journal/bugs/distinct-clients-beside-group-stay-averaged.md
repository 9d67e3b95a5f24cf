# Distinct clients beside a precise group stayed averaged

**Found by** an independent tester (a model) of [the fixes of the weights](estimates-from-unrelated-clients.md), which caused it.

**Symptom.** Four clients with a cosine of 0.3 had 5.5 times their RMSE alone, against 1.01 with 0.5.0. With more precise labels it was 20 times.

**Causes.** 0.5.0 took the noise level from the whole fleet, so a precise group showed that the distinct clients' distances are no noise. Two later conditions left that group out:

1. A converged group has tiny updates, so it counted as idle. The distinct clients separated, and merged again once the group had converged.
2. Under slow training, blends bring the distinct clients over 4 times nearer to each other than to the group, so it counted as distant.

**Fix.** `_measure_precise_noise` in `attention/noise.py` compares distances *without blends*. Noisy members of the precise group have half the distance from it that they have from each other.
The members of another group have more, and distinct clients the same. Only in that last case does the group's noise set the level.

## Measurements

Seeded regressions with one or two precise groups (4 to 16 clients) and 2 to 8 others, which share 0 to 90% of their model. They vary in features, rate, new rows and late joining.
Each figure is the geometric mean of the others' RMSE over that alone, in 100 fleets that chose nothing. The count above 1.3 is in brackets.

| The others are | 0.5.0 | Before | After |
|---|---|---|---|
| Distinct | 1.45 (21) | 2.85 (53) | 1.11 (13) |
| A noisy group | 0.900 | 0.813 | 0.833 |
| Noisy members of a precise group | 0.796 | 0.757 | 0.765 |

The 420 generated fleets from number 6000 have 0.9997 times their earlier error, and none is over 2% worse. The 11 held-out fleets keep their documented errors within 0.001.

**Cost.** Noisy alike clients that differ from the precise group about as much as from each other lose each other, as with 0.5.0. So do up to seven beside three clients with the same rows, where 0.5.0 lost up to three.
Both send the uploads of distinct clients beside a precise group, so `isolation=0` turns the comparison off (`test_switches.py`). Against 0.5.0, 6 of the 200 fleets with noisy clients are over 5% worse, by up to 32%, and 63 are better.

## Failed attempts

The figures are for distinct clients in 120 development fleets: 3.09 before, 1.36 with 0.5.0, and 1.09 with the fix.

| Attempt | Result |
|---|---|
| No idleness by distance | It leaves cause 2, and noisy members lose what they had gained over 0.5.0 |
| Every candidate at the peers' distance joins their median | 1.39. Five of 420 generated fleets became over 10% worse |
| The stored horizon for that distance | 1.46. Its margin doubles it under slow training, so the group looked like the client's own |
| The horizon of `training_rate` | 1.59 |
| A third instead of half as many precise clients, from the first sync, each client at its own rate | 1.10, but five tests failed: a pair measured a tenth of its rate, and eight near copies separated 20 alike clients |
| Only if some peers still train (landed at first) | 1.20. Distinct clients that had converged alone counted as idle, and blended again |
| One lower bound for all precise candidates (landed at first) | Two or three active clients lost each other beside the idle rest of their group in 4 to 6 of 24 seeds. The existing test showed it only with another BLAS kernel. Candidates that may be idle now need the peers' full distance; 0.85 of it left one seed |
| A quarter instead of a tenth of the peers' noise | No gain, and three generated fleets over 10% worse |

**Still open.** Distinct clients that are over twice as many as the group stay averaged, as with 0.5.0.
That is [the case without a group](distinct-clients-stay-averaged.md).
[Small models and slow groups](distinct-clients-beside-slow-group-or-in-small-models.md) needed a further fix.

**Tests.** In `tests/attention/test_independence.py`: `test_distinct_clients_that_share_a_part_of_their_model_separate_beside_a_group` and `test_distinct_clients_do_as_well_as_alone_beside_a_precise_group`.
`test_three_clients_with_the_same_rows_do_not_separate_many_alike_ones` guards the required count, and `test_idle_rest_of_their_group_does_not_separate_active_clients` that bound.
`test_distinct_clients_do_as_well_as_alone_beside_a_small_group` is an expected failure.

## A regression of this fix

**Found by** an independent tester (a model) of the forecast agent. Eight clients with new noise in each pass trained alone beside five precise ones of the same optimum: RMSE 0.57, against 0.21 with 0.5.0.

**Causes.** The precise candidates were among the seven nearest peers that give the reference distance, so they were compared with themselves. Without that, low rates still failed, probably because the client's own noisy extrapolation dominates both distances.

**Fix.** The reference comes from the noisier peers alone. If a client's updates do not repeat, a candidate within `2u·u/η` counts as nearer: that is four times the variance of a model that trains alone on such noise.

**Measured** on 50 fleets of each kind that chose nothing: such clients have 0.56 of their error alone, from 0.91. Noisy members with fixed or new rows have 0.767, from 0.776, and distinct clients keep 1.139.
**Cost.** One of 40 development fleets of distinct clients rose from 1.01 to 5.7 times the error alone (0.5.0: 28).

**Test.** `test_noisy_clients_pool_beside_fewer_precise_ones_of_their_group`.
