# A read at a frozen node behind two load balancers waited for the stall timeout

**Found by** an independent tester (a model) of the clients, as a lead from reading.

**Symptom.** The read was repeated after 10 s, not after 1.5 s.

**Cause.** Only a single endpoint counted as a possible load balancer. With several, successful probes were taken for those of the node that had the read.

**Fix.** `/servingz` names the node's URL, as errors do. An endpoint whose probe does not name it may be a balancer. Repeating every silent read would add work to overloaded nodes.

**Cost.** Nodes with a `public_endpoint`, or under another name, look like balancers: a read that waits there for 1.5 s plus four response times is repeated up to twice, as with a single endpoint. I did not measure that under overload.

**Test.** `test_silent_read_behind_one_of_two_load_balancers_is_repeated`, `test_probe_tells_a_node_from_a_proxy`.
