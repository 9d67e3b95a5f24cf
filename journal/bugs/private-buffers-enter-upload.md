# The private model's buffers entered an upload

**Found by** an independent tester (a model) of the client library.

**Symptom.** After `load_private_model()`, the next `fit` started from that model's local buffers.

**Cause.** The adapter took the changed buffers for values that the program had set.

**Fix.** `load_private_model` records their digests. It costs one hash of the buffers.

**Test.** `test_buffers_of_the_private_model_enter_no_upload`.
