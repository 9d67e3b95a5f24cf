# An exhausted disk quota stopped the node

**Found by** an independent tester (a model) who reviewed the code. It was shown in process only.

**Symptom.** With `EDQUOT`, a checkpoint ended the node with `disk I/O error`. Equal quotas would stop all nodes together, and none could then free space.
A node that closed its history gap on a full disk ended too.

**Cause.** SQLite reports only `ENOSPC` as a full disk, and every other failed write as `SQLITE_IOERR_WRITE`. The closing of the gap handled no error.

**Fix.** After that error the node tries to allocate a temporary file, as the fragment store does. If the file system refuses it for lack of space, the error counts as a full disk. Any other write error still ends the node.
The gap is closed at the next attempt.

**Tests.** `test_checkpoint_is_repeated_after_a_write_error_only_if_the_quota_is_exhausted` and `test_history_gap_is_closed_later_if_the_disk_is_full`.
