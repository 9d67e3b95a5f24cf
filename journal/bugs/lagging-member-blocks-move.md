# A moved member that needs a Raft snapshot cannot complete a quorum (open)

**Found by** an independent tester (a model) who tested the changes to histories and moves.

**Symptom.** One node had missed 9,500 Raft entries. All three then moved, another of them to an empty disk. No node became ready.

**Cause.** The leader posts a snapshot to the URL in its own member list, and changing that URL needs the quorum that the snapshot would give. The relay carries only the streams, which the receiver opens.

**Not fixed.** Two ways were weighed and not built. A proxy from etcd's environment is skipped for loopback addresses, and the certificate would name the wrong host. Writing a snapshot or the member
list ourselves depends on the private formats of each etcd release. No data is changed meanwhile. With every disk intact, the other nodes have a quorum without the lagging one.

**Test.** `test_moved_member_that_needs_a_raft_snapshot_completes_the_quorum` is expected to fail.
