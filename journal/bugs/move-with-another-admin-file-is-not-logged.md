# A move with another admin file is not logged

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** A second admin file, which no backup listed, moved a federation. `cluster status` with the first logged nothing. A restore of an earlier backup then resumed without a question, and revoked tokens worked.

**Cause.** The status skips a federation that has moved, and the cluster keeps no entry when it deletes such a copy.

**Open.** No fix was tried. The status could log the move, dated just after the log's last entry of that cluster.

**Test.** `test_status_logs_a_move_with_another_admin_file` is expected to fail.
