# The forecaster's fixes after 0.5.0, on real chains

The fixes of [weekday products](young-weekday-product-underordered.md), [weekly runs of zeros](weekend-only-product-ordered-daily.md),
[the day of the month](december-peak-repeats-in-january.md) and [the quantiles](quantile-explodes-after-peak.md) change every forecast a little.

All stores and their whole history, 57 rounds, seed 1, the last window. In percent, for release 0.5.0 and then with the fixes:

| | `error` | `total_error` | `bias` |
|---|---|---|---|
| M5, 10 stores | 71.74, 71.59 | 28.22, 28.02 | -0.1, -0.2 |
| Favorita, 54 stores | 13.52, 13.69 | 7.42, 7.52 | +0.1, +0.5 |
| Orange juice, 83 stores | 51.97, 52.02 | 36.76, 36.73 | +6.1, +6.0 |
