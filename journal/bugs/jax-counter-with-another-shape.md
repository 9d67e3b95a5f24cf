# A saved JAX counter ignored the template's new shape

**Found by** an independent tester (a model) of the clients.

**Symptom.** A template with five class counts got the three saved ones.

**Cause.** The saved leaves were not compared with the template.

**Fix.** Another shape raises `ConfigurationError`.

**Test.** `tests/client/test_jax_leaves.py`: `test_saved_counter_with_another_shape_is_refused`.
