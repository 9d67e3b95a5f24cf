# A plan row from before the store's first sale was dropped

**Found by** an independent tester (a model) of the forecast's fixes.

**Symptom.** After a delayed opening, four planned products had no order line.

**Cause.** `SalesHistory.from_rows` drops the rows before the first sale.

**Fix.** The plan rows of a product without sales move to the first period, so it is treated like one that was planned for that day.

**Test.** `test_product_that_is_planned_before_the_stores_first_sale_stays_in_the_order`.
