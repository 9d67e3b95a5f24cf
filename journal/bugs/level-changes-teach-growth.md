# Orders are too high after a steep rise or a young store's peak

**Found by** the generated stores of `test_known_demand.py`. The bugs are open.

| Order / demand | The baseline | With the trained network | With a drift range of 0.7 to 1.5 |
|---|---|---|---|
| Five weeks after a tenfold rise | 1.01 | 1.32 | 1.28 |
| 18 days after a peak, with 60 days of sales | 1.49 | 1.56 | 1.42 |
| Four weeks after a peak, in weekly sales | 1.08 | 1.15 | 1.15 |

**Causes.** After the rise the level is right, but training spreads the clipped residuals of the change over all examples, and the intercept gains 0.18.
After the young store's peak the level is wrong, presumably since the peak's own steps pass for the noise that the guard allows.

**Failed attempt.** A wider `_DRIFT_RANGE` than 0.9 to 1.1 fixes none of them. It was not measured on real chains, and not kept.

**Expected failures.** `test_order_after_a_lasting_rise_is_the_new_demand`, `test_december_peak_is_not_expected_on_the_same_days_of_january`, `test_weekly_store_orders_its_demand_after_a_peak`.
