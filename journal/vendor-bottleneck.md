# The bottleneck of the Vendor load

## What limits the second run

The data are one run on 15 nodes at each rate: the generators' samples, the nodes' metrics over about 15 s, their logs, and GIL profiles of nodes 1, 6 and 11.
The hosts took 0.1 to 4.3 of a node's 8 cores. The causes below are read from these data and from the code. The later sections say which were confirmed and fixed.

At 1,000 syncs/s all 20,000 syncs succeeded, with a p50 of 0.35 s and a p99 of 2.92 s.

| Syncs that were answered by | Count | p50 | p99 |
|---|---|---|---|
| Node 11, which lost 4.3 cores | 329 | 3.17 s | 5.29 s |
| All other nodes | 19,671 | 0.35 s | 1.85 s |
| The seven nodes that lost at most 1.6 cores | 12,042 | 0.31 s | 1.19 s |
| The three that lost at most 0.7 | 5,424 | 0.28 s | 1.04 s |

### 1. A node that applies the ledger late keeps taking uploads

This makes the p99. Node 11 answered 1.6% of the syncs, and 169 of the slowest 200. A coordinator answers only after it has applied its own entry.
That commit phase took 1.75 s there, 0.12 to 0.17 s on five other nodes, and 0.03 to 0.07 s on the remaining nine. Its store phase took 32 ms.

A node redirects by `queue_delay_s`: twice the median age of its uploads in processing, plus its event loop's delay. Once the redirects have emptied the queue, only the loop's 84 ms remain,
and the node takes uploads again, however late its ledger is. It accepted these numbers in consecutive seconds, of about 67 offered in each:

    74 0 22 84 16 0 0 0 0 35 11 0 0 0 0 48 25 0 0 14

The three middle groups waited up to 5.4, 3.6 and 3.4 s. The test for slow nodes compares store latencies, and had not flagged it at either scrape.

Proposal: add the ledger's lag to `queue_delay_s`, as the age of the first position that a peer's heartbeat has reported and this node has not applied. Without node 11's syncs the p99 is 1.85 s.

### 2. The repeated attempts are mostly redirects, and cost little

18.8% of the syncs took a second attempt, and 0.2% a third. The nodes counted 3,258 `upload_refused` beside 15,310 uploads in rounds, and only 90 `model_pending`, 34 `outcome_unknown` and no `overloaded`.
90% of the refusals came from six nodes (1, 4, 6, 8, 11 and 13), which lost 1.9 to 4.3 cores. Their event loops ran 31 to 84 ms late, against 2 to 22 ms.
So the share depends on the difference between the nodes, and not on the distance to the target rate.

The counter does not separate a redirect from a body that its client abandoned. The log, which has one line a second for each code, shows 102 redirects and 28 abandoned bodies.
A redirect precedes the body. With two attempts the p50 was 0.47 s instead of 0.32 s, and 144 of the 197 syncs above 3 s had a single attempt. Fewer redirects would make the p99 worse.

Proposal: count redirects under their own label, in the metric and in the benchmark.

### 3. Redirects cannot relieve a slow node of a third of its work

| Holder of the GIL, of 2,808 samples at 1,000 syncs/s | Share | Falls with redirects |
|---|---|---|
| HTTP requests | 14% | Hardly: 18% on node 11, which refused 899 uploads and took 143 into rounds |
| Following and applying the ledger | 13% | No |
| Blending and storing for other coordinators | 11% | Only the blends |
| Checkpoints, once a second | 9% | No |
| Its own rounds | 6% | Yes. 2 points are the construction of a `Sketcher` at a federation's first upload on a node |

At 3,000 syncs/s offered, about 1,750 a second entered rounds. Nodes 0 and 3, which lost under 0.7 cores, each took 225 to 240 a second, with commit phases of 0.09 and 0.13 s. The target needs 200.
The seven nodes that lost 2.6 cores or more took 28 to 106. On six of them the commit phase took 1.1 to 2.8 s, against a timeout of 2.5 s, and node 11 completed 2 commits of 18 rounds.
Nodes 6, 11 and 13 applied 442 to 571 entries while most applied 660, and returned 1,313 of the 1,509 `outcome_unknown`. That is the tail of failures: cause 1, beyond the timeout.
Read barriers fail on such a node for the same reason. The one generator that finished lost 139 of 14,946 syncs and 229 of 1,547 reads.

Proposal: postpone checkpoints while the ledger lags, and redirect reads too.

### 4. Waiting for a round is up to half of the median

At 1,000 syncs/s a sync took 371 ms in the server, on average. A round's phases took 187 ms: 31 to prepare, 46 to store, 20 to blend and 90 to commit. A node started a round every 177 ms.
The interval is half of the median `queue_delay_s`, which itself includes the wait for the round.

### Not the limit, and not explained

- The first run's collapse did not return. At 3,000 syncs/s all nodes together had 91 separate blends, 54 further blend requests and 6 late blends.
- `rate_limited` (193 reads) is the workload: its most popular client reads many times at once.
- In seconds 8 and 9 every node had slow syncs: 561 of the 1,655 syncs above 1 s. The data do not show why.
- The profiled nodes were among the slowest, so the profiler may have contributed. Nodes 4, 8 and 13 had none, and were as late as nodes 1 and 6.

## What limits a lost slice

With the three holders of a slice killed at 800 syncs/s, the burst was unfinished after 100 s. Only the metrics and profiles of 16 s after the fault remain, so they cannot exclude a later livelock.

- Rounds did not stop: 421 rounds took 7,295 uploads. The one federation can have six separate blends on a node, so the limit of 32 did not apply.
- Models did: 7,022 uploads got `model_pending`, 68 reads succeeded, and 7,148 were refused as `overloaded`. The nodes declined 31,800 handshakes.
- Each node started only 3 to 12 separate blends, and they were late. With its six in progress, a federation's uploads are only stored.
- The nodes decoded 23,040 uploads, for 24,000 clients. So the prefetch had probably not finished, and this interval says little about the steady state.

The likely limit is the slowest stand-in. Every blend needs a part from each of the 12 nodes, and every part needs the decodes of all 12.
A part has no hedge: it moves to another node only when its request fails, or after more than 8 s. `list_stand_ins` does not omit slow nodes.
Nodes 6 and 11 had lost 4.9 cores each, and their event loops ran 0.64 and 0.51 s late. They decoded 1,330 and 1,200 uploads, against 1,810 to 2,340 on the others.
Both had lost their quorum by the second scrape. Each change of the serving nodes moves that node's parts, and makes every prefetcher scan again from the first upload.

Proposal, not built: omit a node from the stand-ins while its event loop is late, with hysteresis. A local test should throttle two of the remaining nodes.

## What was changed

The third run in [the Vendor load](vendor-load.md) has all of these together. The figures here are from one busy machine.

### The ledger had 5 ms of each loop iteration

The commit phase of every node was 5 to 20 times its event loop's delay. The task that follows the log yielded after a fixed 5 ms, so a node with iterations of 100 ms could apply only a few entries in each.
Its time slice is now three times the other tasks' last iteration, from 5 to 100 ms.

Two attempts did not reproduce it: a node beside four or five busy loops (p99 0.53 to 0.78 s before, 0.53 to 0.99 after), and one with a spinning thread.
The third gave one of five nodes 30 ms of work in each iteration and 2 ms for each entry, at 200 to 240 syncs/s in 100 federations. These are all its runs, without one at another switch interval.

| Change, by itself | p99 of syncs, s |
|---|---|
| None of the three | 1.41, 1.56, 1.90 |
| **The time slice** | 0.90, 0.91, 0.94 |
| The ledger's lag in `queue_delay_s` | 1.89, 1.45, 2.24: no gain |
| A decay of 2 s for the delays that steer | 2.15: no gain |
| All three | 1.01, 0.21, 1.49, 0.87, 1.06. The machine's load rose during the last three |

So the first proposal above was a wrong guess as a cure: a node learns of its lag only after it has taken the uploads. The evidence for the new steering is a queue simulation, with 15 nodes of 40 to 400 syncs/s:

| p99 in s at | 1,000/s | 2,000/s | 2,500/s |
|---|---|---|---|
| Compare with the median | 1.62 | 3.29 | 7.94 |
| Compare with the chosen target | 1.58 | 3.27 | 5.27 |
| **And decay over 2 s** | 1.31 | 1.88 | 3.09 |
| Instead, queue length over capacity, which needs a known capacity | 1.17 | 1.42 | 2.24 |

### Page faults under malloc's lock

One regular expression match held the GIL for 1 to 4% of the samples. It is probably a request's first allocation above malloc's thread cache, and so waits for the only arena's lock.
The first write to a huge page took 4 to 6 ms in a virtual machine, and malloc makes that write itself while a growing slice cache extends the heap. A thread now faults in new heap pages ahead of it.
Beside a thread that allocated 60 MB/s, another stalled for 134, 15 and 1.7 ms a second before, and for 11, 0.5 and 0.6 after. The cost depends on whether the host has backed the pages.
One node's sync latency showed no clear gain: p50 21, 19, 22 ms before and 16, 24, 16 after; p99 59, 49, 54 and 55, 100, 61.

### Others

Not measured by themselves: shared sketch projections (2% of the GIL in the profiles), bisection for unsynced uploads (2%), warming only the federations that a copy changed (1%),
the search for rollbacks on one node only (1%), redirected reads, and checkpoints postponed for up to 4 s. Redirects have their own metric, but the benchmark still counts them as attempts.

- **Rejected: a GIL switch interval of 1 ms.** It cost 3, 3 and 13% more CPU for each sync at saturation. It helped only beside a spinning thread (p99 0.59 to 0.19 s).
- **Unchanged: the round interval.** Its wait adds at most a third to it, and more rounds would cost every node. Checkpoints are no cheaper.
- A burst from a new generator process gives each client a gap in its sequences, which takes the ledger's slow path: at least 3% of the GIL in these profiles.
