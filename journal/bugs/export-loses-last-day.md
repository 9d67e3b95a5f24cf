# An export without most of its last day was accepted

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** An upload, and an order that was 11% too small.

**Cause.** The comparison tolerated one day, for sales that are voided while the day runs.

**Fix.** The tolerance applies only to the running day.

**Test.** `test_export_that_lacks_earlier_sales_is_refused`, `test_voided_sales_of_the_running_day_are_no_loss`.
