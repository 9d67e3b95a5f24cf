# `cluster status` exited with 0 although stopping one node ended the quorum

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** Nodes 1 and 2 of three could not reach each other. Node 0 reported all as `ready`, and after it was stopped no upload succeeded. A node whose
certificate had expired was `ready` too.

**Cause.** The status counted the nodes that the answering node saw. A heartbeat did not say whom its sender reached.

**Fix.** Each node judges itself (`server/state/health.py`) and sends the verdict in its heartbeats, so every view, probe and metric agrees. A heartbeat lists the
nodes that its sender reaches, and those with which it is linked in both directions. A node is `partitioned` if it lacks a link to a node that serves, votes and
is linked with another one. A node that nobody is linked with has failed, and the others stay `ready`.

A ready node becomes `partitioned` only after 3 s, because the nodes notice a peer's failure or return at different times. A starting node has no such grace.

Having the command ask every node was the alternative. It does not work behind a load balancer, and would leave the metrics and `/readyz` wrong.

**Cost.** Both ends of a broken link count as failed, so five nodes report 0 further failures where they could absorb one. A new fault shows only after 3.5 to 6 s, by the timeouts.

**Tests.** `test_broken_link_between_two_nodes_shows_in_the_view_of_the_third`, `test_node_whose_certificate_expires_is_no_longer_ready`.
