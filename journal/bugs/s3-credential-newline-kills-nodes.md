# A line break in an S3 credential stopped the node

**Found by** an independent tester (a model), whose part was the code against the documents of its dependencies.

**Symptom.** The node exited with "RustPanic", and named no variable.

**Cause.** obstore panics at an invalid header value, and the store translated only its documented errors.

**Fix.** Every exception of obstore is an error of the archive, with a hint at the variables. A URL with an empty prefix component or a space is refused.

**Test.** `tests/object_store/test_slow_stores.py`.
