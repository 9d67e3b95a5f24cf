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

**Test.** `test_order_follows_the_fall_of_a_weekend_product`.

## Slow, noisy products

**Symptom.** An eightfold fall to 0.5 units on weak weekdays, with 40% daily noise, still gave a median order of four times the demand after 21 days.

**Cause.** The fall was found, and rejected as recurring peaks: days with a mean of 4 units often cross the boundary between both levels by chance.

**Fix.** A period within one Poisson deviation of the boundary is no crossing. Of 200 such products, 3% instead of 71% get over twice their demand, and the median is 1.06.

The change of the error, from the untrained model, with that of [zeros after a fall](ended-peak-inflates-order.md#zeros-after-a-fall):

| | Favorita | Weekly | M5 | Weekly | Orange juice |
|---|---|---|---|---|---|
| A crossing must be 2.5 deviations from the other level | 0.000% | -0.001% | -0.241% | -0.128% | 0.000% |
| **One deviation from the boundary** | -0.007% | -0.005% | -0.303% | -0.202% | -0.006% |
| With the zeros after a fall, since undone | -0.009% | -0.005% | -0.383% | -0.202% | -0.006% |
| The same at other origins, which chose nothing | -0.009% | -0.014% | -0.550% | -0.268% | +0.002% |

**Cost.** Rises of slow products are followed more often too. The error of the raised daily forecasts grows by 8 to 14%, and that of the lowered ones, which are more, falls by about 20%. With only 2 to 14 weeks of M5, the error grows by 0.02%.

**Test.** `test_order_follows_the_fall_of_a_slow_noisy_weekend_product`.
