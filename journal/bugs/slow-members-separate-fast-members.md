# Slow members make the fast ones of an alike fleet train alone (open)

**Found by** an independent tester (a model) of the weights. 0.5.0 has it too. [An earlier fix](slow-majority-separates-active-clients.md) had mostly repaired it, and [the scaling of slow uploads](distinct-clients-beside-slow-group-or-in-small-models.md) brought it back.

**Symptom.** Ten of 16 alike, noisy clients have 3% of the learning rate, and the other six train alone. On a real node their RMSE is 1.73, against 1.19 with 8604a164, 1.77 with 0.5.0 and 1.81 alone.

**Cause.** `_measure_precise_noise` scales a slow upload to the client's length, which includes the client's noise. A slow member of its own group then counts as equidistant, and its noise becomes the level.

**Measured** as the geometric mean of the RMSE over that alone, in 40 fleets of each kind. The count of those over 10% worse than with 0.5.0 is in brackets.

| Clients | 0.5.0 | 8604a164, without scaling | With scaling |
|---|---|---|---|
| Fast members of an alike fleet | 0.868 | 0.757 (2) | 0.815 (6) |
| Distinct, beside a group with 1 to 30% of their rate | 1.18 | 2.07 (20) | 1.25 (9) |
| Four distinct, beside ten with 3% | 1.00 | 5.42 (39) | 1.05 (4) |

**Why the scaling stays.** The old bug was worse: up to 13 times the error of 0.5.0, and far more frequent. This one has at most 1.3 times, and no fleet did worse than alone.

**Not fixed.** `min_scaled_distance_ratio=1` gave the tester's fleet 1.28 instead of 1.65 in process, but a bound of only 1 / 1.5 had already cost the distinct clients.

**Test.** `test_fast_clients_pool_beside_slow_members_of_their_group`, an expected failure.
