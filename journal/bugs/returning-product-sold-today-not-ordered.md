# A product that returned and sold today was not ordered

**Found by** an independent tester (a model) who rechecked the store agent's second round of fixes.

**Symptom.** 0 units for a demand of 140, after 60 days without a sale and 12 units today, until the day had ended.

**Cause.** A [sale of the running period](running-period-loses-promotion.md) listed only a product that had never sold.

**Fix.** It also lists one without a sale in 42 days, from two units and a fifth of its mean units on. The tester proposed two units alone, but a few leftover
units would then order the full earlier demand. The thresholds are a judgment, not fitted to data. Below them, the order waits until the period has ended.

**Test.** `test_sales_of_today_relist_a_product_unless_they_are_few`.
