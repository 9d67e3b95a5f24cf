# The etcd of an upgraded loopback cluster needs no certificate

**Found by** the project's own review, and reproduced by an independent tester (a model) who tested the operator's tools.

**Symptom.** A cluster that 0.2.0 created without TLS, and that runs under `fedkin serve`, lets every local user read the log.

**Cause.** Only `fedkin cluster up` converts it. The conversion needs the cluster's directory for a CA, all members running, and then a restart of all.

**Still open.** Two designs were examined, and neither was built. A refusal to start would stop every such cluster that follows the documented upgrade steps, and the conversion itself needs the nodes to run without TLS once. A conversion by the nodes could derive a CA from `peer_secret`, but etcd's peer URLs are replicated state: all members must change their scheme together, and a node on an empty disk must learn which one is in force. That is a new membership transition, whose failure would cost the quorum. Protecting only the client port is useless while the peer port accepts Raft messages from anyone.

**Test.** `test_etcd_of_an_upgraded_loopback_cluster_requires_a_certificate`, which is expected to fail.
