# A restored extra state replaced a parameter object

**Found by** an independent tester (a model) of the clients and connectors. Release 0.3.0 restored no extra state.

**Symptom.** After a restart, an optimizer that was created before the adapter did not train a parameter that `set_extra_state` assigns.

**Cause.** The layer assigned the object from `torch.load`.

**Fix.** The original object takes over the data of an assigned parameter of the same shape and type, and returns to the layer. The layer then gets the state again with the original objects, since it may keep the state.
An assignment that ties two of its parameters stays.

**Cost.** One more call of `set_extra_state` at such a restart.

**Tests.** `test_restored_extra_state_keeps_the_parameter_objects`, and for the other side `test_restored_extra_state_can_tie_parameters`.
