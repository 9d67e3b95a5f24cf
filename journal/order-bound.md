# One bound on other stores' influence

## Problem

Each table had its own bound. They multiplied, to almost nine times for a first promotion, and none covered the network: one of six young stores that added 0.1 to
`demand1.calendar` in each sync moved another's order from 136 to 325. Held-out days cannot judge coming dates.

The only reference that no client can touch is the forecast of the initial parameters. For it to be a good one, a mature store now always uses its own season, also without a shared one.

## Options

`total_error` in percent, with the bias for juice: three windows, 14 rounds, seed 1, the same trained models in each row but the first. The seasonal chain has 150 stores, a fifth of them new.

| Bound on a product's week | New ski and beach stores | New, Favorita | New, Rossmann | Mature, Favorita | Mature, M5 | Mature, juice |
|---|---|---|---|---|---|---|
| Release 0.4.0 | 16.25 | 9.71 | 5.33 | 6.99 | 29.81 | 40.39, -9.3 |
| None | 16.07 | 9.70 | 5.42 | 6.94 | 29.99 | 40.17, -9.4 |
| Fixed, 2 | 16.07 | 9.78 | 5.42 | 6.94 | 29.94 | 40.11, -9.5 |
| Fixed, 1.5 | 16.75 | 9.86 | 5.42 | 7.00 | 29.88 | 39.73, -10.3 |
| Fixed, 1.25 | 18.90 | 9.91 | 5.44 | 7.08 | 29.83 | 39.35, -11.7 |
| The own forecast | 27.44 | 11.37 | 9.20 | 7.23 | 29.83 | 39.61, -12.2 |
| **1.25, widened by votes** (first form) | 16.07 | 9.69 | 5.42 | 6.94 | 29.82 | 40.16, -9.4 |

A fixed factor is `forecast.clip(own / factor, own * factor)`. At 1.25 it costs first-year resort stores 18% more error. At 2 it costs little on these chains, but lets one store double
any order, and cuts a product's fourfold holiday peak in half. Votes avoid both, for about 130 lines and 660 parameters.

A cap on one input's distance at the server was not built. Young stores forward date effects unchanged, so small changes accumulate and return through honest inputs.

## Votes

A blend is a mean, so it does not show whether one store or all report a peak. Each store therefore writes 3 secret rows of 12, and a reader takes the fourth largest row, which no single store
can raise. Two stores have the same rows with a probability of 1 in 220. With one row of 16 it would be 1 in 16.

- **Seasons** are voted for the store's total only. A store shares a quarter of its products, so votes for single products would be diluted, and their maximum over a large catalog is always high.
- **Offers** were first only counted. Nearly every chain has two stores with offers, so that left the full factor of 4. The vote is now the size of the largest effect.
  It is the only value that is not derived from noisy estimates, hence its six steps. In a large catalog it is probably at its maximum.
- **One store** first counted for nothing. A new store that had synced once, with one peer, then missed a peak: 25% error instead of 7%. It now counts with a quarter of the logarithm.
- **Days.** Scaling a week to its bound let single days reach 3.2 times although they had been clipped to 2.5. Shrinking the differences from the own forecast keeps both bounds.
- Candidates are compared on held-out days without the bound, which would hide a broken model.

Deleted: the plausibility scales of both seasons, the bounds on product seasons, on the launch course and on product effects. The tolerance around a store's own estimate
of a kind of promotion stays, since the bound is wide under offers.

## Result

Release 0.4.0, then the final bound with the [guard](level-guard.md) and the client's changes for [young stores](young-stores.md), under the same weighting rule. Two seeds, in percent:

| | Mature stores' `total_error` | Their bias | Weekly orders within the 50, 80 and 95% quantiles |
|---|---|---|---|
| Favorita | 7.04, 7.01 | +0.4, +0.4 | 58/83/95, 57/83/95 |
| Rossmann | 4.62, 4.59 | +1.0, +1.0 | 46/76/95, 46/74/96 |
| M5 | 30.64, 30.65 | -0.8, -0.8 | 52/82/96, 52/82/96 |
| Orange juice | 39.52, 39.29 | -8.0, -8.2 | 50/82/97, 51/81/97 |

New ski and beach stores went from 16.60 to 15.32. Favorita's new products went from 29.5 to 32.7, with a standard error of 2.8. The old forecast code gives 32.8 with the same models,
so the bound is not the cause. M5's orders, which assume restocking, exceed its sales by 6.8% instead of 5.9%.

## Limits

Votes stop a faulty store, and a client that changes other tensors. A client that also forges votes reaches the outer factors: 4 for a product, and 2.5 for a first-year store's total without offers.
The same holds in federations without the vote tables. There a product's first year was unbounded before, but a single table could move a first promotion by only 2.5 to 3.5 times.
A real sixfold peak and a forged one are the same input, so a first-year store forecasts 2.5 times.
