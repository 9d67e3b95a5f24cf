# Alike clients with few rows and random initial parameters were isolated

**Found by** an independent tester (a model) who retested the store agent and the weights.

**Symptom.** 11 of 12 clients trained alone, at a squared error of 1.18 and 1.32 instead of 0.58 and 0.55.

**Cause.** The retention test replaced a bound that allowed isolation only after a change of 16 initial energies. It covers pretrained parameters, but not random ones. Where those are large, first uploads mostly cancel
them, which the consensus subtracts, and the rest is too weak to be significant.

**Fix.** The bound is back beside the retention test, at 10 initial energies. At 16, the distinct clients of `test_distinct_clients_that_cancel_large_random_initial_parameters_do_as_well_as_alone`, with about 12, would fall under it.
Squared errors of the tester's fleets, for the two seeds that showed the bug:

| Bound | 12 clients, noise 1 | 20 clients, noise 2, twice the initial scale |
|---|---|---|
| None | 1.18, 1.32 | 3.11, 3.04 |
| 4 | 1.14, 1.16 | 2.82, 2.78 |
| 8 | 0.55, 0.59 | 1.98, 1.60 |
| 16 | 0.58, 0.55 | 1.88, 1.85 |

**Cost.** Twelve distinct clients with 100 or 200 rows and large random initial parameters had at most 0.01 more error at a bound of 8, and 0.02 at 16.
On 104 generated fleets (`regret.py --first 2000 --count 8`), the regret against training alone changed in three families: `unique_labels` from 2.348 to 2.386, `mixed` from 1.027 to 1.021, and `unrelated_stores` from 1.063 to 1.051.
At the bound of 10, five clients of the tester's first fleet are still isolated after 50 syncs, at a mean squared error of 0.60.

**Test.** `test_alike_clients_with_few_rows_and_random_initial_parameters_are_not_isolated`.
