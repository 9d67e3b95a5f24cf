# `fit` refused a converted head that 0.5.0 had stored

**Found by** an independent tester (a model) of the client library's fixes.

**Symptom.** With a BatchNorm layer in `local_parameters`, every call after the upgrade raised `ConfigurationError`, and its advice would have deleted the trained head.

**Cause.** `convert_to_parameters` [now omits](conversion-uploads-counters.md) `num_batches_tracked`, and `fit` required every stored local tensor.

**Fix.** A stored batch counter is not required. The next write of `fit.bin` drops it.

**Test.** `test_fit_continues_from_a_head_that_was_stored_with_a_counter`.
