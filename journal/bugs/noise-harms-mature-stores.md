# The privacy noise made mature stores worse than alone

**Found by** the evaluation of the [fix that added the noise](daily-sales-in-upload.md).

**Symptom.** Mature Rossmann stores had 11% more error than with local training, and Favorita's gained nothing. A store that was alone in its federation had 39% and 22% more.

**Cause.** A store forecast from the blend of noisy seasons and from a network trained on noisy sales, although it has its exact ones.

**Fix.** Two private steps before a mature store's forecast. No upload changes, so the leak is the same.

1. It fits its season to its exact sales. On dates that it has seen, the blend has a weight of 0.3, and on others all of it.
2. `refit_private_model` trains the network for 256 steps on the exact sales.

**Test.** `test_noise_of_its_uploads_does_not_raise_the_error_of_a_mature_store`.

## Attempts

Mature stores' `total_error` in percent, as the mean of the three windows of `fedkin evaluate --sales FILE --gains --rounds 20`, with 40 Rossmann and 30 Favorita stores and one seed.
All rows use the same trained models. I chose the constants on these windows.

| | Rossmann | Favorita | Alone in a federation |
|---|---|---|---|
| Local training | 4.58 | 7.51 | |
| Before | 5.10 | 7.47 | 6.36, 9.18 |
| The local network, with the blend's tables | 4.99 | 7.37 | |
| Only the own season | 4.62 | 7.10 | 5.05, 7.89 |
| The blend's season as the prior mean of the own fit | 4.59 | 7.13 | 5.06, 8.18 |
| The mean of both seasons as that prior | 4.51 | 7.10 | 4.97, 8.05 |
| The same, and the private training | 4.47 | 7.04 | 4.59, 7.40 |
| **0.3 of the blend's season, and the private training** | 4.55 | 6.96 | 4.70, 7.44 |

The season is nearly all of the harm in a fleet, and the network a third or more of it for a lone store. Subtracting the own share from the blend, my first plan, needs the weight that the
own noise has after circulating through the neighbors, which no store knows.

The mean as a prior had the best totals on Rossmann, and I had built it. It fits the same sales twice, though, and the error of single days showed that: 9.91 against 9.59, and
15.08 against 14.59. It also changed the local baseline. Fitting an own season where nothing is shared failed an existing test of an untrained model, and has no noise to remove.

The quantiles are calibrated on past forecasts with the blend's season, since the own one is fitted to those very days.

## Result and cost

The whole evaluation, with the other fixes of uploads and weights, gives 4.59 against 4.62 for local training on Rossmann, and 6.97 against 7.53 on Favorita. Release 0.3.0 had 4.56 and 7.03.
New products on Favorita have 38.1, against 37.4 before, probably from the [precisions](precisions-show-store-size.md). A cycle with 3,000 products took 26 s instead of 23, at the same peak memory (one run of three cycles each).

## Open: weekly stores with few seasons

Mature stores' `total_error` in percent, for the seeds 1, 2 and 3:

| | 0.3.0 | With the noise |
|---|---|---|
| M5, weekly | 29.66, 30.57, 30.47 | 30.83, 31.28, 31.51 |
| Orange juice, 40 stores | 39.32, 37.86, 39.15 | 40.45, 38.91, 40.10 |

The untrained models of both releases differ by at most 0.13. On weekly M5 with seed 1, the error is 29.77 without the noise, 29.81 without the shared product seasons, and 30.58 without the shared store season.
So the cause there is the noise in the product seasons. I did not trace orange juice separately.

**Attempt.** Halving the shared product seasons of a mature store gave 30.09, but a real peak fell to 30 units where `test_mature_store_keeps_the_shared_peaks_of_its_own_and_of_new_products` requires 35. I did not keep it.
Less noise would [show weekly sales](daily-sales-in-upload.md).

**Test.** `test_noise_of_shared_seasons_does_not_raise_the_error_of_weekly_stores`, an expected failure.
