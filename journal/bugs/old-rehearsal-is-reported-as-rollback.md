# A rehearsal under 0.3.0 is reported as a rollback after the upgrade (open)

**Found by** an independent tester (a model) of the last fixes of the admin client.

**Symptom.** Under 0.3.0, a cluster was restored from copies of its disks, and the same copies were later resumed in a rehearsal on the same machine. After the upgrade, `cluster status` exited with 5 and `backup` failed, until a `resume`, which lost nothing. Without the real restore, both succeed.

**Cause.** A regression of the [second fix for unreported rollbacks](rollback-before-resume-is-not-reported.md). Release 0.3.0 appended the rehearsal's entries to the real log, with the same restore count and a later start.

**Not undone.** A real rollback to before a `resume` logs the same entries, and reuses versions if it is not reported, which is worse. The changelog has the upgrade step.
It also has one for a federation that a restore from copies lost under 0.3.0: its [report](rollback-before-arrival-is-not-reported.md) is true, but kept the upgrade's last step from ending.

**Test.** `test_rehearsal_under_release_0_3_0_is_no_rollback` is expected to fail.
