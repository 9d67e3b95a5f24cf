# A sync resets a buffer that the layer derives from the blend

**Found by** an independent tester (a model) of the last fixes. **Open.** Release 0.3.0 does not have it.

**Symptom.** A layer's `set_extra_state` computes a persistent buffer, a mask, from its weights. After `sync()`, up to 6 of its 32 values did not match the blended weights, without an error. A non-persistent buffer matches.

**Cause.** Since the [fix for cleared states](load-clears-extra-state.md), `_preserve_loaded_tensors` resets every persistent buffer after `set_extra_state`, also one that the layer has computed from the loaded parameters.

**Failed attempt.** Resetting only the tensors that the adapter loads changed nothing: the mask is a tensor of the federation, and gets the model's values. Not tried: reset a buffer only if
`set_extra_state` has given it its values from before the load.

**Test.** `test_buffer_that_set_extra_state_derives_follows_the_blend` is expected to fail.
