# The last `fit` of a finite schedule raised after its upload

**Found by** an independent tester (a model) of the client library's fixes.

**Symptom.** With `OneCycleLR` stepped in `train`, the last call uploaded and then raised `ValueError`.

**Cause.** Validation passes started from the scheduler's state after the uploaded pass, and stepped beyond `total_steps`.

**Fix.** They start from the state before it. That also suits them better: at the end of a schedule, the learning rate is nearly zero.

**Test.** `test_last_pass_of_a_finite_schedule_is_validated`.

**Wrong guess.** This fix was first rejected, since a search of many passes would still exceed the schedule. It does not: the optimizers are reset before each pass.

**Cost.** Two resets for each pass instead of one, and one more copy of the optimizer state during validation.

**Another trigger,** found by an independent tester (a model) of this fix: the repetition of an interrupted last call had no earlier state. The adapter keeps it until the call completes. The test interrupts each call.
