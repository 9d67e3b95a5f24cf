# After one peak, the 95% quantile was eleven times the demand

**Found by** an independent tester (a model) of the store agent.

**Symptom.** Three weeks after a first Christmas, `units_95` was 18,000 for a demand of 1,680 and a largest week of 5,073. In generated stores it reached 23 times the demand.

**Cause.** A past error was divided by the deviation known before the peak, and multiplied by today's, which the same peak had raised. The root was then squared. A lasting rise did the same through the level.

**Fix.** `_collect_errors` divides each error by the deviation under the larger of the past and the current noise, and of the past and the current level. An error that has moved an estimate then counts once. `units_95` is now at most 1.1 times the largest week in those stores.

**Failed attempt.** With the noise alone, a rise of 3 to 10 times left `units_95` at up to 5.2 times the new demand. With the level it is under 3 times. A cap at the largest past ratio was not built, since it corrects the result and not the estimate.

**Open.** While the peak is over 5% of the calibration period, the 95% quantile still expects it again.

**Test.** `test_order_and_quantiles_are_near_a_demand_that_the_last_weeks_show`, with single peaks and lasting rises.
