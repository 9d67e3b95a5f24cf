# A plan that ends a long discount raises the other days' price

**Found by** an independent tester (a model) of the forecast's fixes.

**Symptom.** Those days get 12.8 units for 20. Release 0.5.0 is right.

**Cause.** The ratios are relative to the median weekday, which has the discount. So the planned full price passes for a rise of all prices.

**Fix.** A plan raises no other day above both the planned price and the week's highest one. The exception is a surcharge of at most 30% that the plan stays below, which rises in proportion.

**Rejected.** Taking the week's highest price for the regular one would again [forget a planned rise](planned-rise-lasts-one-day.md) beside dearer weekends.

**Cost.** A plan that only lessens a discount of under 23% on most weekdays still raises the other days, by less than that discount.

**Test.** `test_plan_that_ends_a_discount_of_most_weekdays_raises_no_other_price`.
