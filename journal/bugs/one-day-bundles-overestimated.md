# A one-day "3 for 2" was taken for a twelvefold frequency

**Found by** a test of the [fix for short promotions](one-day-promotion-diluted.md), which caused it.

**Symptom.** 3.3 units a promoted day for 0.6, in an export without zeros.

**Cause.** The lift was estimated from the mean units of the days with a sale, which larger purchases raise too.

**Fix.** The histogram of those units tells the two apart. For any mixture of Poisson rates, k! times the frequency of k is log-convex, so a size that exceeds this bound
is a bundle. Products whose promoted rows are mostly such bundles have them counted as one purchase, and get a common lift of their own.

Estimated by true promoted units, for 300 products at 0.2 purchases a day, 70% of the promoted ones being bundles (one seed):

| Bundle | All products | Half, beside price cuts with a lift of 3 | Half, beside a lift of 12 |
|---|---|---|---|
| 2 | 4.31, 1.10 | 3.44 / 1.11, 1.08 / 0.53 | 4.14 / 0.99, unchanged |
| 3 | 5.55, 1.11 | 4.38 / 1.25, 1.07 / 0.89 | 5.01 / 0.99, 1.50 / 0.84 |
| 6 | 5.95, 1.11 | 5.21 / 1.37, 1.08 / 0.96 | 5.35 / 1.01, 1.11 / 0.99 |

Each cell has the figures before and after, for bundles / price cuts.

**Attempts.** Counting bundles in regular rows too lowered the regular mean, and left 1.5 for pairs. One common lift for all products left 1.6 to 3 in mixed stores, even with the true purchases.

**Still open.** Pairs beside price cuts: a day with 2 units is common under both, and a product has only two or three promoted rows (`test_one_day_pairs_beside_strong_price_cuts_keep_their_lift`).
A store with under about ten bundle rows in all has no significant excess.

**Test.** `test_one_day_multibuy_of_a_slow_product_keeps_its_lift`, `test_bundles_beside_single_units_and_price_cuts_keep_their_lift`.

## Promotions with a limit

A one-day promotion that makes purchases twelve times as frequent, with a limit of two units, gets a quarter of its lift (`test_one_day_promotion_with_a_limit_keeps_its_lift`, an expected failure). Its rows are mostly pairs and some single units,
on a few scattered days. An offer of pairs that runs on five times as many days and adds no purchases gives such rows too. Only the number of promoted days without a sale differs, and the export leaves those out.
