# Cliques, and a second tuning of the rule

Unless stated otherwise, numbers are 1000 x (RMSE - the oracle's), as in [the weighting rule](weighting-rule.md), as means over 2 to 4 development
seeds. `small-fleet` and `histories-many-steps` had been held out. They were used here, so two new fleets took their places.

## Problem

Lineages on real sales looked healthy, with 15 effective neighbors. The 30th power of the weight matrix did not. Among 83 orange juice stores, the
number of stores behind a model fell from 25 at round 5 to 6 at round 200, and the number of nearly closed groups (eigenvalues above 0.98) rose from 4 to 8.
A closed group accumulates its own noise, until that looks like a difference from everyone else, and nothing merges it again.

The worst synthetic result had another cause. In `histories-many-steps`, stores with under 50 rows fit them at once and send small updates. The rule took a small
residual for a precise upload. These stores chose each other, with a third of their weight on the right type, and stayed in the middle of the fleet.

## Fusion

A constant leak toward all clients is amplified into a large bias for true types. The fused lasso avoids that with a force of constant *length*: a group that
differs only by noise is absorbed, and a distant one moves by no more than its own noise. So the freshest unused candidates get a total weight of
strength x (sum of squared weights)^exponent x sqrt(noise / squared distance). An outlier's influence is bounded for the same reason.

| Strength, exponent | `histories-many-steps` | `types` / rare / unique | `departments` | `small-fleet` | Changed stores adapted |
|---|---|---|---|---|---|
| None | 36.8 | -0.8 / 37 / 49 | -4.3 | 0.5 | 88% |
| 0.3, 0.5 | 33.0 | -1.2 / 23 / 35 | -2.4 | -0.3 | 100% |
| 0.6, 0.5 | 29.9 | 3.4 / 30 / 32 | 2.8 | 12.8 | 100% |
| 1.2, 0.5 | 24.5 | 16.6 / 59 / 33 | 20.0 | 57.7 | 100% |
| 1, 1 | 36.2 | -1.4 / 25 / 36 | -2.5 | 1.3 | 100% |
| 1, 0.5, without the square root of the distance | 32.2 | 0.6 / 28 / 35 | -2.0 | 5.5 | 100% |

The choice was 0.5 and 0.75, on three candidates: large groups need it least and pay most. A strength that dissolves every clique also merges true types.
On real sales it gained 0.4 points of WAPE on short juice histories with the old forecaster, and under 0.1 with [the new one](fixed-point.md).
**I expected cliques to be the main cause of the drift on real sales, and they were the minor one.**

## Low noise is not precision

A penalty on the logarithm of the factor by which a candidate's noise is *below* the fleet's is worth 26 on `histories-many-steps` at its final value of 1, on one
seed. At 2.5 it gained 7 more and cost the other fleets 1 or 2.

## The other constants

80 runs per fleet, with 15 constants raised or lowered at random, gave each constant's effect by regression. It took under 5 minutes and was more informative than
one change at a time. Effects of a factor of 1.4:

| Constant | `histories-many-steps` | `subtle-types` | `individual` | `alike` | `histories` | `small-fleet` |
|---|---|---|---|---|---|---|
| `variance_penalty` | -1.4 | 0.0 | 0.2 | -0.1 | -2.9 | 9.1 |
| `distance_penalty` | 3.4 | -0.2 | -0.5 | 0.0 | 1.7 | -2.4 |
| `age_penalty` | -1.3 | 1.3 | 1.6 | -1.0 | -1.4 | 1.8 |
| `reciprocity_penalty` | -1.1 | 0.8 | 0.9 | -0.3 | -2.5 | 11.3 |
| `extrapolation` | 0.0 | -0.6 | -0.7 | 0.4 | 0.6 | -8.5 |
| `significance` | 3.7 | -0.2 | 0.0 | 0.0 | 0.3 | -0.5 |

Variance moved from 1.4 to 1 and overfit from 1 to 1.9, distance from 0.13 to 0.1, age from 0.2 to 0.16, extrapolation from 0.7 to 1.2, and significance from 1 to 0.8.
Denoising of 1.1 is better than 1 on most fleets and 1.2 still works, but at 1.3 `newcomers` jumps from 0 to 28. A bonus for correlated residuals again gained nothing.

## A mistake: removing the reciprocity penalty

Without it, every development fleet and the real sales were as good or better (`subtle-types` 3.0, `small-fleet` -4.1), and the rule was simpler, so I removed it.
Then a new unit test failed. It ran identically distributed clients with fixed noise and slow, exact training for a long time, which no fleet of the evaluation does.
Mean squared error after 200 passes (`python -m experiments.weighting.cliques`); a pass covers 5% or 30% of the way:

| Clients, rate | 8, 5% | 24, 5% | 24, 30% | 80, 5% | 80, 30% | 80 in 10 groups, 5% | `subtle-types` | `small-fleet` |
|---|---|---|---|---|---|---|---|---|
| Fully pooled | 0.123 | 0.038 | 0.038 | 0.013 | 0.013 | 0.013 | | |
| The earlier rule | 0.124 | 0.099 | 0.060 | 0.102 | 0.031 | 0.229 | | |
| **Final** | 0.124 | 0.107 | 0.056 | 0.073 | 0.031 | 0.166 | 5.3 | 1.7 |
| No fusion | 0.124 | 0.141 | 0.066 | 0.172 | 0.038 | 0.228 | | |
| No reciprocity penalty | 0.342 | 0.264 | 0.190 | 0.225 | 0.096 | 0.200 | | |
| Extrapolation 0.7, overfit 1.4, reciprocity 1.5 | 0.124 | 0.147 | 0.075 | 0.085 | 0.035 | 0.166 | 4.7 | -5.5 |
| The same, reciprocity 5 | 0.124 | 0.038 | 0.039 | 0.026 | 0.016 | 0.137 | 8.1 | 68.4 |

Whatever lets weak types separate sooner also lets alike clients split by their noise. The final constants are about as good as the earlier rule in this table,
at the price of the last points on `subtle-types`, `individual` and `small-fleet`. Cliques are reduced, not gone.

## A regression that stays: `types-wide`

I tuned on models of under 1,000 parameters and measured the fleet of 48 stores with 200,000 too late. Its types of 8 and 3 stores are near the threshold of
separating, and fusion holds them back. RMSE, mean of 4 development seeds, beside the two slowest cases of the table above:

| | `types-wide` | 24, 5% | 80, 5% |
|---|---|---|---|
| The earlier rule | 0.4724 | 0.099 | 0.102 |
| **Final** | 0.4812 | 0.107 | 0.073 |
| Denoising 1 | 0.4776 | | |
| Overfit 1.2, low-dimension penalty 140 | 0.4772 | 0.151 | 0.109 |
| Both | 0.4742 | 0.200 | 0.137 |
| Both, and no fusion | 0.4689 | | |

Each remedy that I ran on both moves along the same trade-off, so I kept the constants that hold up better over many syncs. A test that tells a group's accumulated noise from a
real difference would end the trade-off; I found none.
