# One guard for outdated levels

## Problem

A product's level is a mean with a half-life of 20 days. `level_shifts.py` (114 lines, 12 constants) searched for a fivefold change point, and each of its
conditions had come from one wrong order. Four expected failures remained, and any smaller change was not followed: three weeks after a threefold
fall or rise the order was 271 for 140 or 420, worse than five plain methods. On real sales the rule changed the error by at most 0.14 points.

## Options

Two-week totals of trained models at every fourth week of a year, on a third to a half of the sampled stores: WAPE and bias in percent. These data chose the rule.
Rows are comparable within a block, since the seasons' code changed between them.

| Rule | Favorita | Rossmann | M5 | Orange juice |
|---|---|---|---|---|
| None | 6.34 | 3.53 | 32.77, +1.9 | 41.32, -0.8 |
| Level shifts | 6.34 | 3.53 | 32.72, +1.8 | 41.45, -1.3 |
| A: the margin is the 90th percentile of how far a week left the range of the two before | 6.38 | 3.53 | 32.82, +1.2 | 41.76, -2.9 |
| A with the 96th percentile | 6.38 | 3.53 | 32.80, +1.5 | 41.50, -1.9 |
| | | | | |
| None | 6.33 | 3.51 | 32.75, +1.5 | 41.10, -1.7 |
| Level shifts | 6.33 | 3.51 | 32.73, +1.5 | 41.24, -2.2 |
| **B: the margin is twice the 70th percentile of the steps between weeks** | 6.39 | 3.51 | 32.80, +1.3 | 41.10, -1.8 |
| B with 1.5 times | 6.39 | 3.51 | 32.82, +1.1 | 41.10, -2.1 |
| B with 2.5 times | 6.39 | 3.51 | 32.75, +1.4 | 41.10, -1.8 |
| B with four weeks instead of three in weekly sales | 6.39 | 3.51 | 32.80, +1.3 | 41.18, -1.9 |

A under-orders juice: with unlisted promotions, four ordinary weeks lie far below the mean, and that is no change. B's margin is wide for such products.
With the median step, a cycle of 14 high and 14 low days counts as a change (36 for 350). With 2.5 times, a rise is dropped too early (373 for 420 after six weeks).
So the guard gains nothing on these chains. It is there for the rare large error.

Weekly orders of the untrained model:

| Case | Right | No rule | Level shifts | Guard |
|---|---|---|---|---|
| Three weeks after a threefold fall, and rise | 140, 420 | 270, 270 | 271, 270 | 161, 364 |
| The same with 40% daily variation | 140, 420 | 271, 282 | 266, 284 | 146, 402 |
| The same for 2 and 6 units a day | 14, 42 | 27, 28 | 20, 43 | 14, **30** |
| Noisy sevenfold rise | 735 | 428 | 483 | 679 |
| Irregular new level | 507 | 197 | 197 | 424 |
| 14 high and 14 low days (a mean week is 192) | 350 | 148 | 35 | 145 |
| Fall with a run of zeros | 7 or 11 | 43 | 43 | 12 |
| Four days after an unflagged holiday peak | under 250 | 169 | 169 | 168 |

## Two regressions

**The rise of a slow seller** from 1 to 6 units a day got an order of 26 for 42, where 0.4.0 gave 44: Poisson noise at the old level made its margin wide.
An attempt multiplied each earlier step by `min(1, sqrt((v + exp(-h)) / (v + exp(-m))))`. Here `v = (_MIN_CHANGE / _NOISE_MULTIPLE)²`,
`h = max(nearest, log_levels)`, and `m` is the mean of the step's two log weeks. Its Poisson minimum is `exp(-(nearest + log_levels) / 4)`.

The table has the share of 20,000 Poisson products for which the guard applies after three weeks, and the mean absolute error of the level, in percent.

| Margin | 2 to 6 | 1 to 6 | 0.5 to 4 | Steady 0.3 | Steady 1 | Steady 2 |
|---|---|---|---|---|---|---|
| Before | 19, 28.4 | 26, 32.4 | 10, 39.5 | 0.11, 19.20 | 0.07, 10.52 | 0.03, 7.42 |
| Scaled steps, without `v` | 68, 16.4 | 91, 11.4 | 85, 15.5 | 0.36, 19.36 | 0.12, 10.55 | 0.06, 7.43 |
| With `v` | 57, 19.2 | 88, 12.3 | 81, 16.7 | 0.34, 19.34 | 0.11, 10.54 | 0.06, 7.43 |
| **Also the new minimum** | 57, 19.2 | 88, 12.3 | 81, 16.7 | 0.03, 19.16 | 0.08, 10.53 | 0.04, 7.43 |

**A launch that decays** from 100 to 15 units a day got up to 35% more than in 0.4.0. Its own steps were the margin. Subtracting the mean step had changed nothing, which wrongly
cleared the trend. In an attempt, only steps against the change counted as noise: their 85th percentile equals the 70th of the absolute steps if the noise is symmetric.

| Decay | Last two weeks' mean | 0.4.0 | Absolute steps | Signed steps |
|---|---|---|---|---|
| Geometric, 42 and 56 days | 145, 133 | 196, 236 | 265, 167 | 178, 168 |
| Linear | 200, 176 | 349, 316 | 349, 218 | 243, 218 |
| Settling at 15 | 121, 117 | 185, 174 | 185, 174 | 128, 136 |

Signed steps need three earlier steps, so six weeks. With one or two, chance gave new stores false changes: the share of their weight on mature stores of their
own type fell to 56 and 69%, where the test demands 70. So a launch of five weeks still gets what 0.4.0 gave, 274 for 155.

Both changes together, in two-week WAPE of the untrained model at 13 origins of 2 to 20 stores: M5 38.42 to 38.24, Favorita 8.88 to 8.86, Rossmann 3.86 unchanged,
orange juice 44.48 to 44.52.

**Both attempts were undone at first.** Scaled steps forecast lumpy demand 9% too low, and 7.5% with signed steps, where a test permits 5%. The code now has narrower forms:

- A step is scaled by the *larger* of its two weeks. A week without sales beside a large one is lumpy demand, and no Poisson noise. The Poisson minimum is unchanged.
- Steps count as no noise only if there are at least three and *all* lead toward the change. Signed steps raised the error of new stores on a seasonal chain by up to 3%.

The real chains were not measured again with these forms. On six seasonal chains, new stores have 0.797 times the untrained model's error, against 0.789 before; single chains differ by up to 0.025.

A wrong guess cost most of the time. I blamed each variant for failing the pooling test of new stores, which demanded 70% of their mature weight on the own type, on one chain.
Over six chains that share is 67 to 87% without any change (mean 76%), and 70 to 86% with it (76%). The tested chain gave 76% on one processor and 67% on another, from the same source.
Release 0.4.0 has 74 to 86%, of a smaller mature share (44 to 66%, now 60 to 82%). The test now applies the same 70% to the mean of six chains.
Its error limit was 0.8 for a chain that measures 0.77 to 0.79, and is 0.82 for a mean of 0.79 to 0.80.
A second reader measured the six: 70 to 86%, and errors of 0.73 to 0.83. A mean alone would pass with one chain at chance, so each chain also needs 60% and 0.88.

## Design

- The guard rescales the earlier weeks inside `RecentSales`, and does not clip the output. Training and the calibration of quantiles then see it too, and it cannot clip a holiday effect.
- The target is the mean of the latest weeks. With the nearer week, a slow weekend product stayed at 16.7 for 12.5 (now 14.6).
- The last four days must still show 60% of the change. Clipping the target to the last two days instead left the holiday case at 286.
- Also requiring the change in sales without exposures altered no figure by over 0.01, and was dropped.

## Fixes that the guard needs, and others

- **Stated closures.** A mostly closed week looks like a fall, so periods that overlap `--closed` are unobserved.
- **A refuted season.** A dip of the year before, which this year did not repeat, inflated the level: 199 for 140, and 274 with a first form of the guard.
  The last 13 weeks' season is now scaled by the slope of their sales on it. Later dates keep theirs, or the noise of a flat quarter would shrink Christmas.
- **A long break.** Orders after it were 59 to 89% of the demand in daily sales of 20 units, and down to 38% in weekly ones, but only with a trained model. The network
  had learned from the input `zero_shares` that a missing product stays missing. Orders now get 0 there if the run exceeded 42 days: 94 to 109% in daily sales.
  Setting it to 0 for all products raised the bias of M5's orders against sales from 5.9 to 7.3%.
  Not traced: a weekly store of eight products, trained alone while one is missing, then forecasts all eight about 20% too high.
- **Pooled levels** are at most the product's largest period plus one unit. Dividing that period by its exposure failed, since three days determine no weekday effects (14.3 for 9).
