# Stated stock before the first sale was ignored

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** 12 units a week after 180 stocked days with one sale.

**Cause.** Periods before the first sale were never observed.

**Fix.** They are if the product is stated to be in stock.

**Test.** `test_stock_is_judged_by_the_sales`.
