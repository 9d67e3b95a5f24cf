# A product that came back in the evening was ordered as 0

**Found by** an independent tester (a model) who retested the store agent.

**Symptom.** 3 units yesterday and 38 today gave no order, for about 280.

**Cause.** The [fix for leftovers](leftover-relists-product.md) kept the product discontinued, and today's sales relisted only a product without any sale in 42 days.

**Fix.** They also relist one that sold under half a usual day's units in that time, if they exceed those by two. Without today's rows, the delay of one day remains.

**Test.** `test_running_sales_relist_a_product_after_a_few_units_yesterday`.
