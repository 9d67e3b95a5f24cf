# A repeated deletion by plain HTTP was never logged

**Found by** a review of the fix for [unlogged deletions](http-deletion-is-never-logged.md).

**Symptom.** The first attempt committed and appended nothing, as after a 504 or a kill. The repetition got 204, and a restore resumed without `--undelete`, although its node could write the log.

**Cause.** The handler built the entry from the federation that it had just deleted. A repetition found none, and so knew neither the entry nor the logs.

**Fix.** The deletion's record carries the entry, and the ledger keeps it with the logs that were listed at the commit. Every attempt appends that entry, so a repetition may add an equal line.

**Test.** `test_repeated_deletion_is_logged_if_the_first_attempt_was_not`. It hides the log from the first attempt and restarts the node, instead of timing a kill.
