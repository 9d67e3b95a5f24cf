# A constant attention mask made all sketches equal

**Found by** an independent tester (a model) who tested the client libraries.

**Symptom.** With a causal mask of the lowest float32, two opposite groups gave each other 0.50.

**Cause.** The sketch projected the upload and subtracted the initial parameters' projection afterwards. Each sum had absorbed the trained values by then. The mask's norm also turned off
the check for hidden changes and the shrinkage limit.

**Fix.** The kernel subtracts each initial value first, and nothing uses the initial parameters' sketch or norm any more. Blends round a float64 constant, so a difference below 2^-26 of
the initial value counts as none. The sketches of the stored test case keep their bits. The adapters may go on exchanging such masks.

**Cost.** A `float32` sketch reads the initial parameters as well as the upload: 52 instead of 32 µs for 200,000 parameters in cache.

**Not covered.** A huge constant that the initial parameters lack is a change like any other. It saturates the sketch or absorbs the rest of it.

**Test.** `test_value_of_a_constant_tensor_changes_no_weight`.
