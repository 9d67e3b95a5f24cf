# A product's short yearly peak is hardly forecast

**Found by** an independent tester (a model) of the store agent's fixes, also in 0.5.0. Open.

**Symptom.** With the same peak in each of three earlier years, a store without neighbors orders 265 for a demand of 840 (12 days at six times the usual sales), and 250 for 500 (2 days at ten times). Both lines have the flag `check`.
Last year's sales would be right, so this is a bug.

**Cause,** from reading the code. `fit_seasons` learns from the last 112 days how far a product repeats its earlier years. Without a season in those days the prior slopes of 0.4 and 0.2 remain, however well the earlier years agree with each other.

**Not attempted.** That agreement could enter the slopes. It would change the forecasts of every store with two earlier years, and needs a comparison on the real chains.

**Test.** `test_product_peak_of_three_earlier_years_recurs`, which is expected to fail.
