# A distinct client with ample rows was pulled into a group

**Found by** an independent tester (a model) who checked [the fix for noisy clients](noisy-clients-lose-precise-peers.md), which caused it. No release had it.

**Symptom.** One client beside nine alike ones has a true cosine of 0.85 with them, and 400 new rows in each pass. In 7 of 12 seeds it gave the group half of its weight, at 1.4 to 1.55 times its RMSE alone.

**Cause.** Up to 16 noise levels of a client's distance counted as its own noise, instead of 8. The distance was the only evidence, and a true difference is just as far.

**Fix.** The bound is 8 again, and rises to 16 only with two other measurements (`attention/noise.py`).
Noise lengthens an update as much as a distance, so the squared update must exceed the peers' by that factor. And the upper quartile of the peers' noise must show that the group has such members.

| In one process | 0.5.0 | Bound 16 | Update alone | Quartile alone | Both |
|---|---|---|---|---|---|
| This fleet: RMSE over that alone | 1.04 | 1.27 | 1.03 | 1.04 | 1.03 |
| Two noisy beside two precise clients: squared error at sync 15 | 0.06 | 0.05 | 0.06 | 0.05 | 0.06 |
| 80 random fleets with distinct clients: mean RMSE over that alone | 1.11 | 1.19 | 1.15 | 1.13 | 1.12 |
| The worst of those | 1.43 | 1.97 | 1.97 | 1.56 | 1.55 |
| 80 random fleets with noisy clients: parameter error over that alone | 0.71 | 0.66 | 0.67 | 0.69 | 0.70 |

The first two rows have 12 seeds in the first two columns, and 20 in the others. These fleets chose the rule.

**Cost.** A single noisy client in a precise group is back at the error of 0.5.0, which the bound of 16 had lowered by up to a third.
On 84 generated fleets from number 91000, this and the two other fixes of the rule ([peers](peers-inflate-the-chance-of-a-peer.md), [copies](near-copies-remove-neighbors.md)) change the geometric mean of the error by +0.1% under `sync` and +0.3% under `fit`. One fleet is over 10% worse, by 14% and 19%.

**Failed attempts.**

- The update alone. With fixed rows, a blended distinct client has as long an update as a noisy one, since the two can have the same rows.
- The update's factor without the limit of 16. Noisy clients then have a squared error of 0.47 instead of 0.72 at sync 40, and distinct ones up to 2.1 times their RMSE alone.
- Requiring that the upload has more energy than the peers' model, as noise adds energy. That tells only a rotated model from noise, and the worst fleet stayed at 1.97.
- Requiring that the peers' updates repeat if the client's does. No fleet changed.

**Test.** `test_distinct_client_with_ample_new_rows_is_not_pulled_into_a_group` in `tests/attention/test_unequal_peers.py`.
