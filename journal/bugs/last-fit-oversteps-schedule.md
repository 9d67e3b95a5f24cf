# The last `fit` of a finite schedule raised after its upload

**Found by** an independent tester (a model) of the client library.

**Symptom.** With `OneCycleLR` stepped in `train`, the last call raised "Tried to step 9 times".

**Cause.** Validation passes started from the optimizer state after the uploaded pass.

**Fix.** They start from the state before it. That also suits them better: at the end of a schedule, the learning rate is nearly zero.

**Test.** `test_last_pass_of_a_finite_schedule_is_validated`.

**Earlier attempt.** The manual asked for spare steps, which was no fix.

**Cost.** Two resets for each pass instead of one, and one more copy of the optimizer state during validation.
