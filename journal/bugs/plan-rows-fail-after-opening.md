# The opening's plan rows made the first sales unusable

**Found by** an independent tester (a model) of the store agent.

**Symptom.** Two days after the opening the reader refused the file: only 173 of 373 rows were usable.

**Cause.** Expired plan rows counted toward the half of the rows that may be left out.

**Fix.** One expired plan row with a price for each product no longer counts. More still do, since they suggest that the units are in another column.

**Open.** An expired plan row does not list its product, so one that has not sold yet leaves the order after the first day. `--new-product` or a plan row for today lists it.

**Test.** `test_expired_plan_rows_may_outnumber_the_first_sales`.
