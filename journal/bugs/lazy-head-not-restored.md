# A lazy head was saved but not restored

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** It was random after each restart.

**Cause.** Uninitialized parameters were left out of the local tensors, and a saved tensor without a counterpart was ignored.

**Fix.** They are loaded, which initializes them. So are buffers that training creates or resizes. Any other saved tensor that the module lacks is an error.

Objects from `get_extra_state()` have [their own fix](extra-state-not-saved.md).

**Test.** `test_head_that_has_other_values_at_each_start_is_restored`, `test_buffers_that_training_creates_or_resizes_are_restored`, `test_saved_layer_that_the_module_lacks_is_refused`.
