# Separate machines and large fleets

## Problem

All earlier figures came from one machine, where the network is a memory copy and every node is equally fast. These runs
used separate virtual machines whose speed differs by up to a factor of two. [docs/performance.md](../docs/performance.md) has the results.
Each server also logged its metrics and the CPU time of its event loop every 10 s, which explained more than the reports did.

## The limit was one thread

| Cluster at saturation | Busiest event loops | Typical machine | Syncs/s |
|---|---|---|---|
| 5 x 4 cores | 70 to 80% of a core | 50 to 65% | 100 to 120 |
| 15 x 8 cores | 90% | 30% | 178 to 226 |
| 15 x 8 cores, a tenth of the model | 85% | 30% | 449 |

Five times the nodes give 1.3 times the throughput, because every node handles every sync. A tenth of the bytes gives only twice
the throughput, so about half of the cost is per message. On one saturated node of 15, the loop's samples were 18% in the blend,
18% in TLS between nodes, 10% in uvloop, and flat otherwise. Disks were not the limit: 22 MB/s used of more than 200.

This led to [worker processes](worker-processes.md).

The first guess for the p99 of 375 ms was queueing in the server. A bare TLS exchange with no server logic has a p99 of 84 to 312 ms on these
machines, so they cannot show a p99 under 100 ms for any server.

## Faults that the runs found

### A late node evicted the slices that it had just received

A slice stayed cached for 3 s unless its commit was applied by then. The slowest machines applied the log later than that, so they
loaded their own slices again from disk, 1,000 per 10 s, and that kept them late. The `source="local"` count of `fedkin_slice_loads`
gave it away: a fleet's first sync needs no load at all. Uncommitted slices now stay for 30 s. Displaced ones kept 3 s,
since reads load many of them, and later got 30 s too, for up to a quarter of the cache.

| 15 nodes at saturation, one run each | Before | After |
|---|---|---|
| Incomplete models, 120,000 x 20,000 | 193 | 66 |
| Syncs/s | 439 | 449 |
| Incomplete models, 200,000 parameters (120,000 clients before, 12,000 after) | 2.0% | 0.3% |
| Local loads on a slow node per 10 s, same two runs | 300 to 1,300 | 0 to 1 |

The later runs also had a faster neighbor search, so the gain in throughput is not this change's alone.

A node that is behind the log also reported inputs as missing that had reached its cache while it waited. It now looks again.
That has a unit test, but its gain was not measured.

### Three nodes sent standby slices twice

The layout needs 2.3 model sizes between three nodes, and the report said 3.4. The sender skips a buffer that is the same object as
an earlier one, and NumPy indexing made a new view each time. No test looked at the bytes.

| Three nodes, three runs | Before | After, with the 30 s lifetime too |
|---|---|---|
| Model sizes between nodes | 3.34 to 3.44 | 2.31 to 2.39 |
| Syncs/s | 97 to 102 | 155 to 169 |

By arithmetic the duplicates were 0.67 of the difference in bytes. The rest was loads and repairs on the slow node.

### An expiry pauses every node at once

With 120,000 clients and no overload the loops were at most 0.1 s late, with one exception: 15 minutes after the start, all 15 were up to 1 s late in
the same interval. The p99 was over 2 s for the next 12 s. That is the period of the expiry record, whose application lists the inputs of every current model.

| The expiry's scan alone, 120,000 clients, median of five | Before | In batches of 256 clients |
|---|---|---|
| 1% of the uploads are older than the horizon | 404 ms | 302 ms |
| All are | 633 ms | 482 ms |

The guess that the two 30 MB copies dominated was wrong: most of the time is cache misses on the clients' objects. The expiry is now
split over several records, which [ledger-state.md](ledger-state.md#an-expiry-in-steps) describes.

### The generator failed the sharp front

With three generator machines, 1,471 of 8,000 syncs failed, nearly all at 30 s and with "no response". That looked like a server stall.
But the servers had answered more than twice the syncs that the generators had recorded, and the generators started operations 2.9 s late: nine event
loops held thousands of TLS connections. With 31 generator machines, three runs had no failure. They also had the 30 s lifetime, so the two causes
were not separated. Real stores have a machine each.

Those runs make 8 attempts per operation, each with a handshake, and throughput is a quarter below the plateau while the crowd is largest.
`Retry-After` now follows the backlog ([admission.md](admission.md)), and
with that and the workers a sharp front takes 1.9 attempts per operation and 35 to 44 s, instead of 65 to 74 s.

## Collapse after a failure in a large, busy cluster

Before the workers, four runs killed one of 15 nodes at about 70% of saturation. One completed everything, one began to return incomplete models
65 s after the failure, and two collapsed: syncs queued for a minute, failed, or lost their neighbors. No answer was wrong.

The diagnosis then was that the failed node's standby blends two slices on a loop that was already at 90%. **That was only the trigger.** With
workers the standby had cores to spare, and the cluster collapsed all the same. There were three more causes, found one at a time
from each node's metrics every 5 s. All runs are on 15 machines with 8 cores, at 400 syncs per second with 10% reads, one run each.

| State of the code | Clients | Failure | Complete syncs | p99 | Attempts | Model sizes between nodes |
|---|---|---|---|---|---|---|
| Workers, and a bound on waiting reads | 12,000 | None | 11,812 of 12,000 | 3.3 s | 1.11 | 4.4 |
| 1. The watch queue bounded in bytes | 12,000 | None | All | 0.97 s | 1.00 | 4.0 |
| Displaced slices kept for up to 30 s | 12,000 | A node killed | All | 0.75 s | 1.05 | 3.8 |
| The same | 120,000 | A node killed | 35,279 of 48,000 | 107 s | 3.92 | 11.4 |
| 2. No extra work under overload | 120,000 | A node killed | 47,862 of 48,000 | 8.9 s | 1.07 | 4.1 |
| 3. Short garbage collections | 120,000 | A node killed | All | 2.1 s | 1.06 | 4.0 |

### 1. A node applied two entries per event loop iteration

Nodes reported "the ledger did not confirm the record within 2.5 s" while their loops were only 25 ms late and etcd was healthy. The task
that read etcd's watch put responses into a queue of four, and another task emptied it. That is four entries every two iterations: at 25 ms
an iteration, 80 entries a second, while the cluster wrote 170 to 230. A busy node fell behind without limit, although applying the log was 4% of its work.
Everything that the earlier analysis blamed on "a node behind the log" followed from this. No test on one machine had iterations that long.

### 2. Every reaction to lateness added work

The bytes per sync nearly tripled in the collapse, and the disks filled. Four mechanisms did that. They were changed together, so their gains are not separate.

| Mechanism | Change |
|---|---|
| The limit on uploads in progress was per node, and had grown with the workers: 540 in the cluster, or 1.35 s of queue inside timeouts of 0.5 s | 120 for the whole cluster |
| With one node down there was no spare fragment, so any late node caused a new encoding with a smaller k, down to full copies | The spare stays while k is at least 3. It costs 17% more fragment bytes with one of 15 down |
| A late blend was requested again, from the same node if its standby was dead, and outside the limit on uploads | The first request is awaited, inside the limit, which slows the cluster to that node's speed |
| A backlogged node was skipped even if it had the last copy of a slice, which its successor then decoded | It is not skipped |

### 3. Garbage collections looked like failures

A full collection took 0.3 to 0.7 s with 120,000 clients, and peers take a node for dead after 0.5 s. All nodes allocate alike, so their collections
coincide. The ledger's objects are not tracked by the collector, but the containers that hold them are, and so is one weak reference for each cached slice.

| Option | Verdict |
|---|---|
| Make full collections rare | Not tried. The pause stays, and garbage that holds uploads waits longer |
| Freeze the survivors after every collection | Not tried. Each freeze would leak the cycles of the requests in progress |
| **Freeze them after a collection of over 50 ms, and unfreeze hourly at a random time** | The longest pause on any node was 0.17 s. A small cluster never freezes. The hourly pause remains, on one node at a time |

In the last run the p99 was 0.73 s before the failure and 1.05 s in the 55 s after it. The rest of the tail began when the load generator's most
popular client read its model about 80 times a second. Each read cost all 15 nodes a request, so repeated reads now share one blend. **That was the wrong explanation:**
the next run had the same tail, a p99 of 1.9 s. Splitting the samples by generator showed every slow operation of both runs on the one machine that had
that client, which started operations 2 s late. The other seven had a p99 of 1.1 to 1.2 s before the change and 0.9 to 1.0 s after it.

### Seven adjacent nodes

Killing 7 adjacent nodes of 15 at 67 syncs per second, with 12,000 clients, had made syncs take over 60 s. With the workers, which also decode, the longest took
5.1 s, and all were saved. The one successor needed 35 s to decode the six slices that had lost both copies. In that time 1,489 models lacked neighbors.
That is inherent in two copies: a sync needs 26 MB of decoded inputs at first, and the node receives a few hundred MB a second.

## Many machines

A rehearsal with 2,400 stores on 20 machines completed 11,807 syncs with a server killed. The run on 795 machines found no fault either. Its slowest
syncs came in the first 50 s, not at the failure. Their cause was not investigated.

`fedkin audit uploads` asked for one page at a time, and verified about 190 small uploads per second in the rehearsal. For the large run, ten callers
of `AdminClient.verify_uploads` took one range of upload ids each and finished in 35 s. The command now sends two concurrent requests to each node.
They select ids modulo a count and not ranges, which are uneven once most old ids have expired. With three nodes sharing two cores and 3,000 uploads
of 1,243 parameters, two runs each, it went from 882 to 984 uploads per second to 1,389 to 1,482. It has not been run between machines.

## Bytes between 15 nodes

The layout's minimum is 3.80 model sizes: 2.00 for fragments, 0.93 for standby slices and 0.87 for blended slices. Without standbys it
would be 2.93, under the target of 3.5, but every failure would then mean decoding all 120,000 latest uploads.

## 12,200 training stores on the 0.2.0 design

One run at 568576a: five servers with 4 cores and TLS, and 120 machines with one core and 101 or 102 stores each. The forecaster has the default
size, 7,041 parameters, in int8. The machines started evenly over 35 s. 148 s after the first sync, the node whose etcd led got SIGKILL, with its etcd,
and it was restarted 40 s later. Its cluster had served only a rehearsal with 150 stores on three machines.

```sh
fedkin simulate --admin-file admin.toml --federation wide --stores 12200 --rounds 8 --round-interval-s 35 \
    --concurrency 1 --compare-local --shard-index 0 --shard-count 120    # on each machine, with its index
python benchmarks/check_simulation.py output/simulate/wide               # with the files of all shards
```

More machines were not needed: one that was sampled used 57 s of CPU in 275 s. With `--concurrency 1` no training competes with a timed sync for the one core.
The cost is that at most 120 syncs are in progress, and a machine whose sync waits starts no other. So this run tests correctness, not the peak.

| Figure | Result |
|---|---|
| Stores that trained and synced | 12,200 |
| Syncs completed | 68,387 of 68,387, in 284 s, with no omitted neighbor |
| Sequences, round ids and versions that did not rise | 0 |
| Uploads that are readable and durable afterwards (`iterate_fragment_reports`, as in `fedkin audit uploads`) | 68,387, with exactly the receipts that the stores hold |
| Random versions recomputed by `audit_model`, ten per machine, and compared with the digest that the store received | 1,200 of 1,200 match |
| Forecast error (mean WAPE) | 14.9%, against 16.5% for local training and 39.0% for seasonal naive |
| Stores that beat their local training | 96.9% |
| Neighbor weight on stores of the same type, in the last models | 99.9% |
| Server CPU per sync, with etcd, at 281 syncs/s before the failure | 21 ms over the five nodes. The machines were 45 to 61% busy |
| Memory of a node, with etcd | At most 0.91 GB |
| The restarted node | Served after 4.4 s, and repaired 10,943 uploads in about 85 s under the load |

| Syncs that started | Count | p50 | p99 | Maximum |
|---|---|---|---|---|
| At any time | 68,387 | 183 ms | 421 ms | 812 ms |
| Until 2 s before the kill | 35,303 | 203 ms | 437 ms | 691 ms |
| From then until 5 s after it | 1,371 | 196 ms | 749 ms | 812 ms |
| In the rest of the outage | 8,909 | 175 ms | 346 ms | 595 ms |
| In the 40 s after the restart | 9,626 | 166 ms | 394 ms | 595 ms |
| Later | 13,178 | 159 ms | 344 ms | 510 ms |

The run on 795 machines had a p99 of 1.4 s and a maximum of 3.5 s. It had other machines, a smaller model and many more syncs in progress, so the difference is
not the design's gain alone.

Nothing failed, and no node logged a warning under the load. These observations were not followed up:

- **A small model does not make a sync cheap.** 21 ms for 7 KB is about twice what 200 KB cost on one machine ([baseline.md](baseline.md)), so the cost here is per
  message and per connection. The median of 183 ms compares with 53 to 63 ms for three syncs sampled in the rehearsal.
- **The upload audit is slow between machines:** 68,586 uploads, with the rehearsal's, in 186 s, or 369 per second. Ten callers reached 1,220 per second in the earlier run,
  with uploads of 5 KB. The model audits shared the servers for part of that time.
- **etcd's leadership moved twice without a fault,** at commit delays of 99 and 85 ms. No sync around those times took over 0.7 s.

## The runs behind the figures of 0.2.0

The page of figures for 0.1.0 is docs/performance.md at 0bfaa27. Each row below ran on the same machines on both sides.

| Run | Commit | 0bfaa27 | 0.2.0 |
|---|---|---|---|
| Five nodes, float32, three alternating runs | 5a84327 | 123 to 139 syncs/s, 52 to 57 ms | 162 to 175, 30 to 31 ms; int8 399 to 423, 13 ms |
| The same on quieter hosts, one run | 31dcd1c before a rebase | 196, 35.7 ms | 264, 21.1 ms; int8 636, 9.0 ms |
| 1,000 parameters | 5a84327 | 497 to 556, 15.1 to 15.9 ms | 751 to 838, 6.9 to 7.3 ms |
| Idle median | 5a84327 | 140 to 154 ms | 123 to 134 ms |
| The closing burst in float32, p99 without and with a kill | 5a84327 | 5,050 and 4,976 ms | 4,297 and 4,285 ms |
| 15 nodes, float32 | cdb7e95 | 291, 75.2 ms | 312, 52.9 ms |

The other cluster sizes, the restart and the failures of 15 nodes are from cdb7e95, and Flower from ca3027c.
The runs of 15 nodes in int8 and of the storm were made on commits between those two that a rebase then replaced, so they cannot be repeated exactly.

## Stalls on 15 nodes

Two runs at cdb7e95 stalled, with no wrong answer:

- Two adjacent nodes were killed in the burst. Next to no sync completed for 52 s, although the nodes returned after 15 s.
- 120,000 clients arrived at 667 syncs/s, above the capacity of about 550. Throughput fell to zero after 30 s, *before* the planned kill, and 71,696 of
  89,645 operations failed. With 24,000 clients at ca3027c it fell to zero after 22 s, for 116 s. 0.1.0 was never run above its capacity at this size.

The first did not reproduce on one machine (maximum 1.9 s) until node 8 ran a quarter of the time, from the preload on. A skipped node's cache goes cold, so each
of its slices has one warm cache left. And without node 8, the two raw copies of slice 1 are on nodes 1 and 0, which are adjacent. The stride of the chains
protects against adjacent losses only while no node is skipped.

| Attempt, with node 8 slow and nodes 0 and 1 killed | Longest sync |
|---|---|
| None | 65 s |
| The next node takes over from a slow one, and a decode is preferred to reading from it | 57 s |
| And up to 256 concurrent reads instead of 16 | 75 s, and 23 syncs failed. Decodes blocked the event loops |
| The first attempt, and a suspicion that lasts while rounds stall | 65 s. Reverted |
| Missing slices are copied in batches, and the least cold node blends | 57 s |

These ran once each beside other work, so none is a gain. I had guessed four times before logging what each blend waited for. The log showed that the node which *stored* the slow
node's slices did not cache them, and dropped them whenever the slow node's heartbeat returned. Now it caches them until two other nodes are warm. With node 8
slow and node 0 alone killed, on an idle machine, the longest sync took 2.8 s, against 10.7 s at cdb7e95 (one run each).

Still open:

- With both raw copies lost, every latest upload must be decoded while syncs wait. The last change does not address that.
- The collapse under overload is unexplained. The logs say "inputs are being loaded", and the machines were under 60% busy. One candidate is fixed: a slow node
  that was slightly cold counted as having nothing to lose, so both caches of a slice could be skipped. No run has confirmed it.
- A third raw copy above five nodes would remove most of this, for one more model size between nodes. It was not built.

## Other interfaces in 0.1.0

```sh
python benchmarks/interfaces.py
```

Three nodes without workers on six cores of a shared machine, with 120,000 clients of 1,000 parameters. The model read and the audit use 200,000 parameters.
One run. [client.md](../docs/client.md) has the client's own cost.

| Operation | Time |
|---|---|
| Enroll 120,000 clients | 4.6 s |
| List them | 0.6 s |
| Rotate a token | 21 ms |
| Read a model | 11 ms at most, 5 ms when repeated |
| Read a lineage | 4 ms |
| `fedkin audit model`, with the start of Python | 1.0 s |
| Verify the fragments of 100 uploads | 60 ms |
| Node ready after SIGTERM and a restart | 4.9 s |
| Node ready after SIGKILL and a restart | 4.0 s, with 1.3 GB resident |
