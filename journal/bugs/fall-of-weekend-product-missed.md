# The order missed the fall of a weekend product

**Found by** an independent tester (a model) of the last fixes. Release 0.3.0 has it too.

**Symptom.** Ten products sold ten times as much on two weekdays as on the others. 21 days after a sixfold fall, their median order was 2.7 times the demand, against 1.2 before the
[fix for ended peaks](ended-peak-inflates-order.md). It was 1.1 if the last ten days had two strong days instead of four.

**Cause.** `_find_distant_runs` needed nine of ten earlier days above twice their expected units at the current level, and also above twice the plain mean of the last ten. The weak weekdays did not reach the second threshold.

**Fix.** The second threshold is removed; rises never had one. The run's sum must still be four times higher with and without the factors. The median order is 1.2 times the demand again.

**Attempts.** The change of the summed absolute error of the next week (two if weekly), against the plain mean. I used the baseline forecast, without the network, for all stores at every 17th day (5th week).

| Second threshold | Favorita | Weekly | M5 | Weekly | Orange juice | Falls with 3 or 5 strong weekdays |
|---|---|---|---|---|---|---|
| Median | -0.028% | -0.002% | -0.010% | -0.001% | -0.048% | Often missed |
| Minimum | -0.029% | +0.002% | +0.004% | -0.001% | -0.072% | Followed |
| **Final: none** | -0.029% | +0.002% | +0.004% | -0.001% | -0.087% | Followed |

**Cost.** The error of 6 of M5's 66,000 daily forecasts changes by more than 5% plus one unit.

**Open,** without an attempt. An eightfold fall to 0.5 units on weak weekdays, with 40% daily noise, still gives a median order of about four times the demand after 21 days. The cause is unknown:
with `in_stock` true it is 2.5 times, so zeros that [pass for a stock-out](ended-peak-inflates-order.md) explain only a part. With that noise, about a tenth or more of the sixfold falls to 2 units are missed too.

**Test.** `test_order_follows_the_fall_of_a_weekend_product`. The open case is `test_order_follows_the_fall_of_a_slow_noisy_weekend_product`.
