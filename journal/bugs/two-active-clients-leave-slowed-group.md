# Two clients train alone once the rest of their group slows down (open)

**Found by** an independent tester (a model) of the weights. 0.5.0 has it too. [An earlier fix](slow-majority-separates-active-clients.md) had repaired it, and [the fix for a noisy member](noisy-member-displaces-precise-group.md) brought it back.

**Symptom.** Eight of ten alike clients lower their learning rate to a tenth, and the other two lose even each other. On a real node their RMSE is 0.83, against 0.60 with 8604a164, 0.84 with 0.5.0 and 0.96 alone.

**Cause.** `_find_slow_members` needs `min_active_count`, or two, active peers. Each of the two has one, so the slow members set the noise level.

**Measured** as the geometric mean of the RMSE over that alone, in 40 fleets of each kind. The count of those over 10% worse than with 0.5.0 is in brackets.

| Clients | 0.5.0 | 8604a164 | `min_active_count=1` | `min_active_count=2` |
|---|---|---|---|---|
| Two active members of a slowed group | 0.879 | 0.709 (0) | 0.709 (0) | 0.794 (0) |
| Distinct, beside a group with noisy members | 1.04 | 2.54 (30) | 1.10 (3) | 1.04 (1) |

**Why the count stays at 2.** A count of 1 gains more in the mean, but multiplies the error of two distinct fleets by 2.1 and 3.9, which is a regression against 0.5.0. With 2, no fleet of the first row is worse than with 0.5.0 or alone.

**Test.** `test_two_active_clients_pool_after_the_rest_of_their_group_has_slowed`, an expected failure.
