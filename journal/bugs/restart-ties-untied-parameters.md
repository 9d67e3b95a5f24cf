# A restart tied parameters that the extra state unties

**Found by** an independent tester (a model) of the last client fixes, on a one-node cluster. 1bf1886 does not have it, and release 0.3.0 restored no extra state.

**Symptom.** Two local weights start tied, training unties them, and `set_extra_state` repeats that. After a restart they were tied, and one had lost its trained values, without an error.

**Cause.** The [fix for replaced parameter objects](extra-state-replaces-parameter-object.md) put the original object back, which was also the other layer's.

**Fix.** That fix no longer applies to a tied parameter at a restart.

**Cost.** As in 1bf1886, but not in 0.3.0, a restart unties a tied parameter that `set_extra_state` merely assigns from the state (`test_restored_extra_state_keeps_a_tied_parameter_object`). Both cases assign a new object to one of the names.

**Test.** `test_restored_extra_state_can_untie_parameters`.

**Open.** If both are tensors of the federation, one gets the other's values, as in 1bf1886 and 0.3.0, because `_set_model` gives tied names one value before the state is restored (`test_restored_extra_state_can_untie_shared_parameters`). No fix was tried.
