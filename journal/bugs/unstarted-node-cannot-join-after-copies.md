# A node that had never run could not join a history of copies

**Found by** an independent tester (a model) who tested the changes to histories and moves. It came with the history ids; 0.3.0 recovered.

**Symptom.** Two nodes founded a cluster and later started from copies. The third, with its unused bootstrap marker, never became ready and logged nothing.

**Cause.** It derived etcd's cluster id from the id of the current history. Copies keep the cluster id of the bootstrap, so the members rejected each other.

**Fix.** A bootstrap marker counts as an empty disk in a history with founders.

The tester also read that a moved node with a mistaken marker exits with "another machine has taken over". It did: the marker's URL was taken for
that of the node's last member. The URL is now dropped with the marker.

**Test.** `test_node_that_has_never_run_joins_a_history_of_copies`, `test_moved_node_that_is_bootstrapped_by_mistake_rejoins`.
