# A rollback to before a `resume` was not reported

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** All disks were rolled back to before a `suspend` and `resume`. `cluster status` exited with 0, even if the federation had been deleted since. `resume` changed nothing, so clients with later versions stayed refused.

**Cause.** A suspension begins another history, and the status compared rounds and ends only within the present one.

**Fix.** The status also compares the counter floor with the logged ones. Each `resume` raises it above all of those, so the report then ends, whatever the clocks say. It has no cost.

**Second fix.** Entries of 0.3.0 have no floor, as a tester saw in the code. For those the status compares the start of the history, within one cluster and restore count.

**Tests.** `test_status_reports_a_rollback_to_before_a_resume`, `test_status_reports_a_rollback_to_before_a_resume_by_release_0_3_0`.
