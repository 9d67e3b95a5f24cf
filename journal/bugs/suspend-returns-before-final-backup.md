# A planned switchover loses the last uploads

**Found by** an independent tester (a model) who ran an operator's procedures.

**Symptom.** `suspend`, a clean stop, and a restore and `resume` elsewhere all exited with 0. With a slow link to the archive, 24 of 32 uploads were missing.

**Cause.** `suspend` waited only for the chain's record, by which the next owner needs no statement, and not for the manifest.

**Fix.** The command and `AdminClient.suspend_federation` wait until the continuous backup has all uploads. If the archive fails they warn, and do not fail, since suspending an owner that has lost its archive is a documented step.
That copy then [protects its uploads](replace-deletes-uploads-of-fenced-owner.md). Over plain HTTP, the caller must wait for `backup_lags_s` itself.

**Cost.** The command lasts as long as that manifest takes.

**Test.** `test_owner_can_be_stopped_once_its_suspension_has_returned` in `tests/transfer/test_outdated_copies.py`.

**Bugs in this fix,** found by an independent tester (a model) who read it. The wait never ended if the nodes' errors did not name the federation, as for a token of one federation or beyond four failing ones. Any backup's error now ends it after 15 s, with the warning.
It was also silent if the backup was incomplete, or if the cluster had no chain yet. `test_suspension_warns_if_its_backup_lacks_uploads` checks the three warnings on given statuses.
It now waits for an incomplete backup too (`test_suspension_waits_until_the_backup_has_the_old_uploads`), which lasts as long as the old uploads take to copy. It only warns while the federation's own backfill is pending, since that may be interrupted.

**Three more gaps,** from the same tester's finds and leads. Their tests are in `tests/transfer/test_switchovers.py`, and the first two use given statuses.

| Bug | Fix | Test |
|---|---|---|
| The wait never ended if the backup stalled without an error | It raises `UnavailableError` after 10 minutes. A warning would let a script stop the cluster. A backup that takes longer needs a repetition of the command | `test_suspension_fails_if_its_backup_stalls_without_an_error` |
| If the writer's clock was ahead, a manifest from before the suspension had a lag near 0, and ended the wait early. A tester of the operator's tools lost an upload so, in one of five switchovers | From level 2 it waits for a lag of exactly 0, which compares the ledger's counters and no times | `test_suspension_waits_until_the_backup_has_all_uploads` |
| Only the first `suspend` warned if the cluster writes no backup, and that warning advised a repetition | Each one warns in a copy that has served and has no chain | `test_suspension_of_a_suspended_copy_warns_if_the_cluster_writes_no_backup` |

**Open.** A federation that has arrived during an outage, and is suspended before its end, gets no backup, because only a serving federation claims a chain. `suspend` warns, and the uploads need a file.
The strict xfail is `test_suspension_backs_up_a_federation_that_has_arrived_during_an_outage`. Two fixes without a new replicated rule were rejected by reading. The claim that a suspended federation may make
tells the archive that it serves, and permits no backup. And a `suspend` that resumes for a moment would serve revoked tokens after a rollback of the disks, which is the command's other use.
