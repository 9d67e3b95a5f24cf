# A client that has lost its state uploads replaced training

**Found by** the developer, while looking for other unknown base versions.

**Symptom.** After a rollback, a program with a checkpoint and an empty state directory calls `sync`. The upload is applied.

**Cause.** The library reads the model for its schema, and took that version for the base of the caller's parameters.

**Fix.** The status says whether any process has read the rollback's version. If none has, a directory without a base version gets 0. A restore loses the later reads, so a rollback from before it does not count.

**Test.** `test_client_that_has_lost_its_state_is_refused_once`.
