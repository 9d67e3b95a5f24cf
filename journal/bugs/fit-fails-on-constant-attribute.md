# `fit` raised for a constant attribute

**Found by** an independent tester (a model) of the clients. Release 0.5.0 does not have it.

**Symptom.** Every `fit` raised if a layer had a deep structure of dictionaries, a nested tensor or a lazy tensor as a plain attribute.

**Cause.** The snapshot that undoes validation recursed, took a nested tensor for a dense one, and asked a lazy one for its size.

**Fix.** It uses a stack, a nested tensor counts as unreadable like a sparse one, and a lazy one has nothing to copy.

**Test.** `test_attribute_of_a_layer_gives_the_uploads_of_sync`.
