# A lost slice

## The problem

Any three of 15 nodes may fail. If they held one slice, release 0.4.0 had a p99 of 79 s on fifteen machines, with 24,000 clients of 206 KB at 800 syncs/s.
One node fetched 4.9 GB, decoded it and wrote full copies, while models waited.

## The arithmetic

A slice has 41 KB, so the lost one has 0.99 GB. Decoding it takes 15 symbols of each upload: a node's own five, and 137 KB from two peers. Ordinary syncs take about 110 of
a link's 340 MB/s, which leaves 230. They name 26,000 inputs a second, so nearly all latest uploads are requested within two seconds, and their order hardly matters.

| Option | The busiest node receives | Time on its link | Afterwards |
|---|---|---|---|
| One stand-in decodes everything | 3.3 GB and more | 14 s, and then its disk | |
| All 12 survivors decode, and one blends | 0.28 + 0.99 GB | 5.5 s | It blends a fifth of every model |
| All decode, and three blend a symbol each | 0.28 + 0.33 GB | 2.6 s | |
| All decode, and each coordinator fetches its 33 inputs | 0.28 GB | 2 s | Each sync sends twice its usual bytes |
| Each survivor decodes and blends a twelfth of every upload | 0.38 GB | 1.7 s | Fragments are checksummed whole, so each is read twelve times |
| **All decode by upload, and each blends a twelfth of the slice** | 0.28 + 0.08 GB | **1.5 s** | Twelve small calls for each round |

Only the last was built. The second misses the goal of 5 s on paper. Each survivor also reads 0.41 GB from its disk, which must therefore deliver about 120 MB/s.

## Decisions

| Decision | Reason |
|---|---|
| To a coordinator, all stand-ins are one more holder | Frames, caches and the distribution know nothing of them, and no decoded byte can reach a durability count |
| Nothing is decoded before it is requested | A burst requests everything at once, and without one a sync decodes only its own inputs. [That was wrong](#the-rare-inputs) |
| A round's own uploads travel in its request | They are uncommitted and may be on no disk yet |
| Blenders pull their parts, and decoders keep a slice meanwhile | Pushing needs agreement on who blends what. With pulls, a disagreement only repeats work |
| The number of parts ignores which nodes are up | A further failure moves that node's part alone |
| Decoders look up no record and check no digest | Holders do not either. Fragments have checksums and tags, and only 3 of 15 symbols are computed |
| Stand-ins never declare an upload lost | That verdict needs an answer from every node, and then the holders give it |

## Measured

`benchmarks/recovery.py lost-slice --syncs-per-s 80 --duration-s 10`: a tenth of the clients and of the rate, on 15 local nodes with TLS that share four cores. One run each, before rounds were shared.

| The burst in which the holders die | One stand-in | All survivors |
|---|---|---|
| CPU time of the survivors | 8.2 s on one, 4.3 to 5.3 on the others | 3.9 to 4.6 s |
| The same without a failure | 2.4 to 3.2 s | 2.6 to 3.5 s |
| Sent by each survivor | 119 to 160 MB | 86 to 142 MB |
| Attempts for each sync | 2.2 | 1.4 |
| Longest sync, and that without a failure | 15.1 s; 3.3 s | 11.9 s; 4.6 s |
| CPU time for each sync in the next burst | 45.7 ms | 47.4 ms |

The cores were saturated even without a failure, so the latency only shows the total work. Beside the next burst, the failure cost each survivor 0.9 s of CPU time and 33 MB,
where the arithmetic gives 35 MB. The one stand-in had spent 4.4 s.

I had expected a third of that CPU time. It includes the retries of a saturated cluster. Ten times as much would be 9 s on each machine's eight cores, so the interpreter's share
decides whether the goal holds. **It has not been measured on separate machines.**

`python -m faults run DIRECTORY --nodes 9 --only slice --faults 16 --syncs-per-s 10 --client-count 40` fails all holders of a slice and one stand-in. One run of 875 syncs
violated no promise, and the library's longest sync took 1.6 s.

## The rare inputs

On [separate machines](vendor-load.md) the lost slice had not drained after 90 s, at only 65 to 100 decodes a second on each node. No link or disk was busy. "Nearly all are requested within two seconds"
is the wrong measure: a round has over 300 inputs, so it waits for a decode until 99.7% are done, and neighbors are far from uniform. Each such wait is two more calls and a disk read, in batches of a few uploads.
It makes the blend late, so later uploads are only stored, reach no stand-in, and are misses too.

Now a stand-in that is asked for a part of a slice without a reachable holder loads that part of all latest uploads, and then of each new one. All go by upload id, so they share each decode.

| 3,000 clients, 40 syncs/s, small models with the usual number of parts | On request | In bulk |
|---|---|---|
| 9 nodes: calls for decoded parts and for fragments, by each survivor | 1,093 | 43 |
| 9 nodes: CPU time of each survivor in that burst; in the next | 4.0 s; 3.2 s | 2.8 s; 2.9 s |
| 15 nodes, on saturated cores: p50; maximum | 4.1 s; 10.1 s | 1.1 s; 5.4 s |
| 15 nodes: late blends; `model_pending` | 177; 78 | 65; 5 |

One run each, on three shared cores. The 15 nodes had a maximum of 2.2 to 4.1 s without a failure.

Two smaller changes came first, when I took the cause for the interpreter's time:

| Change, by itself | Gain |
|---|---|
| A stream starts a load every 0.1 s at most, unless several batches wait | At the goal's rate, 240 instead of 1,200 calls a second from each node (`experiments/failover/count_part_loads.py`). None at 40 syncs/s |
| Parts with under 3 MiB of inputs are blended on the event loop | The degraded burst took 1.6 instead of 2.0 times the CPU time of the healthy one, in runs that differ by 15% anyway |

The tests of a stand-in with a disk fault had become weak: a random byte chose the decoder, so the faulty node mostly had no work. They now assign everything to it.

## Handovers of the GIL

On separate machines the bulk decoding still reached only 115 to 145 uploads a second on each node. The roofline for a node's 2,000 uploads:

| Resource of a survivor | Work | Time |
|---|---|---|
| Link, at 230 MB/s | 0.36 GB each way | 1.6 s |
| Disk | 6,000 reads of 69 KB, 0.41 GB | 1 to 3 s. Its rate on those machines is not known |
| Cores, for TLS, checksums and decoding | About 1 s | 0.2 s |
| The interpreter | 24,000 keys as a blender and 24,000 as a decoder | About 0.2 s, estimated |

I expected Python's time for each upload. But the stand-ins' code was only a tenth of the main thread's samples. The time went into *waiting*, in three ways:

- A miss made three nested calls, and each passed about eight iterations of event loops that also served clients. On two nodes an iteration took over 0.5 s.
- A read released the GIL three times for each segment, to open, read and close it. Requested inputs are scattered, so that was nearly three times for each fragment.
- Every blend needed all twelve nodes, and a node preferred sources in its own zone, however slow.

Earlier local runs could not show this, since their nodes starve evenly. `benchmarks/throttled_node.py` adds a thread that sleeps while it holds the GIL, like one whose host has preempted it, and needs no core.

`benchmarks/recovery.py lost-slice --clients 4000 --syncs-per-s 50 --duration-s 10 --gil-hold-ms 2` has that setup: 15 nodes, with holds of 2 ms, and 20 ms on two survivors. The runs used two generator processes and five cores, which they nearly saturate and other work shared.
One run each. Without a failure the longest sync took 1.1 to 1.5 s. Each row adds to the previous one, so a change's own gain is the difference, within a noise that probably exceeds the third and the last step.

| Change | Burst with the failure: p50; maximum | `model_pending`, of 500 | Next burst: p50; maximum |
|---|---|---|---|
| Before | 5.25 s; 12.8 s | 348 | 0.57 s; 4.6 s |
| Stand-ins and reads of fragments run on a second event loop, the *data loop* (beside a test suite) | 3.24 s; 10.1 s | 110 | 0.62 s; 3.5 s |
| One kernel call opens and reads the records of many segments (beside a test suite) | 2.71 s; 8.0 s | 46 | 0.53 s; 3.2 s |
| A request's parts are blended in one kernel call, and joined without NumPy | 1.15 s; 7.8 s | 19 | 0.33 s; 1.9 s |
| Lagging nodes neither stand in nor serve as sources. Twice the loads in progress, which this size does not use | 0.24 s; 2.4 s | 0 | 0.22 s; 1.3 s |
| Uploads without a blend reach the stand-ins, and the verdict is slower (beside a test suite, with one generator) | 0.49 s; 3.6 s | Not counted | 0.37 s; 1.6 s |

| Decision | Reason |
|---|---|
| A second event loop, and no threads with channels of their own like the holders' | The first loop accepts channels, one in about three iterations, and the failure is when they would be opened. The asynchronous code also stayed as it was |
| A node publishes that it lags, and no part is hedged by its latency | A node that is asked for the first time has no inputs, so a hedge would decode them all. Only a shared verdict keeps the nodes' choices equal |
| A part that moves goes to its previous node too, until the new one answers first | Blends do not wait while the new node loads |
| Uploads without a blend are sent to the stand-ins too | They were misses, which kept later blends late, so that further uploads were only stored. Its gain is not measured by itself |
| The limits on a federation's blends stay | With the decoders stopped for 3 s, on 7 nodes with the goal's 65 syncs/s for each survivor and small models, the longest sync took 3.9 s and no read was refused. After 6 s it took 10.1 s, and the backlog was gone 5 s later |

### What failed, and what is not shown

The first verdict followed the last 16 ticks and allowed a third of the nodes. With 24,000 small models on saturated cores, the decoding itself made three healthy nodes lag. Each passed its work on, and 33,500 uploads were decoded instead of 25,000.
With 48 ticks and a quarter, none did. But one throttled node was then recognized only during the failure, so the least lag is now 5 instead of 10 ms.

Both of those runs took **15 to 16 s** for their longest sync, at 150 and 100 syncs/s. Their twelve survivors shared five cores with a test suite, and needed about 2 s of CPU time each beyond the next burst's.
So they neither show nor exclude the goal of 5 s. A stand-in with a slow disk or link, but a timely loop, still delays every blend.
