# An export with today's sales was refused as out of date

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** No order on the day on which a store reopened after 40 days. Release 0.3.0 gave one.

**Cause.** The [check of the export's age](stopped-export-orders.md) ran after the running period had been dropped.

**Fix.** A file that was written today and has a sale of the running day or week is current. The warning about the days without sales stays.

**Test.** `test_export_with_sales_of_the_reopening_day_is_current`.
