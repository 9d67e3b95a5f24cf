# A moved member that needs a Raft snapshot cannot complete a quorum

**Found by** an independent tester (a model) who tested the changes to histories and moves.

**Symptom.** One node had missed 9,500 Raft entries. All three then moved, another of them to an empty disk. No node became ready.

**Cause.** The leader posts a snapshot to the URL in its own member list, and changing that URL needs the quorum that the snapshot would give. The relay carries only the streams, which the receiver opens.

**Fix.** A moved node that has had no quorum for 3 s asks its peers for a snapshot (`cluster/etcd/snapshot_relay.py`). A node whose member has voted for itself in its last term, and whose last
snapshot is beyond the asker's commit index, posts that snapshot file and a copy of its database to the new address, in etcd's own protocol. The receiver's response goes to the
leader's etcd, which then continues with entries. It also covers a leader that has not moved.

**What went wrong.** The first version streamed the database while etcd ran, and checked that it was unchanged. That passed on 3.4 by speed, and failed half of the runs on 3.6:
each of etcd's own failing attempts commits the database, ten times a second. etcd is now stopped for a local copy, which costs nothing without a quorum.
Then the third node's learner hung on 3.6. etcd does not raise its applied index with a snapshot, and refuses its own first request until another entry arrives. A cluster
with nodes that serve has one each second, but the test's had none. A node that waits for its learner now commits one at each check.

**Not built.** A proxy from etcd's environment is skipped for loopback addresses, and the certificate would name the wrong host.

**Test.** `test_moved_member_that_needs_a_raft_snapshot_completes_the_quorum`.
