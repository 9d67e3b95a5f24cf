# A removed node kept its data on a full disk, and erased files that were not its own

**Found by** an independent tester (a model) of resizes, and a reviewer by reading.

**Symptom.** On a disk without a free byte, the node exited with ENOSPC at each start. Elsewhere it deleted an operator's `etcd-backup.tar`, and a copy that was restored into its erased
directory.

**Cause.** It wrote `removed.1` before it deleted anything. It selected files by prefixes. That one marker meant both that an erasure was running and that it had ended.

**Fix.** The segments go first, and the marker of a running erasure is an empty file. `removed.1` is written last, and beside data it is a refusal. Names must match in full.

**Cost.** An erasure that 0.5.0 began and did not finish needs the operator to empty the directory.

**Tests.** The last three of `tests/cluster/test_disk_identity.py`.
