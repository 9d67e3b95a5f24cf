# Each extension needed one more copy of the model

**Found by** an independent tester (a model) who tested access.

**Symptom.** The peak memory of every node rose by the model's size with each extension, from 1.0 to 2.1 GiB after 24.

**Cause.** `check_definition` copied, cached and hashed the initial payload of every earlier shape, on the event loop.

**Fix.** It keeps no copy, and an extension checks only the previous shape, which was checked against the others before.
So no verdict changes. A sketcher no longer caches the earlier payloads.

**Test.** `test_definition_check_needs_no_copy_of_each_earlier_shape`.

**Cost and limits.** The creation of a sketcher, at the first upload of a shape, still holds all earlier payloads at
once.
