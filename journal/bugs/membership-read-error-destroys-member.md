# One read error in `etcd/membership` ended the cluster

**Found by** an independent tester (a model) of the core. It was caused by [an earlier fix](read-error-in-membership-files-ends-every-start.md).

**Symptom.** One of three disks was rolled back. While that node waited, one start of a second node got `EIO` for its intact membership state. It overwrote the file with that of an empty disk,
and no quorum formed again.

**Cause.** That fix took a read error for damage. The same mistake had been fixed for [`ledger.sqlite`](transient-ledger-read-error-stops-cluster.md) before, and the rule was not carried over:
give up data only if the others have a quorum without it.

**Fix.** The node asks its peers, as it does for the ledger. Without a quorum it exits, and the file stays. An unreadable disk marker needs no such check: that disk counts as a copy, and a copy keeps its member until the others have a quorum.

**Test.** `tests/cluster/test_disk_marker.py`: `test_node_keeps_an_unreadable_membership_state_while_the_others_have_no_quorum`.
