# Four of the release's six long runs broke time limits (open)

**Found by** the long suite. [The manual](../../docs/promises.md#the-long-suite) has the figures. No run was repeated. Other tests ran beside all six, and at times the machine had under 7% idle time.

| Run | Violation | Evidence |
|---|---|---|
| 9 nodes, int8 | One refusal after 5.03 s, with a majority's disks frozen | The recorder completed no request on any node for up to 1.2 s, and then many at once. An upload's deadline leaves 1 s of slack |
| 3 nodes, int8 | Three refusals after 5.2 to 5.5 s, with etcd paused | They came 19 s after the one on nine nodes, in another cluster of the same machine |
| 5 nodes, int8 | One sync took over 15 s outside the outage, after a majority started from copies and two nodes were wiped | Requests of every kind on every node ended in bunches, seconds apart. Even a refused connection took up to 0.4 s |
| 3 nodes, float32 | 452 uploads were unanswered for up to 6.9 s without a quorum | The five that the report lists were sent during a majority's pause, and were still waiting when all disks were filled, 1 s after the recovery. The recorder had no gap above 0.8 s |
| | 12 requests got "has not joined the cluster and caught up yet" from a node that counted as healthy | At the five listed, the node had been paused for 75 s. It answered `/readyz` 0.3 s later, and after another 0.1 s found itself 6,000 entries behind, beyond the trim point. Its snapshot took 0.6 s |

An independent tester (a model) of the promises also [saw](../promise-check.md) refusals after 6.8 and 7.9 s on 15 nodes, at a load average above 87.

**Cause.** The first three rows suggest a recorder without CPU time, which is not proved. The fourth is not traced. In the fifth the node was ready before it knew its position.

**Fix and test.** None. No fix was tried, since the runs ended after the last check of fixes. The next step is `python -m faults run --nodes=3 --seed=103` with the suite's load on an idle machine.
