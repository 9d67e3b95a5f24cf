# A product that had moved to weekends was ordered for every day

**Found by** an independent tester (a model) of the store agent.

**Symptom.** After 12 weeks of sales on two weekdays only, the order was 739 for 300.

**Cause.** Each run of five zeros was improbable, and so entered the share of zeros as a single one. The next run was therefore improbable too, for months, and all were left out as stock-outs.

**Fix.** A run is no stock-out if the two weeks before had one of the same length on the same weekday, [while that schedule holds](moved-product-keeps-old-weekdays.md). A long stock-out never matches, since its length grows. Generated stores get 0.77 to 1.15 times the demand, instead of 0.67 to 5.2.

**Cost.** A product that sells out on the same weekday of three weeks running is taken to have that schedule. `in_stock` states the other case.

**Test.** `test_order_and_quantiles_are_near_a_demand_that_the_last_weeks_show`, with weekday restrictions.
