# A repeated `federation delete` failed on nodes of 0.3.0

**Found by** an independent tester (a model) who read the fixes of the operator's tools. A run against that release confirmed it.

**Symptom.** The second run ended with "query parameter 'history_id' is unknown", so it could not log the deletion of an interrupted first run.

**Cause.** Without a federation the command names a history that none has, and has no status that would show the node's release.

**Fix.** After that error it sends the request without the parameter.

**Test.** `test_repeated_deletion_succeeds_on_a_node_that_takes_no_preconditions`.
