# A saved JAX counter ignores the template's shape (intended)

**Found by** an independent tester (a model) of the clients, as a lead.

**Symptom.** A template with five class counts got the three saved ones.

**Attempt.** I made another shape raise `ConfigurationError`. The next tester showed a counter that grows in training: `sync` applied the upload and then raised, and so did every
later start. The adapter cannot tell that from a changed template, and returning the last sync's value loses nothing, so I undid the change.

**Test.** `tests/client/test_jax_leaves.py`: `test_counter_that_has_grown_is_synced_and_restored`.
