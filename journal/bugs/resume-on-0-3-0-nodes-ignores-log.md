# On nodes of 0.3.0, `resume` repeated no logged change

**Found by** an independent tester (a model) who reviewed the fixes of restores. Release 0.3.0 did not have this bug.

**Symptom.** It claimed that no log had an entry, and the advised `--trust-credentials` readmitted a revoked token.

**Cause.** Such a node names no branches, so no entry was the federation's own.

**Fix.** Without branches, all entries of the origin count, as in 0.3.0.

**Test.** `test_logged_changes_are_repeated_on_a_cluster_that_names_no_branches`.
