# A sync reset a buffer that the layer derives from the blend

**Found by** an independent tester (a model) of the last fixes. Release 0.3.0 does not have it.

**Symptom.** A layer's `set_extra_state` computes a persistent buffer, a mask, from its weights. After `sync()`, up to 6 of its 32 values did not match the blended weights, without an error. A non-persistent buffer matched.

**Cause.** Since the [fix for cleared states](load-clears-extra-state.md), the adapter reset the layer's tensors after `set_extra_state`, because the state could contain their earlier values.

**Fix.** Each layer gets the state that it has with the new values of its own tensors. The adapter reads it before the load, with those values substituted for that time. The state then contains no
earlier values, so the reset is gone, and whatever `set_extra_state` writes stays, as in 0.3.0. That includes a stored copy of a parameter that `get_extra_state` does not refresh.

| Dropped | Why |
|---|---|
| Reset only the tensors that the adapter loads (built) | The mask is one of them |
| Reset a buffer only if it got its values from before the load (on paper) | A derived `sign(weight)` gets those too if no sign changes, and would become the blend of the signs |
| Leave the new values in place before the load (on paper) | A `_load_from_state_dict` that reads the trained values would lose them |

I compared 240 layers that differ in how the state holds a tensor, how it is written back, and the mode of the load. With the load of 0.3.0, 167 ended with the loaded values and the right derived buffer. Before the fix none did, and now all do.

**Cost.** Two more in-place copies of the own tensors of a layer with an extra state, and one fewer after its load.

**Tests.** `tests/client/test_torch_extra_state_tensors.py`, first `test_buffer_that_set_extra_state_derives_follows_the_blend`.
