# A buffer that the program computes got an earlier start's value

**Found by** an independent tester (a model) who reviewed the client's fixes. Release 0.3.0 did not have this bug.

**Symptom.** A new assortment mask was silently replaced by the old one, and at the next start even by its old shape.

**Cause.** The [fix for random buffers](head-buffers-not-saved.md) restored every constant buffer. A random constant and one that the program has changed look alike.

**Fix.** PyTorch's own reparametrization buffers are restored. Any other constant keeps the program's value. In a local layer, whose saved
parameters may depend on it, a difference raises `ConfigurationError`.

**Test.** `test_buffer_that_was_fitted_before_the_adapter_survives_a_restart` and
`test_constant_buffer_of_a_personal_head_with_other_values_is_refused`.

**Cost.** A head with a random buffer of the program's own needs a fixed seed or a checkpoint.

The [adapter's contract](../adapter-contract.md) has replaced this fix.
