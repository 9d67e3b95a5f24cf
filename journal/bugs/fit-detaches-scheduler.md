# `fit` detached a scheduler from its optimizer

**Found by** an independent tester (a model) of the client library.

**Symptom.** With a wrapping optimizer, the rate stayed at the start of its warm-up.

**Cause.** `load_state_dict` replaced the `param_groups` that the wrapper shared.

**Fix.** State is restored in place. See [the explanation](../fit-protocol-and-isolation.md#optimizers) for the alternatives and costs.

**Test.** `test_wrappers_and_schedulers_advance_only_by_uploaded_passes`.
