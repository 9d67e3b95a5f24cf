# The random buffer of an excluded or frozen layer was drawn anew without an error

**Found by** an independent tester (a model) of the clients.

**Symptom.** A saved head was restored on top of a new random projection: a squared error of 8 to 175 instead of 0.001.

**Cause.** For a layer without parameters the check ascended to the root, which has shared ones. Buffers of frozen layers had no digest.

**Fix.** Only the buffer's own layer decides, and frozen layers' buffers have digests. Cost: a program that changes such a constant on purpose must pass `keep_unsaved_tensors=True` once.
A random local buffer beside shared parameters still keeps the module's value, as in 0.3.0.

**Test.** `tests/client/test_torch_unknown_values.py`: `test_random_buffer_of_an_excluded_or_frozen_layer_is_refused`.
