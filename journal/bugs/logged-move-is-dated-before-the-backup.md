# `resume` ignores a logged move that is dated before the backup

**Found by** an independent tester (a model) who read the last fixes of the operator's tools.

**Symptom.** A second machine made a backup. A third, which no backup listed, restored it in place and moved the federation. `cluster status` on the first logged the move, but a `resume` of that backup with this log asked nothing, and a token that the destination had revoked worked. Without the restore in place, `resume` refuses.

**Cause.** The status dates the move just after its log's last entry, which precedes the backup. The move is in another branch, and `find_missing_changes` skips such events up to the backup's time.

**Fix.** A move in another history than the log's last entry is dated no earlier than that history's start. The cluster's clock gives both that start and the backup's time.

**Cost.** If that clock is ahead of the workstation's, the entry can outdate the destination's first ones, and `resume` refuses with both logs.

**Test.** `test_resume_notices_a_logged_move_that_follows_an_unlogged_restore`.
