# Where the time of the closing burst goes

## Method

Release 0.5.0 (2143b62f) ran the Fenlow load at its full size: 12,000 clients with 200,000 parameters in `int8`, and 8,000 syncs in 120 s. 30% of them arrive in four fronts of 1.1 s, at 590 a second.
Five machines with 4 cores served, with TLS, a connection for each sync and no archive. Two with 8 cores generated the load. In three runs a node was killed in the middle of the second front, and started 45 s later.
The machines are AMD EPYC guests with a round trip of 2 ms, whose traffic passes through tunnels on their own cores.

`benchmarks/time_breakdown.py` sampled each machine's counters and its node's metrics every 0.5 s, which is coarse for a front, and costs the node a little. No operation failed in any run, and no answer was wrong.

**The limit.** `benchmarks/roofline.py` measured these machines first: 345 MB/s sent by each under TLS (296 to 397), about 80 MB/s on one connection, and 0.3 to 0.6 ms for a synced write.

- A sync sends 1.05 MB, measured: 0.83 between nodes, and the model. So five machines' links allow 1,640 syncs/s, and four about 1,300. A front needs 590, so an ideal system would queue nothing, with or without the failure.
- A sync then needs six round trips (TCP, TLS, the request, the fragments and two for the commit; 12 ms), three transfers of 206 KB in turn (8 ms), two synced writes and a blend (2 ms): **22 ms**, without the handshake's CPU time.
  The burst as a whole is bounded by its arrivals, at 120 s, and each front ends after 1.12 s at the earliest.

## The table

Ranges cover the three runs with a failure. Shares are of all cores of the five machines. For the whole burst they cover the time until 90% of the syncs had finished, and for a front its first 1.25 s.

| | Limit | Whole burst, no failure | Whole burst, one failure | Between the first two fronts | Fronts, no failure | Fronts with a node failing or down |
|---|---|---|---|---|---|---|
| Half of the syncs finished after | | 60.4 s | 60.4 s | 14.1 s | 0.70 to 0.74 s | 0.76 to 0.93 s |
| 90% | | 105.5 s | 105.5 to 105.7 s | 26.3 s | 1.12 to 1.18 s | 1.15 to 2.04 s |
| All | 120 s; 1.12 s | 120.0 s | 120.0 s | 29.0 s | 1.24 to 1.29 s | 1.23 to 2.92 s |
| Long tail, from 90% to all | 0.11 s in a front | | | | 0.06 to 0.13 s | 0.08 to 0.88 s |
| Typical sync (p50) | 22 ms | 44 ms | 48 to 49 ms | 40 ms | 133 to 157 ms | 117 to 289 ms |
| Slowest 1% (p99) | 22 ms | 310 ms | **703, 860 and 1,716 ms** | 132 to 344 ms | 281 to 468 ms | 312 to 2,324 ms |
| Slowest | | 513 ms | 1,205 to 2,495 ms | 351 to 1,348 ms | 296 to 513 ms | 338 to 2,495 ms |
| Computing: the node, with its TLS | | 8% | 9 to 10% | 8% | 36% | 30 to 34% (*) |
| Computing: etcd | | 2% | 2% | 2% | 4% | 3 to 4% (*) |
| Sending: tunnels, the kernel and all other processes | | 8% | 8 to 9% | 7 to 8% | 26% | 24 to 28% (*) |
| Waiting for a disk | | 1% | 1% | 1% | 1% | 1% (*) |
| Taken by the host | | 2% | 1 to 2% | 0 to 3% | 2% | 1 to 2% (*) |
| Idle | | 80% | 77 to 79% | 79 to 82% | 30% | 35 to 37% (*) |
| Sent by a machine | 345 MB/s | 15 MB/s | 14 to 16 MB/s | 10 MB/s | 118 MB/s | 111 to 113 MB/s (*) |
| A sync on the server, mean | | 47 ms | 57 to 65 ms | 19 ms | 100 ms | 82 to 108 ms (*) |
| Its round: preparing (sketch, neighbors, frames) | | 3 ms | 3 to 4 ms | 3 ms | 14 ms | 11 to 14 ms (*) |
| Waiting for the peers' synced fragments | | 6 ms | 5 to 6 ms | 4 ms | 17 ms | 15 to 18 ms (*) |
| Waiting for their blends after that | | 1 ms | 1 ms | 1 ms | 4 ms | 3 to 4 ms (*) |
| Waiting for the commit | | 10 ms | 9 to 10 ms | 8 to 9 ms | 26 ms | 16 to 23 ms (*) |

(*) All four fronts of those runs, with the dead machine. The phases are means over rounds, and the server's time is a mean over syncs. The rest of that time, about 40 ms in a front, is the wait for the next round and for the event loop.

**The machines within a front.** Without a failure, the five nodes gave their last answers of the second front after 1.18, 1.20, 1.20, 1.21 and 1.29 s. With node 4 killed, the other four did after 1.54, 1.62, 1.76 and 2.01 s.

**Why the last ones were last: a slower machine, and then the failure.** Node 3 answered 75, 64 and 80 of the slowest 80 syncs in the three runs with a failure, and none in the run before them.
Between the fronts it used 13% of its cores where the others used 6 to 8%, for as many syncs, and etcd and the tunnels on it took 1.5 to 2 times their usual share too. Its steal time was 0 to 8%.
So the machine had probably become slower, which was not measured directly. It was normal again in a later run. Its rounds took up to 67 ms to prepare, against 8 to 15, and it still got 19 to 24% of the second front.
By arrival, 77, 32 and 80 of the 80 were in a front with a node failing or down. The kill itself is not the cause: the front in which node 2 died had a p99 of 312 ms.

## Beyond the load

One run each.

| Load | Result | Cores during the load or its fronts |
|---|---|---|
| Saturation, 480 syncs in progress | 670 syncs/s, 41% of the links' limit. p50 0.56 s, p99 2.4 s | Node 36%, sending 29%, idle 28%; 183 MB/s |
| Twice the syncs, with fronts of 1,200/s and a failure | p50 47 ms, p99 1.4 s, maximum 1.8 s | Node 40%, sending 28%, idle 26%; 153 MB/s |
| Four times, with a failure and 3,960 clients that reconnect | p50 76 ms, p99 4.5 s, maximum 8.6 s. All of the slowest 1% had been repeated | Node 40%, sending 28%, idle 22%; 144 MB/s |

At saturation the nodes coordinated 666 to 3,455 syncs each, so the steering spreads an overload unevenly.

## What stands in the way

The typical sync is at twice the limit, and the slowest 1% at 30 to 80 times. Nothing was made faster here.

1. **A front is at 88% of the capacity.** It queues, and one slow or missing node puts it above. A node saturates at 1.5 to 1.6 of its 4 cores with a quarter of the machine idle, while preparing a round grows from 3 to 47 ms.
   That fits the GIL, which [earlier profiles](vendor-load.md) showed on 15 machines, but it was not profiled in these runs. The tunnels take almost as much as the node, and a real network would give that back.
2. **A slow node keeps its clients for the length of a front.** A front lasts 1.1 s, and a node redirects by a smoothed queue delay. Repeating or moving the syncs that wait on it would remove most of the tail in these runs.
3. **Off the peak, over half of a sync is outside the server:** 21 of 40 ms go to the connection, the handshake, the transfers and the client's verification.

The generator's own report divides the nodes' CPU time and bytes by the syncs of its shard, so with two shards it shows twice the true figures until they are merged.
