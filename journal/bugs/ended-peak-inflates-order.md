# The order stayed high for weeks after a peak

**Found by** an independent tester (a model) of the store agent.

**Symptom.** A product sold 10 units a day, 100 for 60 days, and 10 again for 14 days. Its weekly order was 359. The store guide promises the new level.

**Cause.** The [rule for level shifts](lasting-rise-followed-slowly.md) fitted one change to 112 days. A peak has two, so the days before the fall had no single level, and the rule did not apply.

**Fix.** The last 10 observed days (3 weeks) are compared with every earlier run of that length. The latest run that is four times higher, or five times lower, starts the search for the change.
Each 14 days (4 weeks) before the change get their own factor. The order is now 91, after two weeks that sold 87 each. This also covers several peaks, gradual falls and ended dips.

**Attempts.** The change of the summed absolute error of the next week (two if weekly), against no rule. I used the untrained model's level and trend at every 17th day (5th week). These data chose the rule.

| Rule | Favorita | Weekly | M5 | Weekly | Orange juice |
|---|---|---|---|---|---|
| One change, as in `e7f6c60` | -0.01% | -0.01% | -0.11% | -0.27% | 0 |
| Any earlier run, fivefold | -0.78% | -0.99% | -0.17% | -0.80% | +0.94% |
| The same, with fourfold falls | -0.87% | -1.06% | -0.27% | -1.01% | +1.56% |
| **Final: not if the sales often alternate between the levels** | -0.80% | -1.01% | -0.20% | -1.09% | +0.11% |

Orange juice has frequent promotions, which the second and third rules took for ended peaks.

**Cost.** The rule applies to 1 to 2.5% of the daily forecasts and 6 to 10% of the weekly ones, instead of at most 2%. Where it lowers Favorita's, their error falls by 59% (weekly: 43%). Where it raises the weekly ones, their error grows by 16%.
After a peak, the level rests on the days since then alone.

**Open.** A rise whose days vary widely is not followed (191 for 508). Dropping that condition [doubled January's orders](lasting-rise-followed-slowly.md) on real sales, and [wider tolerances](rise-of-noisy-product-missed.md) raised the error too.

**Test.** `test_order_follows_the_level_after_a_peak`, and the expected failure `test_order_follows_an_irregular_new_level`.

## Zeros after a fall

**Symptom.** After a fall from 10 units a day to about one, the order was 43 for 7.

**Cause.** Five zeros were improbable at the earlier level, and so a stock-out. Too few observed days remained for the new level.

**Open.** An attempt took a run of daily zeros for demand if at least seven days after it sold at most a quarter of the days before it, and made the run probable.
The order was then 8, but the rule [ended the orders during a stock-out](stock-out-taken-as-a-fall.md), and was undone.

**Test.** `test_order_follows_a_fall_with_a_run_of_zeros`, an expected failure.
