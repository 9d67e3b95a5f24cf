# A survivor of a replaced cluster served its old state as current

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** The survivor answered version 2 as current after the client had a later one, also to a revoked token.

**Cause.** Without a leader it selected the new cluster's member at an old address, whose committed position was below its own, and took that for being current.

**Fix.** See [replaced-cluster-nodes-join-new-etcd.md](replaced-cluster-nodes-join-new-etcd.md). A committed position below a delivered one is now an error too.

**Test.** `test_node_uses_no_member_of_another_cluster_at_the_address_of_a_peer`.
