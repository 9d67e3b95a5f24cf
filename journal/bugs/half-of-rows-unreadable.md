# 40% of the rows were left out with a warning

**Found by** a review of the code of 0.3.0, and reproduced by an independent tester (a model) who tested the store agent.

**Symptom.** 3,341 units for 5,600.

**Cause.** The limit was half of the rows.

**Fix.** Over 2% of unreadable sales, and more than two, refuse the file. Footers and rows without a product do not count.

**Test.** `test_export_is_refused_with_the_cause`.
