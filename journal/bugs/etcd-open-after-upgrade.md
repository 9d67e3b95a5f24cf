# The etcd of an upgraded loopback cluster needs no certificate

**Found by** the project's own review, and reproduced by an independent tester (a model) who tested the operator's tools.

**Symptom.** A cluster that 0.2.0 created without TLS, and that runs under `fedkin serve`, lets every local user read the log.

**Cause.** Only `fedkin cluster up` converts it. The conversion needs the cluster's directory for a CA, all members running, and then a restart of all.

**Rejected.** A refusal to start would stop every such cluster that follows the documented upgrade steps. Protecting only the client port is useless while the peer port accepts Raft messages from anyone.
A conversion by the nodes first looked like a new membership transition, since the peer URLs are replicated state.

**Fix.** That transition exists: a member with an `http://` URL is as unreachable as one that has moved, and the nodes already relay Raft messages between moved members until each has updated its URL. So a change of the
scheme now counts as a move. A node without certificates derives the CA's key from `peer_secret` and issues its own at each start, into memory files, so it needs neither a writable configuration nor disk space. No etcd
runs without TLS at any time. `cluster up` only writes its files, and its start without TLS, the second peer URL and the check for old copies are gone.

**Cost.** The first start is that of a move of all nodes. With nine nodes on one core, all voted 34 s after the first one listened, against 17 s before (one run each). With four test clusters on three cores,
nine nodes once had no stable quorum for 50 s, and that upgrade test ran into its timeout. It passed alone.
The causes are in [a stall of the relay](move-of-all-nodes-stalls-under-load.md).

**Tests.** `test_etcd_of_an_upgraded_loopback_cluster_requires_a_certificate`, with a third node that is present, late or wiped, and the two earlier tests of `cluster up` in the same file.
