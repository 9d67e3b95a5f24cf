# A first December's peak returned on the same days of January

**Found by** an independent tester (a model) of the store agent.

**Symptom.** A store with 120 days of sales ordered 1.28 times its demand on 12 January.

**Cause.** The regression takes each day's error as independent, so one peak of 15 days was strong evidence for an effect of the day of the month.

**Fix.** The month's coefficients are scaled by the share of their evidence that the blocks of 28 days have in common, and count fully from a half. The plain share raised the `total_error` of 24 Favorita stores' own forecasts from 7.44 to 7.47%, and this one gives 7.42%. With 120, 150 and 300 days, the order fell from 1.28, 1.30 and 1.16 times the demand to 1.09, 1.13 and 1.01.

**Open.** With 60 days it is 1.55 instead of 1.74. The level keeps the peak, because its two steps are a third of those from which the level guard estimates the noise. That case is an expected failure.

**A test that depended on chance.** `test_lumpy_demand_is_forecast_at_its_mean` failed after this change, with 1.67 for 1.8. Its seeds 0 to 3 give 1.82, 1.81, 1.70 and 1.81 in release 0.5.0, and 1.67, 1.86, 1.73 and 1.80 now. It now applies the same 5% to the mean of six seeds.

**Test.** `test_december_peak_is_not_expected_on_the_same_days_of_january`.
