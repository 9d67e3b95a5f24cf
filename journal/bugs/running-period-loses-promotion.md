# The first sale of a running period removed its promotion

**Found by** an independent tester (a model) who retested the store agent's fixes.

**Symptom.** 19 units for 60, and for a whole week with weekly sales.

**Cause.** I dropped every sale of a running period. Where a file has one row per product and period, that row is also the plan.

**Fix.** A promoted row stays a plan, whose price ends with its period, and a product's first sale lists it. A clearance sale with a promotion flag
therefore raises its own period's forecast. A regular price that changes in the running period applies only once that has ended, since nothing tells
it from a markdown.

A running week that has sold a fifth of its usual units is the exception: its price counts, as a cut from 3 to 2 had given 63 units for 140.

**Test.** `test_price_of_a_running_week_counts_once_it_has_many_units`, `test_running_period_keeps_its_promotion_and_its_new_product_after_their_first_sale`.
