# One noisy member drew a distinct client into a precise group

**Found by** an independent tester (a model) of the weights. [The fix for slow members](slow-majority-separates-active-clients.md) caused it, and no release had it.

**Symptom.** A client with a cosine of 0.9 to a group of eight gave it half of its weight in a quarter of its syncs, if one member had noisy labels: RMSE 0.17, against 0.035 alone.

**Cause.** The seven converged members counted as slow, and were removed from the peers. The noisy one then set the noise level alone.

**Fix.** `_find_slow_members` applies only if the client itself and at least two peers are active.

**Measured** on 40 fleets that chose nothing, as the RMSE over that alone: from 2.54 to 1.04, as with 0.5.0. On development fleets, the first condition alone left 1.11, and the second 1.24.

**Cost.** The active clients of a slowed group have 0.856 instead of 0.835 (0.5.0: 0.893). [Two of them](two-active-clients-leave-slowed-group.md) are now too few to measure their own noise.

**Test.** `test_noisy_member_of_a_precise_group_does_not_draw_a_distinct_client_into_it`.
