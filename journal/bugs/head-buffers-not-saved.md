# Random constant buffers of a head were not saved

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** An `orthogonal` head was wrong after every restart.

**Cause.** A buffer was saved only once it had changed.

**Fix.** Every local buffer outside a frozen layer is saved. A constant one whose shape the program has changed keeps the program's values.

**Test.** `test_head_that_has_other_values_at_each_start_is_restored`.
