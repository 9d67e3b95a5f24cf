# A deletion that 0.3.0 had logged needed no `--undelete`

**Found by** an independent tester (a model) who reviewed the fixes of restores. Release 0.3.0 did not have this bug.

**Symptom.** The federation was restored in a replacement and deleted there under 0.3.0. After the upgrade, the same backup resumed without a question.

**Cause.** An entry of 0.3.0 names no predecessors, so it counted as unrelated.

**Fix.** Such an entry with the same origin counts for the question of the deletion.

**Test.** `test_deletion_that_release_0_3_0_logged_in_another_cluster_needs_undelete`.
