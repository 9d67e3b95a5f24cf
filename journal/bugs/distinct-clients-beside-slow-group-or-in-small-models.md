# Distinct clients stayed averaged beside a slow group, and in small models

**Found by** maintainers (models) who measured [the comparison with a precise group](distinct-clients-beside-group-stay-averaged.md) against 0.5.0.

**Symptom.** Four distinct clients beside ten alike ones with 3% of their learning rate had 5.5 times their RMSE alone, against 1.0 with 0.5.0. With 30 to 50 parameters, it happened beside an ordinary group too.

**Causes.** Commit 71d37b2b [took the noise level from the peers](estimates-from-unrelated-clients.md): both fleets fail there already. The comparison with a precise group then missed them.

1. A hardly trained group is near the initial parameters. It had half of the peers' distance, like the precise members of the client's own group.
2. In few dimensions, chance made the group over 1.5 times as distant as the peers, so it counted as another group.

**Fix.** `_measure_precise_noise` scales a slow candidate whose updates still continue its change to the client's length. That has [a cost](slow-members-separate-fast-members.md).
For small models, the upper bound for `k` parameters was raised to `exp(5/sqrt(k+1))`, up to 4. **That part [is undone](small-alike-group-splits-beside-precise-group.md), so the second cause is open.** The figures below include it. Without it, the second to fourth rows have 1.25, 1.25 and 1.03, and the first and last are unchanged.
Undoing 71d37b2b was no option: it would bring back nine bugs, and lose the gains of the last two rows below.

**Measured** as the geometric mean of the RMSE over that alone, in 40 fleets of each kind that chose nothing. The count above 1.3 is in brackets. *After* includes the repairs for
[a noisy member](noisy-member-displaces-precise-group.md), [slow clients](slow-clients-stay-behind-their-group.md) and [pairs](pair-merges-again-after-data-change.md).

| Clients | 0.5.0 | Before | After |
|---|---|---|---|
| The fleet of the symptom | 1.00 (0) | 5.42 (38) | 1.05 (0) |
| Distinct, beside a group with 1 to 30% of their rate | 1.18 (4) | 2.07 (17) | 1.24 (7) |
| Distinct, with 30 or 50 parameters | 1.19 (4) | 1.29 (9) | 1.11 (5) |
| Distinct, with 50 to 200 parameters | 1.05 (1) | 1.03 (1) | 1.02 (1) |
| The fast clients of a group that is slow from the start | 0.890 | 0.857 | 0.873 |
| A noisy group beside a slow one | 0.921 | 0.864 | 0.866 |
| A noisy group beside a precise one, with 30 to 100 parameters | 0.955 | 0.897 | 0.897 |

Alone, on development fleets, the scaling took the second row from 2.06 to 1.29, and the bound the third from 1.31 to 1.09. With a lower bound of 1 / 1.5, the two together changed none of the 210 generated fleets.
All repairs together change 11 of those, each by under 3%, and the errors of the 11 held-out fleets by at most 0.001.

**Left.** Nine fleets of the second row and two of the third are over 10% worse than with 0.5.0, and three of each are better. A slow group blends with the distinct clients, which probably makes it resemble their mean.
With 3 to 20 parameters, development fleets have 1.16, against 1.25 before and 1.05 with 0.5.0.

**Failed attempts.** A lower bound of 1 / 1.5 for scaled candidates left the first row at 1.08, for the same reason. Scaling every shorter candidate did not help small models (1.29).
`_find_slow_members` and `_measure_precise_noise` now share their unblending, but stay two estimates.

**Tests.** `test_distinct_clients_do_as_well_as_alone_beside_a_group_that_trains_slowly`. `test_distinct_clients_with_small_models_mostly_do_as_well_as_alone_beside_a_precise_group` is an expected failure.
