# A sync empties an extra state that a load clears first

**Found by** an independent tester (a model) of the last fixes. Release 0.3.0 does not have it.

**Symptom.** A layer clears its vocabulary in `_load_from_state_dict`, and `set_extra_state` refills it. After `sync()` it was empty, without an error. A load pre-hook has the same effect.

**Cause.** Since the [fix for undone loads](extra-state-undoes-load.md), the adapter read the state during the load, when the layer had already cleared it.

**Fix.** The adapter reads and copies the state before the load. The layer gets that object, or the copy if the load has modified the object. The copy shares the module's tensors and their views. The layer's loaded tensors are set back after `set_extra_state`, so earlier values in the state do not undo the blend.

**Cost.** Each load clones the own tensors of each layer with an extra state, one layer at a time, and pickles the state at least twice more. As in 0.3.0, other values that `get_extra_state` computes from tensors are those from before the load.

**Test.** `test_sync_keeps_an_extra_state_that_a_load_clears_first`.
