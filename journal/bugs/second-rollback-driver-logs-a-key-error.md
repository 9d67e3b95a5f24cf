# A second driver of a rollback logs a `KeyError`

**Found by** an independent tester (a model) who recorded clients' requests under faults, as a lead.

**Symptom.** `rollback_failed` with a `KeyError`. The rollback finished.

**Cause.** `CopyPlan.needs_profile` reads the live client. After another driver's copy it turned true for a plan whose inputs were never read.

**Fix.** A driver skips a plan whose client has another version. That check existed when the lead was listed, but had no test.

**Test.** `test_driver_that_another_one_overtakes_does_not_fail`, which fails without the check.
