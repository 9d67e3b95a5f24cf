# One leftover unit relisted a discontinued product

**Found by** a review of the code by an independent tester (a model) who tested the store agent.

**Symptom.** 44 to 70 units were ordered of a product that had not sold for months.

**Cause.** Any sale after a break began a new season, at the earlier demand.

**Fix.** It stays discontinued while it has sold at most three units, or a tenth of an earlier period, and under a quarter of the earlier demand since then. Stated stock, a plan or
a season of two earlier years relists it at once. The cost is a day's delay for a product that really returns with so few units.

**Test.** `test_leftover_unit_does_not_relist_a_product`, `test_only_more_than_leftovers_relist_a_product`.
