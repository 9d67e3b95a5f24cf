# An extra state undid a part of the loaded blend

**Found by** an independent tester (a model) of the clients and connectors. No release had it.

**Symptom.** A layer whose extra state also contained its bias kept its own bias in 5 of 6 syncs, without an error. A scale that a load hook derives from the weights kept its earlier value. Both worked in 0.3.0.

**Cause.** The [fix for emptied states](sync-empties-extra-state.md) set a state back whenever `load_state_dict` had changed it, also if the loaded tensors were the reason.

**Fix.** During the load, each layer gets its current state, read after its own tensors are loaded. A copy follows only if that call has modified the object that it was passed.

**Cost.** The adapter shadows `set_extra_state` on the instance during a load.

**Tests.** `test_parameter_that_is_also_in_the_state_gets_the_blend`, `test_state_that_a_load_hook_derives_follows_the_loaded_parameters`.

**Later.** [The current rule](sync-resets-derived-buffer.md) replaced this one, and a restart [keeps the parameter objects](extra-state-replaces-parameter-object.md).
