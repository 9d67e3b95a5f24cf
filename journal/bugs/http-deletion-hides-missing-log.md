# A deletion by plain HTTP ended the demand for another machine's change log

**Found by** an independent tester (a model) of the fixes of the operator's tools.

**Symptom.** On a restored branch, another machine revoked a client, and the federation was deleted by plain HTTP. After a restore elsewhere, `resume --undelete` did not ask for that machine's log, and the token worked.

**Cause.** A node had just begun to log such deletions, without credentials. For an unproven branch, any end counted as having them all. The rule for a proven one was right, and written a second time.

**Fix.** Both use one rule: an end lists the logs whose changes it lacks.

**Test.** `test_log_of_an_unproven_branch_is_required_after_a_deletion_by_a_node`.
