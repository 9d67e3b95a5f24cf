# The search for an interrupted upload delayed the failover

**Found by** an independent tester (a model) of the client library's fixes.

**Symptom.** Behind a balancer, with a round trip of 0.6 s, an upload whose node died took 25.3 s and 17 connections, against 7.1 s with 0.5.0.

**Cause.** [The search](resumed-upload-misses-its-node.md) made all 16 queries if no live node had the start of the body.

**Fix.** It ends with one more query once it has taken 2 s, or as long as the interrupted attempts if that is longer. Stopping at the first repeated node was rejected: with three nodes and random balancing, it misses a third of the starts. The cost: on a link with a long round trip, a short start may be sent again.

**Test.** `test_search_for_a_lost_prefix_ends_after_its_timeout`.
