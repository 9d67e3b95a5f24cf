# A failing purge was only a warning in the log

**Found by** the project's own review, and reproduced by an independent tester (a model) who tested storage.

**Symptom.** Under a disk quota the erased parameters stayed, and `cluster status` exited with 0.

**Cause.** The purge retried forever, and had no state that anything could read.

**Fix.** Each node's status has `purge_state`. `cluster status` names the nodes whose purge is pending or failing, and exits with 6 for a failing one. A pending purge leaves the exit status alone, since a node may be restarted during it.

**Test.** `test_failing_purge_is_reported_until_it_succeeds`, `test_status_command_reports_a_failing_purge`.
