# The old machine of a moved node evicted its successor

**Found by** an independent tester (a model) who tested the ledger.

**Symptom.** The old machine ran for 3 s. It replaced the real member and registered its own incarnation. From then on half of all uploads were refused, while the status
was 0.

**Cause.** A replacement retired any member with its name, and a node compared its incarnation with the ledger only at its start.

**Fix.** Before each step of a replacement, the node exits if its disk last ran at this address while the voter has another, or if a peer reaches another process under
its index. Comparing the peers' configured addresses would not do: in a correct move they are the old ones until the peers restart. A running node whose incarnation is
superseded exits. The first version asked only peers with a heartbeat, which arrives a tick after calls work, and so missed the successor. An old machine with an *empty*
disk, while the successor is down, is the same as a move back.

Once readiness required links in both directions, a moved node stayed `partitioned` until the others had restarted, although restarting one then cost the quorum.
A running node now follows a peer whose current disk reports another address than before. An old or empty disk cannot redirect it.

**Test.** `test_moved_node_is_ready_before_the_others_restart`, `test_old_machine_of_a_moved_node_changes_nothing`.
