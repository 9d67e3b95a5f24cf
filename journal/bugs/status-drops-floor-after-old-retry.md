# After an old retry, the status no longer covers the lost sequences

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** Uploads 1 to 3 follow the backup. After the restore an HTTP client repeats upload 1, and its status has `highest_sequence` 1. If it then loses its state, it uses 2 and 3 again.

**Cause.** The first upload ends the time in which `highest_sequence` is an upper bound.

**Why `highest_sequence` cannot be right.** The restored cluster sees the same bytes if nothing was lost and upload 1 is new. To cover the first case, the field must stay at the floor of 10^12 for every client that continues
its own sequence. A client that asks "is my upload n saved?" by `highest_sequence >= n` would then drop unsaved uploads for ever, and the library could no longer notice a cluster that lacks its acknowledged sequence. That loses
data, whereas the bug reuses the numbers of uploads that are lost already.

**Fix.** The status has `sequence_floor` until the client exceeds it, and the rules for HTTP clients name it. The library was thought to need no change, since its only pending upload is its highest.
But an upload key repeats an older one: an independent tester (a model) retried upload 1 by its key after a restore, deleted the state, and got sequence 2 again. The library now continues above the floor whenever its state is behind the cluster's.

It remains [a limit](../cluster-limits.md) for a client that reads only `highest_sequence`.

**Tests.** `test_status_keeps_a_floor_above_the_lost_sequences_after_an_old_retry` and `test_library_without_state_reuses_no_lost_sequence_after_an_old_retry`.

The cases that remain open are in [a list of their own](undecidable-restores.md).
