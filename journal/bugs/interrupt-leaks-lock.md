# A `KeyboardInterrupt` leaked a file lock

**Found by** an independent tester (a model) of the client library.

**Symptom.** About one interrupt in 900 made every later `fit` wait forever.

**Cause.** A global set kept a lock alive that no `with` block had received, and the waits had no deadline.

**Fix.** A lock ends with its last reference. A notebook can keep that in a traceback, so the waits are bounded too. The cost: a `fit` that waits for another for ten times `timeout_s` raises `UnavailableError`.

**Test.** `test_abandoned_lock_is_released_and_a_held_one_is_reported`.
