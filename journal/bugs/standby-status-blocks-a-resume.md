# The status of a standby makes a later `resume` refuse (open)

**Found by** an independent tester (a model) of the last fixes of the admin client.

**Symptom.** A standby cluster had a restore that was never resumed. Its `cluster status` ran with a second admin file, between the real cluster's `restore --replace` and `resume`. A client was then revoked. After another restore of the same backup, a `resume` that read the standby's log needed `--accept-branch`. Without the status it does not. Nothing is lost.

**Cause.** A regression of the [fix for revocations from before a replacement](status-after-replacement-logs-no-revocation.md). The status logs the credentials that its log lacks in the standby's branch, and `_find_successor_ids` counts every logged branch as a copy that may have served.

**Not undone.** Without that entry, a restore can undo a revocation. Nor can a branch with only `restore` entries be ignored: a standby that another admin file resumes after the status leaves the same entries in this log.

**Test.** `test_status_of_a_standby_does_not_block_a_resume` is expected to fail with the status, and passes without it.
