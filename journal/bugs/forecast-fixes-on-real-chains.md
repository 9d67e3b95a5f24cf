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

In the own forecasts of 24 Favorita stores, most of the added bias came from weighing all weekdays alike. That change stays: without it,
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
