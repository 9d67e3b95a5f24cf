# The sync path after the columns

## Problem

With shared rounds and the ledger's columns, a sync of 11,000 parameters still held the GIL for about 1.3 ms on five nodes, and the first run on 15 machines [collapsed](vendor-load.md).

## Method

A generator in C that checks only the status, TLS, `int8`, and six cores of a machine that others kept busy. Equal runs differ by 10 to 30%, which hides most of these changes. Each figure is one run of 4 to 5 s.
A preloaded library measures the GIL's time and counts its acquisitions. Timers around each task and each pool job gave the costs by task, since `py-spy` misattributes samples on oversubscribed cores.

## Each change by itself

| Change | Load | Before | After | Verdict |
|---|---|---|---|---|
| One write for all commands to an I/O thread in a loop iteration | 1 node, 11,000 parameters: µs of the loop | 531, 512 | 524, 515, 458 | The writes fell from 15% of the loop's samples to 2% on five nodes and one. The total is within the noise |
| 512 entries in malloc's cache of each thread, and no fast bins | The same: CPU ms | 2.07, 1.94 | 1.65, 1.87, 1.87 | Kept. The arena's lock still takes 8% |
| One arena for each thread as well | The same | | 1.34, 1.41, 1.81 | **Rejected.** An arena cannot reuse another's memory, so a cache that one thread warms and others replace could double |
| A shorter request: no `shield`, no callback for each task, cached query and preferences, `Caller` as a struct | 3 nodes, keep-alive: GIL µs of the loop | 502, 505 | 472, 470 | 6% |
| [BLAKE3 of a whole round](../src/fedkin/compiled/digests.py) in one call | The same: GIL acquisitions of the round's thread for each sync | 2.2 | 0.2 | Preparation 20 and 21 ms to 18 and 20, and no more syncs/s. It is for a contended GIL. 48 µs for 206 KB against the library's 42, and 93 with AVX2 alone |
| A quarter of the queue delay between rounds, instead of half; none | The same: syncs/s | 2,858, 2,551 | 2,802, 2,877; 3,253, 2,864 | Not kept: within the noise, and 15 nodes [need the interval](grid.md) |
| `statvfs` four times a second instead of for each write | | | | Reverted. A test showed that another program can take the reserve in between |

Requests are still one task each. Their profile is flat: the lineage's JSON is 11% of the loop, and no other part is above 5%. A batched path would be a second copy of authentication, admission, quotas,
base versions, shapes and token renewal, for about 0.2 of the remaining 0.55 ms. It was not built, since 15 nodes divide that cost by 15, unlike those of rounds and checkpoints.

## Ending the collapse

| Feedback | Change |
|---|---|
| A shared blend that was 1 s late became one blend for each federation, and freed its slot for more rounds | It keeps its slot for 2 s. Above 32 separate blends no round starts, so admission refuses uploads |
| A holder that lacked a few inputs separated each of their federations, which requested all slices again | With over two such federations, the next holder gets only the open rows. A separated row keeps its finished slices |
| Each federation had its own thread and channel on each link | Four federations at a time for each link, in turn. Shared requests never wait for them |
| Every late request was hedged | A node hedges 10 times a second, in bursts of 20 |
| Reads needed displaced inputs, which a cache with 25% spare had evicted | The spare is 100%, if `cache_bytes` allows |

These come from the machines' profiles and metrics, and have unit tests. None was measured by itself: 15 nodes on six cores do not collapse (404 syncs/s with 600 in progress, 436 with 3,600), because handshakes run out of CPU first.
With the GIL slowed five times and nodes paused at random, the checked generator ran out of CPU before the nodes did.

## Against release 0.4.0

`benchmarks/sync_throughput.py` with the nodes of 7befe4f and of b5e378b2 in turn, and the latter's checked generator for both. One machine of 32 AMD EPYC cores and one disk, without an archive.
Its host took 80 to 455 core-seconds in each pass of about 110 s, and its cores need twice the CPU time of those above. All runs are listed. Every sync completed, and no answer was wrong.

| Load | Figure | 0.4.0 | b5e378b2 | Ratio of the medians | Goal |
|---|---|---|---|---|---|
| 5 nodes, 200,000 parameters, saturated | CPU ms | 14.3, 13.0, 13.5 | 10.9, 10.8, 9.2 | **0.80** | 0.6 |
| | Syncs/s | 538, 591, 685 | 771, 888, 924 | 1.50 | |
| | p99 s | 1.4, 1.7, 1.2 | 1.7, 1.8, 1.7 | 1.25 | |
| 15 nodes, the same | CPU ms | 27.1, 26.3, 20.1 | 24.0, 23.3, 26.4 | **0.91**, within the range | 0.45 |
| | Syncs/s | 489, 490, 808 | 472, 576, 399 | 0.96 | |
| | p99 s | 3.9, 3.4, 2.5 | 4.4, 3.1, 7.8 | 1.29 | |
| 5 nodes, 11,000 parameters | Syncs/s | 769, 907, 1,059 | 1,528, 1,881, 1,972 | **2.07** | 2.5 |
| | CPU ms | 8.6, 8.1, 7.2 | 4.9, 4.5, 4.0 | 0.56 | |
| The same in 200 federations | Syncs/s | 393, 429, 564 | 1,472, 1,283, 1,755 | 3.43 | |
| | Against one federation | 0.51, 0.47, 0.53 | 0.96, 0.68, 0.89 | **0.89** itself | 0.8 |
| 5 nodes, 200,000 parameters, 100 syncs/s | CPU ms | 31.2, 30.4, 30.7 | 31.1, 31.1, 27.2 | **1.01** | 1 |
| | p50 ms | 41, 40, 40 | 36, 36, 30 | 0.90 | |

The models of 200 federations have 19 to 22 inputs instead of 33, which favors them in both releases.

**What limits the misses.** On the faster cores a large sync takes about 5.1 ms on five nodes, 1.5 times the roofline of 3.4 ms. The goal of 0.6 is 3.9 ms.

| Part | Measured ms | Roofline ms |
|---|---|---|
| The client's TLS and sockets | 0.95 | 1.06 |
| Four copies to the peers, and five writes | 1.7 | 1.27 |
| Sketch, hashes, neighbors and blend | 0.97 | 0.99 |
| Event loops, checkpoints and history | 1.1 | |
| etcd | 0.37 | 0.09 |

The bytes are within a fifth of their limit, and the rest is Python and etcd, about half of it the fixed cost of a round. That cost is unchanged at low load, and on 15 nodes every node pays it for every round.
With small models the limit is each node's GIL. The worse tail on 15 nodes is not explained: they share one disk. In one of two local runs of that load, 20 blends took over 4 s.

### Again, at 903e248f

The same method, in three alternating passes. The host took 142, 22 and 7 core-seconds from those of 0.4.0, and 38, 6 and 13 from the others. Every sync completed.

| Load | Figure | 0.4.0 | 903e248f | Ratio of the medians | Goal |
|---|---|---|---|---|---|
| 5 nodes, 200,000 parameters | CPU ms | 12.8, 9.9, 9.5 | 9.5, 8.8, 8.5 | **0.88** | 0.6 |
| | Syncs/s | 793, 746, 753 | 886, 787, 849 | 1.13 | |
| | p99 s | 1.2, 1.7, 1.5 | 1.6, 1.5, 1.5 | 1.01 | |
| 15 nodes, the same | CPU ms | 40.0, 25.6, 19.3 | 17.2, 23.0, 27.5 | **0.90**, within the range | 0.45 |
| | Syncs/s | 233, 441, 820 | 926, 393, 305 | 0.89 | |
| | p99 s | 12.8, 6.2, 3.2 | 1.8, 9.5, 12.2 | 1.55, not explained | |
| 5 nodes, 11,000 parameters | Syncs/s | 976, 1,631, 1,339 | 2,225, 3,065, 2,673 | **2.00** | 2.5 |
| | CPU ms | 7.6, 5.4, 5.9 | 3.6, 3.4, 3.7 | 0.62 | |
| The same in 200 federations | Syncs/s | 453, 633, 691 | 2,593, 2,622, 2,875 | 4.14 | |
| | Against one federation | 0.46, 0.39, 0.52 | 1.17, 0.86, 1.08 | **1.08** itself | 0.8 |
| 5 nodes, 100 syncs/s | CPU ms | 29.3, 24.2, 22.5 | 24.8, 25.6, 21.8 | 1.02 | 1 |
| | p50 ms | 36, 30, 28 | 26, 27, 22 | 0.87 | |

**The checker reported one wrong answer,** among 18,690 syncs of the first pass with 200 federations. The script does not print its text. The same fleet on three nodes gave 4 in 130,649 syncs, for two clients:
a model with only its own upload, after an earlier one had a neighbor from the client's group. Both have exactly one such peer, in federations of 19 and 23 clients. The lineage is consistent, so the weighting rule has probably chosen no neighbor. A second run traced every selection without neighbors as it left the rule.
All five reports in its 173,497 syncs were such selections, so no chosen neighbor was removed. The checker assumes that a client with an alike neighbor keeps one, and the rule does not guarantee that for a pair.
The checker is unchanged, since that assumption is its only way to see the loss of all neighbors. The benchmark's own report was not recovered, and is only presumed to be of this kind.

## Free-threaded Python

conda-forge's builds with OpenSSL 3.6, against 3.11 with OpenSSL 3.0. The data is in memory, which adds 0.5 ms for large models. Two runs each: syncs/s (CPU ms).

| | 3.11 | 3.14 | 3.14, free-threaded |
|---|---|---|---|
| 1 node, 11,000 parameters, keep-alive | 2,524, 2,296 (0.72, 0.78) | 2,944, 2,797 (0.62, 0.65) | 3,050, 3,189 (0.71, 0.68) |
| 5 nodes, 200,000 parameters, limited by the cores | 782, 781 (5.87, 5.64) | 770, 834 (5.71, 5.20) | 784, 737 (5.68, 5.75) |

Free threading now adds 9% to 3.14, where it added 50 to 70% for release 0.4.0: most of what still holds the GIL is the one event loop, whose CPU time it raises by 20 to 35%. `zstandard` has no wheel for it, and comes from conda-forge.

## Bugs found on the way

- The cache's target was up to a second old, and so was 0 at the start of a first burst. A scan then evicted the inputs of current models.
- Displaced slices and interrupted bodies stayed in memory after their client's erasure.
- Each node enforced `max_storage_bytes` alone. A round's row now carries the highest ordinal that the limit allows, and the ledger rejects the rest.
