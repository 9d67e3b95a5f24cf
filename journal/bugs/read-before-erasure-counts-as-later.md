# A read from before an erasure counted as one after it

**Found by** an independent tester (a model) of the core, by reading. Reproduced on the state machine only.

**Symptom.** A `ModelReadRecord` that reached the log after its client's erasure cleared `has_unread_rollback`, although the readmitted client had read nothing.

**Cause.** The rule compared the record's version with a rollback's floor, and not with an erasure's.

**Fix.** From level 2 it compares it with both. An erasure that has removed data raises its floor above all earlier versions, so the record needs no credential generation.

**Cost.** None.

**Test.** `test_read_from_before_an_erasure_does_not_count_as_one_after_it`.
