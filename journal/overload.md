# Overload, stragglers and lost slices

## Problem

A sync needs a slice from every node, so the coordinator has to react when one is late. Every reaction costs
work: a hedged slice is one more blend, and a smaller code is the whole upload again with larger fragments. Under
overload every node is late.

## What the first version did

It waited 3 times the recent quorum latency (40 to 300 ms), then hedged; after 4 such delays it encoded again.
Three late replies made a node "slow", and slow nodes did not count toward k. Each node ran 24 syncs at once.

The first full burst happened to run on a machine with a load average of 70, which made it an overload test:

| | Healthy | Starved of CPU |
|---|---|---|
| Syncs completed | all | 7,942 of 8,000 |
| Attempts for each operation | 1.00 | 1.84 |
| Bytes between nodes, in model sizes | 3.6 | 6.2 |
| Server time | tens of ms | 9 s |

Two nodes counted as slow gave k = 1, which doubles the bytes, which made more nodes slow. With 120 syncs in
flight the queues were inside the calls between nodes, so their timeouts measured the queue; commits timed out,
`/readyz` flapped, and clients sent their uploads again.

## Changes

- **The queue is outside the timeouts.** Each node runs 12 uploads and 4 reads at once, and the rest wait in order.
- **Slow and stalled are different.** A slow node only loses its slice to its standby, which is load balancing.
  The code shrinks only when a node is unreachable, or when its fragment was needed and stayed missing for 0.5 s
  after the hedge delay.
- **A node 64 replies behind is skipped** and repairs later. With a spare fragment nothing else pushed back on
  the slowest node.
- **Heartbeats count local ticks, not time**, so a node whose own loop stalls does not declare its peers dead.
  They have their own connection, since a 64 MiB model ahead of them looked like a dead node.

With 400 concurrent clients on an 8-core machine, traffic between nodes went from 3.67 to 3.61 model sizes, the
layout's minimum, and attempts from 1.006 to 1.000. The starved run was not repeated under the same load.

## Two faults that the fault suite found in the queue

Refusal took 2 s for every 24 queued uploads when a majority's disks were frozen but their heartbeats were not,
because each upload waited for its own timeout. One timeout now refuses everything that was queued behind it.

A node that could answer but not connect out stopped applying the log. It kept saying that its cache was warm
while it evicted every new slice as uncommitted, and syncs took 9.6 s and lost neighbors. Heartbeats now say
whether the node is ready, and the next ready node in the ring takes over a slice that has no ready cache.

## Losing a slice's owner and its standby at once

This is the weak case of parameter slices: 5 of the 10 pairs of five nodes. Nothing is lost, but the successor
has to decode every client's latest upload, and a sync needs 32 of them.

| Option | Cost |
|---|---|
| Cache each slice on f + 1 nodes | Always: 4.4 model sizes between five nodes instead of 3.6, and half as much memory again. Impossible at 15 nodes |
| Make syncs wait for the decodes | Latency of a minute or more at 12,000 clients |
| Leave out what is not decoded yet | Blander models, for one round, until the cache is warm |

The last was shipped first. A sync waits up to 1.5 s, which is enough for a small fleet to lose nothing, and stops
waiting once decoding is 1 s behind. Reads of an existing version at first waited instead, so that a read could
not replace a good model with a bland one; that saturated the successor (fault-testing.md).

That choice was wrong for five nodes. With 12,000 clients at 67 syncs/s on separate machines, killing two adjacent
nodes gave a median sync of 19 s and 29% incomplete models: the three survivors store full copies while one of them
decodes 12,000 uploads. Five nodes is the reference deployment and two failures are what it promises to survive, so
clusters of up to five nodes now cache each slice on f + 1 nodes. The coordinator blends all three slices that it
caches, so the traffic is 4.0 model sizes and not 4.4, against 3.4 before. The cache of a Fenlow node grows from
3.8 to 5.8 GB. Larger clusters keep two copies and the weak case.

The same change stopped sending standby slices twice when the fragment is a full copy, which takes three nodes from
3.0 to 2.3 model sizes.

A parity slice over the reals was considered, because a blend of sums is the sum of blends, and any N - 1 replies
would then give the model with no timeout at all. Its error is relative to the largest value in the column, so a
BatchNorm variance of 1e4 would corrupt a weight of 1e-2 in another slice. It was not built.
