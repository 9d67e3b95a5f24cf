# `fit` overwrote a module that was trained after an interruption

**Found by** an independent tester (a model) of the client library.

**Symptom.** The module's loss went from 0.016 to 148, without an error.

**Cause.** The next call counted as a repetition, whatever it started from.

**Fix.** `fit.bin` has a digest of the start, and another start is another call. See [the explanation](../fit-protocol-and-isolation.md#one-exactly-once-protocol) for the alternatives and costs.

**Test.** `test_module_that_is_trained_after_an_interruption_is_kept`, `test_other_parameters_are_no_repetition`.
