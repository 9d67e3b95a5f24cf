# Orders were too high after a steep rise or a young store's peak

**Found by** the generated stores of `test_known_demand.py`.

| Order / demand | The baseline | With the trained network | With a drift range of 0.7 to 1.5 |
|---|---|---|---|
| Five weeks after a tenfold rise | 1.01 | 1.32 | 1.28 |
| 18 days after a peak, with 60 days of sales | 1.49 | 1.56 | 1.42 |
| Four weeks after a peak, in weekly sales | 1.08 | 1.15 | 1.15 |

**Causes.** After the rise the level is right, but training spreads the clipped residuals of the change over all examples, and the intercept gains 0.18.
After the young store's peak the level is wrong, presumably since the peak's own steps pass for the noise that the guard allows.

**Failed attempt.** A wider `_DRIFT_RANGE` than 0.9 to 1.1 fixes none of them. It was not measured on real chains, and not kept.

**Fix.** A store without a year of sales does not train on weeks in which its total is over twice, or under half, what the origin's levels and offers explain. The level guard does not take the steps of a single past event for noise, if the latest weeks are like most earlier ones.

| Order / demand | Before | Without those weeks | With the guard's change | Both |
|---|---|---|---|---|
| Five weeks after a tenfold rise | 1.32 | 0.98 | 1.32 | 0.98 |
| 18 days after a peak, with 60 days of sales | 1.56 | 1.41 | 1.14 | 1.02 |
| Four weeks after a peak, in weekly sales | 1.17 | 1.11 | 1.10 | 1.04 |

The middle columns are from prototypes, whose guard had no limits.

**Failed attempts.** With a factor of 1.6 and such a guard, `total_error` with 70 days of history rose by 0.06 to 0.13 points on the three daily chains. A guard that also discounted repeated peaks lowered the bias for orange juice by 1.4 points, to -4.5%.
[The final rules](forecast-fixes-on-real-chains.md) leave the chains unchanged.

**Tests.** `test_order_after_a_lasting_rise_is_the_new_demand`, `test_december_peak_is_not_expected_on_the_same_days_of_january`, `test_weekly_store_orders_its_demand_after_a_peak`.
