# A sync empties an extra state that a load clears first

**Found by** an independent tester (a model) of the last fixes. **Open,** without an attempt. Release 0.3.0 does not have it.

**Symptom.** A layer clears its vocabulary in `_load_from_state_dict`, and `set_extra_state` refills it. After `sync()` it was empty, without an error. A load pre-hook has the same effect.

**Cause.** Since the [fix for undone loads](extra-state-undoes-load.md), the adapter reads the state during the load, when the layer has already cleared it.

**Test.** `test_sync_keeps_an_extra_state_that_a_load_clears_first`.
