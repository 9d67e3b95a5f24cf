# `fit` detached a non-persistent buffer from what it depends on

**Found by** an independent tester (a model) of the client library's fixes.

**Symptom.** A decoder that is a view of the encoder's weight kept old values: the loss was 0.367, against 0.239 for the module's own `state_dict()`.

**Cause.** The reset between validation passes assigned `buffer.data`, which replaces the storage. It also reset a rotary embedding's frequencies without the cached length that describes them.

**Fix.** Views of persistent tensors are not copied. If another buffer has changed, its layer gets back its original buffers, with the values copied in place, and its number and tensor attributes. Copying into the current buffer would overwrite a tensor that `forward` has assigned to it. An attribute of another layer is still not reset.

**Test.** `test_view_of_a_parameter_follows_it_after_fit`, `test_buffer_is_restored_with_the_attribute_that_describes_it`, `test_restored_buffers_still_share_their_storage`.
