# A weak day was dropped from a complete export

**Found by** an independent tester (a model) who retested the store agent.

**Symptom.** A day with 70% of the usual units, exported at 23:30, was left out, and a product launched on it got no order.

**Cause.** The [fix for morning exports](morning-export-counts-as-day.md) ignored the hour, and dropped the day's rows without the exceptions that a running day has.

**Fix.** A day that is exported 22 hours after its start is complete. A day that is left out still lists new and returning products.

**Test.** `test_weak_day_that_was_exported_in_its_evening_keeps_its_launch`.
