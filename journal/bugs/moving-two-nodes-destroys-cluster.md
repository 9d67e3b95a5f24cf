# Moving two of three nodes ended the cluster

**Found by** an independent tester (a model) who tested the ledger.

**Symptom.** After `cluster move` for two nodes, both gave up their members and waited for a quorum that could not exist. Restoring the old files did not help.

**Cause.** A changed address was treated as a lost disk, without asking whether the others had a quorum.

**Fix.** A moved node keeps its member, and updates its URL. That needs a quorum, and two members can talk only if one knows the other's address. So a moved node opens
the other moved members' message streams at their new addresses, in its own member's name, and posts each message to it (`cluster/etcd/raft_transport.py`), until its
member knows them all. Moving all of three or five nodes took 7 to 13 s on a loaded machine, with etcd 3.4.23, 3.5.30 and 3.6.18.

A member that 0.3.0 has abandoned is resumed if the others are no quorum and *every* node confirms that its disk is not old. That release stored no cause.

Rejected: `--force-new-cluster` discards entries beyond the last synced commit index, which may be acknowledged. Go ignores `HTTPS_PROXY` for loopback, and the
certificate lacks the old name. A refusal in the command would leave no way to a new subnet. The first relay made a TLS connection for each message and ended with the
own member's update. Five nodes then took 100 s, and 39 s with one connection: the others lost their leader whenever one relay ended.

**Test.** `test_any_number_of_nodes_moves_at_once`, `test_node_moves_beside_a_lost_disk`, `test_members_that_release_0_3_0_abandoned_without_a_quorum_are_resumed`.
