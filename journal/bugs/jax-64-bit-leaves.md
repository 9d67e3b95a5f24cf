# `JaxAdapter` corrupted 64-bit leaves

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** Integers wrapped around, and the returned tree could not be synced.

**Cause.** `jnp.array` narrowed them after the dtypes had been compared.

**Fix.** A leaf that JAX would narrow stays a NumPy array. A `float64` leaf that training has narrowed is widened again. A tree that is one array has the name `value`.

**Test.** `test_64_bit_leaves_keep_their_values_and_can_be_synced`, `test_tree_that_is_one_array_is_synced`.
