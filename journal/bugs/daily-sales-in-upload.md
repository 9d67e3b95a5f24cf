# One upload held a year of daily sales

**Found by** a review of the code of 0.3.0, and reproduced by an independent tester (a model) who tested the store agent.

**Symptom.** Daily totals within 6%, and the shared products' weekly sales in absolute units within 13 to 18%.

**Cause.** With one year of sales, the effect of a date is that day's residual, in the store's season and in the network. A product row's precision
was a known function of its units.

**Fix.** Noise on the sales, and precisions that depend only on the periods observed.

**Test.** `test_neither_the_season_nor_the_network_shows_daily_totals`, `test_product_seasons_show_neither_weekly_sales_nor_absolute_units`.

## The noise

Noise on an estimate either cancels, if it stays while the sales change, or averages out, if it changes while they stay. Both had happened. So the noise is
now on the input: each day and week has a secret factor, and the season, the profile and the network's old dates are all fitted to the same noisy sales.
Whatever an observer combines, it gets at best the noisy series.

- **Its size follows the store**: twice the robust deviation of a day, and 1.5 times that of a week or a product's week. A fixed size would drown a quiet store
  and not hide a volatile one.
- **Sizes are nested.** The measured deviation drifts. Scaling one draw would let two uploads be solved for the sales, so each level adds independent noise.
- **The network needs it too.** Noise in the table alone passes the reproduction, and leaves the same days in the effects of dates.

What I tried, with the existing tests of what young stores gain:

| Attempt | Result |
|---|---|
| A ratio of 2 for weeks too | From three neighbors, a product's peak was forecast at 64% instead of 78%. From ten, 81% instead of 83% |
| First differences over the last 16 weeks as the deviation | A steep season or one Christmas counted as variation, and new stores took 45% of their mature weight from their own type instead of 85%. Second differences over a year give 71 to 87% over three seeds |
| The old thresholds for a product's distinct peaks | They are multiples of the row's noise, which had grown, so real peaks were shrunk. They are now 0.3 times as large |
| Unshrunk noisy weekdays in the profile | A five-day-old store kept 80% of its own model. It now takes the noisy part from the cloud model |

The thresholds and the weekday's prior were set with those tests, so they are no independent evidence. The evaluation below is.

## Cost

`total_error` in percent, from `fedkin evaluate --sales FILE --stores N --holidays REGION --gains --rounds 20`, one seed. The later run also has this release's
changes to the weights, so not all of the difference need be the noise.

| Local, 0.3.0, now | Mature stores | New stores | First holidays | New products |
|---|---|---|---|---|
| Rossmann, 40 stores, DE | 4.58, 4.56, 5.09 | 8.87, 5.37, 5.53 | 22.37, 11.39, 12.56 | |
| Favorita, 30 stores, EC | 7.51, 7.03, 7.46 | 11.46, 9.85, 9.83 | 26.06, 15.72, 16.73 | 132.4, 37.6, 36.2 |

Young stores keep nearly all of their gain. Mature stores lose theirs on Favorita, and on Rossmann, with one product per store, they are now 11% worse than alone.
Two variants on Rossmann: telling the season's fit of half of the noise instead of 0.15 gave 5.03, 5.74 and 13.82. Training no dates in the network gave 4.86, 5.60 and 13.15.
That was [fixed later](noise-harms-mature-stores.md).

The evaluation's local baseline first got the noise too, and became worse than no training (6.61% against 5.82% on Rossmann, at the larger ratio). That would have flattered the federation, so
it now trains without. It also shows the cost for a mature store that is alone in its federation: nobody averages its noise away.

## What remains

A peak far above the usual variation shows, as it must for a season. The precision of a product's effects, and the noise in its rows, still tell slow sellers
from fast ones. With under 14 weeks a store cannot measure its weekly variation, and has the minimum of 4%.
