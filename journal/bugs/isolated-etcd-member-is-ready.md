# A node whose etcd member was cut off stayed `ready`

**Found by** an independent tester (a model) who tested leads in the core.

**Symptom.** With `etcd_peer_port` blocked for one node of three, the status exited with 0, and stopping another node ended the quorum.

**Cause.** `is_voting` meant only that the member answered a local call. The node followed the ledger through other members.

**Fix.** `EtcdReachability` makes a linearizable read through the local member each second, and sends etcd's own probe to every other member's peer port. A
[link](status-ignores-broken-link.md) exists only if both the heartbeats and these probes work.

Checking for a leader would have fixed the reported case alone: two followers that cannot reach each other both have a leader, until it is stopped.

**Cost.** One connection, and one small request a second, from each node to each etcd member.

**Test.** `test_broken_link_between_two_nodes_shows_in_the_view_of_the_third[etcd_peer_port]`.
