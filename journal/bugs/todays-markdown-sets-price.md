# One reduced sale of today set the price of all 14 days

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** 404 units were ordered for 140.

**Cause.** Today's sales became plan rows, and the latest price applies to the horizon.

**Fix.** They are dropped. [The explanation](young-weekly-store-orders-sevenfold.md#one-place-decides) covers the other bugs of this cause.

**Test.** `test_sale_of_today_changes_nothing_and_plan_rows_of_today_count`.
