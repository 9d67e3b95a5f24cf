# `fit` raised for a constant attribute

**Found by** an independent tester (a model) of the clients. Release 0.5.0 does not have it.

**Symptom.** Every `fit` raised if a layer had a deep structure of dictionaries, a nested tensor or a lazy tensor as a plain attribute.

**Cause.** The snapshot that undoes validation recursed, took a nested tensor for a dense one, and asked a lazy one for its size.

**Fix.** It uses a stack, a nested tensor is restored like a sparse one, and a lazy one has nothing to copy.

**A bug in this fix.** It first declared nested tensors unreadable everywhere. A persistent one was then silently not saved, where it had raised. An independent tester (a model) who read the fix found it (`test_nested_buffer_that_cannot_be_saved_is_refused`).

**Open.** That tester also found that a jagged tensor is not reset, as in 0.5.0. No fix was tried. The case `jagged_tensor` is a strict xfail.

**Test.** `test_attribute_of_a_layer_gives_the_uploads_of_sync`.
