# `last_week_units` omitted the days on which a product sold out

**Found by** an independent tester (a model) of the store agent.

**Symptom.** It was 80 for 134 units sold.

**Cause.** It summed the history, in which such days are unobserved demand.

**Fix.** It sums the sales rows.

**Test.** `test_last_week_has_the_units_of_days_on_which_the_product_sold_out`.
