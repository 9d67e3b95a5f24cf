# A trained scalar named `log_step` was no longer uploaded

**Found by** an independent tester (a model) who reviewed the client's fixes. Release 0.3.0 did not have this bug.

**Symptom.** The upload had the initial value of S4's step size, without a warning.

**Cause.** The [rule for counters](counters-and-statistics.md) went by the name alone.

**Fix.** A float in `params` or in an `nnx.Param` is no counter. In a plain tree only the name can tell, and the scalar stays local.

**Test.** `test_trained_scalar_with_the_name_of_a_counter_is_uploaded`.
