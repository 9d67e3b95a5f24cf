# Four of the release's six long runs broke time limits (open)

**Found by** the long suite. [A later entry](../release-check.md#release-040) has the figures. No run was repeated. Other tests ran beside all six, and at times the machine had under 7% idle time.

| Run | Violation | Evidence |
|---|---|---|
| 9 nodes, int8 | One refusal after 5.03 s, with a majority's disks frozen | The recorder completed no request on any node for up to 1.2 s, and then many at once. An upload's deadline leaves 1 s of slack |
| 3 nodes, int8 | Three refusals after 5.2 to 5.5 s, with etcd paused | They came 19 s after the one on nine nodes, in another cluster of the same machine |
| 5 nodes, int8 | One sync took over 15 s outside the outage, after a majority started from copies and two nodes were wiped | Requests of every kind on every node ended in bunches, seconds apart. Even a refused connection took up to 0.4 s |
| 3 nodes, float32 | 452 uploads were unanswered for up to 6.9 s without a quorum | The five that the report lists were sent during a majority's pause, and were still waiting when all disks were filled, 1 s after the recovery. The recorder had no gap above 0.8 s |
| | 12 requests got "has not joined the cluster and caught up yet" from a node that counted as healthy | At the five listed, the node had been paused for 75 s. It answered `/readyz` 0.3 s later, and after another 0.1 s found itself 6,000 entries behind, beyond the trim point. Its snapshot took 0.6 s |

An independent tester (a model) of the promises also [saw](../promise-check.md) refusals after 6.8 and 7.9 s on 15 nodes, at a load average above 87.

**Cause.** The first three rows suggest a recorder without CPU time, which is not proved. The fourth is not traced. In the fifth the node was ready before it knew its position.

## Repeats

| Source | Run | Machine | Result |
|---|---|---|---|
| `7befe4f` | 3 nodes, float32, seed 103 | 32 cores at a load of 11 to 22, with the highest priority | 130 faults, 101,216 syncs, no violation. The longest refusal took 3.5 s. All 83 late syncs fell under `fail_reads`, which also hits all nodes at once |
| `7befe4f` | A majority's pause, then full disks, 18 times | 4 shared cores | 14 late refusals, up to 5.6 s |
| `7befe4f` | The same, 10 times | 2 shared cores | 18 late refusals, up to 5.6 s |
| After the archive | 9 nodes, int8, seed 109 | 17 cores for four runs, 3% idle | **Failed.** 110 faults, 40,433 syncs, no loss or wrong model. 270 late refusals (7.5 s), 756 calls beyond the default timeout, 111 syncs that failed or took over 60 s, and 518 errors from healthy nodes |
| After the archive | 3 nodes in both encodings, 5 in int8 | The same | **Failed.** Stopped after 27 minutes, before their read-back. Checked offline: 480 faults, 252,446 syncs, no wrong answer. 585 late refusals (7.1 s), and 102 syncs that failed or took over 60 s |

In the third run the recorder also noted when it had sent each request's head. Under full disks, 10 uploads waited over 5 s from their start, and none
over 4.4 s from that moment. Hundreds of TLS handshakes wait for a paused node, and on starved cores they take seconds to finish. The promise counts from
the end of the body, and the checker from before the connection. That fits the 452 late refusals, which followed the same pair of faults. The checker is unchanged.

The ready node that refused is [fixed](paused-node-is-ready.md).

**A wrong guess:** that four runs would fit on 17 cores. So the nine-node run is no idle repeat, and it is far worse than the release's. Its recorder had
no gap above 3 s, so the delay was in the nodes. A regression was suspected, since readiness after a pause and
stand-ins for hanging reads were new, and both react to delays.

Soon after those runs, the machine's host took 42% of its CPU time. Every late refusal that was looked at fell under full disks, where the ledger still commits.

## A second cause, fixed

The suspicion was that any ledger entry extends an upload's deadline. That is refuted for a waiting upload: entries counted only once it was sent to the ledger. But the code had two related faults.

- The **commit** of an earlier round restarted the 4 s of every waiting upload. A round that was durable before the disks filled, and committed over 1 s later, thus moved the deadline beyond 5 s.
  Progress is now the earlier of the last durable round and the last entry, so it proves both quorums.
- A queued upload learned of full disks only in its own round, and a refused round that also had reads kept its slot for up to 1 s. Three slots of 24 uploads drain a queue of 256 in 3.5 s.
  One periodic check now refuses all waiting uploads once the heartbeats show too few nodes with space.

Both were found by reading, and `tests/server/test_deadlines.py` holds them. That they explain the long runs' late refusals is not shown.

**The repeat.** The same source and seed on nine nodes, alone on 32 cores at a raised priority, passed: 119 faults, 40,341 syncs, no violation, and a longest refusal
of 3.8 s. So the 270 late refusals and the long syncs came from the lack of CPU time. The other seeds were not repeated on that source.
