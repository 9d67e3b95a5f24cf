# Nodes of a replaced cluster joined the new cluster's etcd

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** After `cluster init --replaces`, an old node on an empty disk evicted a member of the new cluster. Two old nodes then acknowledged uploads whose bytes the
new cluster never got.

**Cause.** The new cluster keeps the CA, and a certificate of that CA was etcd's only check.

**Fix.** The certificates of such a cluster have the name `cluster-ID.invalid`, and its etcd requires that name, so it also rejects old nodes of 0.3.0. Clusters that
exist already get no such name, because a rolling renewal would split them. For them, a node with an empty disk now needs a quorum of its own cluster's peers before it
contacts etcd, and every connection is bound to the local member's cluster id.

**Test.** `test_etcd_of_a_replacement_cluster_rejects_the_certificates_of_the_replaced_one`, `test_node_uses_no_member_of_another_cluster_at_the_address_of_a_peer`.
