# Behind a balancer, a resumed upload reached a node without its start

**Found by** an independent tester (a model) of the client library.

**Symptom.** With resets and five nodes behind round robin, an upload failed after 152 s that took 26 s directly.

**Cause.** Only one node has the start, and the client asked once.

**Fix.** The client asks on up to 16 new connections, and continues on the one that has it. Affinity by source address would have helped only the shipped configuration. The cost is those handshakes, which a [timeout](prefix-search-delays-failover.md) now bounds. A proxy that balances each request, not each connection, can still send the rest elsewhere.

**Test.** `test_upload_behind_a_round_robin_balancer_returns_to_the_node_with_its_start`.
