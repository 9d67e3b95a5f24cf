# A sync emptied an extra state

**Found by** an independent tester (a model) of the client library's fixes.

**Symptom.** A layer whose `set_extra_state` calls `clear()` and `update()` on its dictionary lost the content at each sync and restart, without an error.

**Cause.** The adapter loads tensors through the module's own `state_dict()`, so the layer got the very object that it cleared.

**Fix.** If loading has changed a state's digest, the layer gets a copy from before. Always passing a copy would detach objects that the program shares with the layer, and omitting the key would skip what `set_extra_state` recomputes.

**Cost.** One deep copy and two digests of each extra state in each sync. An object that `copy.deepcopy` refuses was [protected later](sync-empties-uncopyable-extra-state.md).

**Test.** `test_state_that_its_layer_refills_in_place_survives_a_sync_and_a_restart`.
