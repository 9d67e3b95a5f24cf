# Hanging reads of fragments stopped a node's other work

**Found by** a developer, from an independent tester's (a model's) lead on slow calls while reads hang.

**Symptom.** On three nodes, with hanging reads on one, that node served 19 downloads of an upload from its peers in 2 s each. The next 21 got no answer while the fault lasted, and `/readyz` stayed at 200.
The hang was injected into the node's read function.

**Cause.** Each request for fragments kept a thread of the event loop's default executor, which also decodes the peers' fragments and writes checkpoints.

**Fix.** Those requests have their own executor. All 40 downloads then took 2.0 to 2.2 s.

**Cost.** Up to 32 more threads. Each read still waits 2 s for the hanging holder.

**Test.** `test_node_whose_fragment_reads_hang_keeps_answering_from_its_peers`.
