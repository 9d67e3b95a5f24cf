# The forecaster's fixes after 0.5.0, on real chains

The fixes of [weekday products](young-weekday-product-underordered.md), [weekly runs of zeros](weekend-only-product-ordered-daily.md) and
[the day of the month](december-peak-repeats-in-january.md) change every forecast a little.

Whole histories, 57 rounds, one seed, the last window. In percent, for release 0.5.0 and then with the fixes. The standard error of the paired difference is in parentheses.

| | `error` | `total_error` | `bias` |
|---|---|---|---|
| M5, 10 stores | 71.74, 71.68 (0.09) | 28.22, 28.12 (0.10) | -0.13, +0.26 (0.49) |
| Favorita, 54 stores | 13.52, 13.60 (0.03) | 7.42, 7.46 (0.05) | +0.10, +0.35 (0.09) |
| Orange juice, 83 stores | 51.97, 52.06 (0.07) | 36.76, 36.82 (0.08) | +6.10, +6.08 (0.12) |
| Rossmann, 70 stores | 9.56, 9.62 (0.02) | 4.61, 4.64 (0.03) | +1.95, +2.01 (0.02) |

`total_error` is unchanged within about one standard error. The daily `error` and the bias of Favorita and Rossmann are worse by about three. The noise between seeds was not measured.

In the own forecasts of 24 Favorita stores, most of the added bias came from weighing all weekdays alike. That change stayed at first: without it,
generated products that have moved to a few weekdays get as little as 0.56 times their demand, instead of 0.77.

The share of weekly orders within the 50, 80 and 95% quantiles, after [the peak's fix](quantile-explodes-after-peak.md) and [the bound's](order-quantiles-escape-influence-bound.md)
(`experiments.real_sales.check_coverage --rounds 5`):

| | 0.5.0 | With the fixes |
|---|---|---|
| Favorita, 8 stores | 56/82/95 | 58/83/95 |
| The same with 56 days of history | 57/83/95 | 55/83/95 |
| Orange juice, 12 stores | 50/84/98 | 52/82/98 |
| Rossmann, 12 stores of one product | 39/75/97 | 39/75/100 |
| M5, 3 stores | 47/79/96 | 51/81/96 |

The discount's fix is in neither table, since backtests know the actual prices.

## The two causes

The difference from the forecaster of 0.5.0 in `error`, `total_error` and `bias`, in points. All runs use one aggregator, 12 rounds and seed 1.

| | Favorita, 20 stores | Rossmann, 70 stores |
|---|---|---|
| The fixes above | +0.04, -0.03, +0.40 | +0.10, +0.08, +0.09 |
| Without equal weights for weekdays | -0.01, -0.01, +0.20 | +0.09, +0.06, +0.05 |
| Without the shrunk effects of the month | +0.02, +0.05, +0.29 | +0.01, +0.02, +0.03 |
| Without the regression's new start | -0.02, +0.03, +0.26 | +0.10, +0.08, +0.09 |

**The day of the month** caused Rossmann's loss. Its effect counted as far as the months agreed, and with one noisy product they often disagree by chance. Now only the part that exceeds three times a usual month's is removed
(`test_weak_effect_of_the_day_of_the_month_is_kept_in_stores_of_one_noisy_product`).

- Comparing the months without the effects of offers halved the loss. A lower threshold for their agreement then gained nothing.
- The old rule for short histories beside the new one for long ones cost juice 0.3 to 0.4 points, probably since training examples and forecasts then differ in kind.
- The new rule in weekly sales cost juice 0.2 points, so it applies only to daily ones. Without it, generated weekly stores order 1 to 4% more after a peak, apart from one with 4% less.

**Equal weights for weekdays** now apply only to products whose weekdays differ by over a factor of 2.

With these and [the later fixes](moved-product-keeps-old-weekdays.md), for seeds 1 and 2. The paired standard error is in parentheses. It omits what the stores share, which the last column shows.

| | `error` | `total_error` | `bias` | `bias` of 0.5.0 | `error` of 0.5.0 |
|---|---|---|---|---|---|
| Rossmann, 70 stores | +0.005, +0.005 (0.003) | +0.006, +0.007 (0.005) | +0.01, +0.02 (0.006) | +1.06, +0.96 | 8.78, 8.73 |
| Favorita, 20 stores | +0.04, +0.06 (0.05) | +0.09, +0.08 (0.06) | +0.20, +0.24 (0.07) | -0.58, -0.63 | 13.86, 14.02 |
| Orange juice, 20 stores | +0.02, +0.02 (0.06) | -0.01, +0.04 (0.07) | +0.01, +0.02 (0.08) | +8.39, +4.11 | 50.26, 50.25 |
| M5, 4 stores | +0.14, +0.19 (0.09) | +0.18, +0.23 (0.23) | +0.90, +0.99 (0.36) | -4.18, -3.29 | 71.61, 71.74 |

Errors are within two standard errors. Forecasts for Favorita and M5 are still higher than 0.5.0's by about three, which in these samples is toward no bias. The whole chains with 57 rounds were not run again.

## The final forecaster

With [the schedules by weekdays](changed-schedule-keeps-old-weekdays.md), [second bulk sales](consecutive-bulk-sales.md) and [the rules for rises and peaks](level-changes-teach-growth.md). Whole histories, one aggregator, 12 rounds and seed 1, for 0.5.0 and then now:

| | `error` | `total_error` | `bias` |
|---|---|---|---|
| M5, 10 stores | 71.16, 70.98 | 27.81, 27.52 | -1.02, -1.47 |
| Favorita, 30 stores | 13.17, 13.17 | 7.21, 7.17 | +0.24, +0.25 |
| Rossmann, 70 stores | 8.73, 8.74 | 4.08, 4.09 | +1.29, +1.30 |
| Orange juice, 30 stores | 52.85, 52.77 | 37.24, 37.28 | +8.46, +8.35 |

The higher forecasts of the samples above did not recur in these larger ones, also before the last fixes: the bias then differed by -0.09, 0.00, +0.01 and -0.13. M5's bias differs by 0.9 between the two seeds above.

With 70 days of history and 8 rounds, the rules for rises and peaks changed `total_error` by at most 0.03 points on any chain.
