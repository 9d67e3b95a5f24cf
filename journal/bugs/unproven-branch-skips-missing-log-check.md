# `resume` did not ask for the logs of an unproven branch

**Found by** an independent tester (a model) who reviewed the fixes of restores. Release 0.3.0 did not have this bug.

**Symptom.** After a move and a restore at the destination, a second workstation revoked a client. The next restore resumed without that
workstation's log, and the token was valid again.

**Cause.** The required logs came from the last proven entry. An unproven [branch](../late-changes-and-branches.md#branches) counted only through
the changes that this log had seen itself.

**Fix.** The logs of every unproven branch that served after the backup are required too. That can only add refusals.

**Test.** `test_logs_of_another_branch_are_required`.
