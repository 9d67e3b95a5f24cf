# Two nodes that exchanged their addresses stopped the cluster

**Found by** an independent tester (a model) who tested the changes to histories and moves.

**Symptom.** Both repeated `MemberUpdate` for ever, and no node became ready.

**Cause.** etcd refuses a peer URL that another member has, so each waited for the other. A node with an empty disk would also have retired the *other* node's member, which it recognized by its URL.

**Fix.** While another member has the address, the member takes a URL with a random user name, as a learner does. That frees its old one, and it takes the plain URL
at its next attempt or start. A member with a name is recognized only by that name.

**Cost.** A node with an empty disk at another node's old address waits, with `waiting_for_moved_node`, until that node has started.

**Test.** `test_two_nodes_exchange_their_addresses`, `test_node_does_not_retire_the_member_of_another_node_that_had_its_address`.
