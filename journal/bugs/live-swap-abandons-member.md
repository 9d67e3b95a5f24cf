# A node at another node's old address abandoned its intact member

**Found by** an independent tester (a model) who tested the changes to moves.

**Symptom.** Two of five nodes exchanged their addresses while the others served. The one that lagged started first. Its etcd panicked with `tocommit` three times, and the node gave up its member.

**Cause.** The leader still had that address for the other member, and sent its heartbeats there. etcd 3.4 does not check the receiver, and the commit index was beyond this member's log.

**Fix.** Before a moved node starts etcd, it gives a member that still has its address the configured address of that member's node. Without a quorum it cannot, but a leader that is elected
later has no commit index for an absent member.

**Test.** `test_lagging_node_keeps_its_member_at_the_previous_address_of_another_node`.
