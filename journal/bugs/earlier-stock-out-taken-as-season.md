# Last year's stock-out discontinued a staple

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** 0 units after one day out of stock.

**Cause.** A stated stock-out of 50 days ended a season.

**Fix.** Stated days do not count in a gap of up to 182 days.

**Test.** `test_stock_is_judged_by_the_sales`.
