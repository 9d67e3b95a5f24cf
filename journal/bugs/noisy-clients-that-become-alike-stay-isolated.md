# Noisy clients that became alike stayed isolated

**Found by** the project's own review of [the fix for small first uploads](small-first-upload-isolates-fleet.md). No release had it.

**Symptom.** 30 distinct regressions with label noise 3 became alike, and kept 0.99 of their error alone instead of 0.53.

**Cause.** The consensus compares first uploads, which a later one replaced only below a cosine of 0.4. Unchanged noise keeps the cosine above that.

**Fix.** An isolated client's upload also replaces its first if its mean product with the other clients' exceeds half of the energy of a blend of unrelated clients. That is more than the remainder of its blends usually explains.
The consensus test then decides as before. This can only end an isolation, which 0.3.0 did not have. It needs four other clients, and a change of 64 initial energies. The profile is unchanged.

The regret is the error over the lower of those alone and with 0.3.0. These are 40 fleets per family of `regret.py --first 5000`, which I ran once, after the last change:

| Family | Regret before | After | Over 10% worse than 0.3.0, before | After |
|---|---|---|---|---|
| `become_alike` | 1.120 | 1.051 | 14 | 8 |
| `few_noisy` | 1.122 | 1.105 | 16 | 13 |
| `groups` | 1.056 | 1.041 | 7 | 7 |
| `independent` | 1.124 | 1.137 | 3 | 4 |
| `few_unscaled` | 1.093 | 1.103 | 12 | 11 |
| All 18 | 1.136 | 1.131 | 69 | 58 |

**Cost.** Four of the 720 fleets, all with distinct clients, returned to the error of 0.3.0, which is 13 to 34% more. One fleet of twelve distinct, very noisy clients now ends isolated, with 42% more error than before and than in 0.3.0.
An isolated client's selection among 200 takes 370 µs of CPU instead of 290 to 350. Among 12,000 blended clients it takes 113 to 117 µs instead of 105 to 124. Each is from two runs on a busy machine.

**Tried and dropped,** on 1,041 other fleets. Before, they had a regret of 1.109, with 104 worse than 0.3.0 and 143 worse than alone, each by over 10%.

| Replace the first upload | Regret | Worse than 0.3.0 | Worse than alone |
|---|---|---|---|
| At every sync | 1.116 | 71 | 190 |
| If the current uploads agree by 4 standard deviations | 1.114 | 81 | 177 |
| Above the energy of the real last blend, which needs a new field | 1.104 | 77 | 154 |
| As in the fix, from 16 initial energies. Five unrelated classifiers with Adam returned to the average, at 2.4 times the error | 1.105 | 81 | 152 |
| As in the fix | 1.103 | 81 | 149 |

**Still open.** In 2 of 20 runs of the symptom's fleet, the agreement stays below 3 standard deviations, because alone each client fits ever more noise. Fleets of a few such clients fail more often.
This is the case of [few noisy clients](what-uploads-cannot-show.md#why-the-isolation-stays) (`test_noisy_clients_that_become_alike_pool_for_every_seed`).

**Tests.** `test_noisy_clients_that_become_alike_pool`, and for the other side `test_remainder_of_blends_does_not_end_the_isolation_of_distinct_clients_with_few_rows`.
