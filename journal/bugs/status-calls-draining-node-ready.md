# `cluster status` exited with 0 while a node shut down

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** After SIGTERM a node with a slow upload refused connections for 15 s, and was `ready` all that time.

**Cause.** Only the listener knew of the signal.

**Fix.** The heartbeat carries it. The state is `stopping`, and the node is left out of `Fedkin-Endpoints` and of the redirects. It still stores and votes until it exits.
The peers learn of the signal a few heartbeats later, each at its own tick. The first version of the test waited for only one of them, and failed once when the other answered.

**Test.** `test_draining_node_is_not_ready_and_not_advertised`.
