# A plan that ends a long discount raises the other days' price (open)

**Found by** an independent tester (a model) of the forecast's fixes.

**Symptom.** Those days get 12.8 units for 20. Release 0.5.0 is right.

**Cause.** The ratios are relative to the median weekday, which has the discount. So the planned full price passes for a rise of all prices.

**Fix.** Not attempted yet.

**Test.** Expected failure: `test_plan_that_ends_a_discount_of_four_weekdays_raises_no_other_price`.
