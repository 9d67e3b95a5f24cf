# A copy from a node's last second lost an acknowledged upload

**Found by** an independent tester (a model) who tested the ledger, from a limit in the manual.

**Symptom.** One disk was replaced by a copy from under a second before a crash. Its member and a lagging one elected a leader, which overwrote the entry on the third.

**Cause.** The disk version rises once a second, so the copy passed the disk check. The marker that recognizes a copy was read only after the member had voted.

**Fix.** The marker is read first, and a copy never votes in the history that it was taken from ([histories.md](histories.md)). The cost is that a copy waits for a
quorum of the others.

**A snapshot of the file system or machine** keeps the marker, so it cannot be recognized. But it does harm only if its member helps to elect one that lacks the entry too. So the starts are
ordered (`cluster/membership/start_order.py`). If more than f peers run their members, a starting node waits until they have committed without it, after which every earlier entry is on a
quorum of them. Otherwise the nodes read the ends of their Raft logs, and at most f of those that are behind the most current one start. Every quorum then needs that one's vote.
The others follow once there is a quorum, or after 20 election timeouts, when the awaited member counts as failed. The cost is one commit before a restart, and a later start for up to f nodes after a stop of all.

**A slow etcd** counted as failed too, which a reviewer (a model) of the known issues noted: a large database loads for longer than 10 s. A peer now reports whether its first etcd process runs without answering, and the timeout
starts again while one does, for up to 45 s. A process that exits, or uses no CPU for 20 s, ends that. The cost is that a start of all nodes waits for the slowest etcd. A first limit of 10 minutes failed the test of an etcd that never starts: one broken node must not stop the cluster that long.

**No fix is possible if every node with the entry is down.** Take a run in which node 1 crashes at the time of the snapshot, and node 0 is lost for good. Nodes 1 and 2 have the same disks in it, and see the
same. There they must serve, since only a minority has failed. The rollback and the node that is down are f + 1 failures.

**Test.** `test_copy_with_the_current_disk_version_does_not_vote`, `test_rolled_back_member_elects_no_leader_before_the_longest_log_has_started`. The last case is [a limit](../cluster-limits.md).
