# A restart after a move of all nodes left two intact nodes without a quorum

**Found by** an independent tester (a model) of the core.

**Symptom.** All three nodes moved, and node 1 was late. Node 2 restarted once, and node 0 lost its disk. Nodes 1 and 2 never formed a quorum, and logged no cause.

**Cause.** Two etcd members that both have the other's old address need a relay in each direction. A node ran its relay only until its own address was updated in the member list, which node 1 had not seen.

**Fix.** Every member's node starts the relay, which decides from both member lists: it ends once one of the two knows the other's address. Relaying whenever the local list differs from `node.toml` was rejected:
with two names for one machine, the relay and etcd would take the stream from each other.

**Cost.** One request to the local member for each peer at a start.

**Test.** `tests/cluster/test_member_changes.py`: `test_late_moved_node_forms_a_quorum_with_one_that_has_restarted_since_its_move`.
