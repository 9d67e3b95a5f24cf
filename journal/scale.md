# Separate machines and large fleets

## Problem

All earlier figures came from one machine, where the network is a memory copy and every node is equally fast. These runs
used separate virtual machines whose speed differs by up to a factor of two. [docs/performance.md](../docs/performance.md) has the results.
Each server also logged its metrics and the CPU time of its event loop every 10 s, which explained more than the reports did.

## The limit is one thread

| Cluster at saturation | Busiest event loops | Typical machine | Syncs/s |
|---|---|---|---|
| 5 x 4 cores | 70 to 80% of a core | 50 to 65% | 100 to 120 |
| 15 x 8 cores | 90% | 30% | 178 to 226 |
| 15 x 8 cores, a tenth of the model | 85% | 30% | 449 |

Five times the nodes give 1.3 times the throughput, because every node handles every sync. A tenth of the bytes gives only twice
the throughput, so about half of the cost is per message. On one saturated node of 15, the loop's samples were 18% in the blend,
18% in TLS between nodes, 10% in uvloop, and flat otherwise. Disks were not the limit: 22 MB/s used of more than 200.

The first guess for the p99 of 375 ms was queueing in the server. A bare TLS exchange with no server logic has a p99 of 84 to 312 ms on these
machines, so they cannot show a p99 under 100 ms for any server.

## Faults that the runs found

### A late node evicted the slices that it had just received

A slice stayed cached for 3 s unless its commit was applied by then. The slowest machines applied the log later than that, so they
loaded their own slices again from disk, 1,000 per 10 s, and that kept them late. The `source="local"` count of `fedkin_slice_loads`
gave it away: a fleet's first sync needs no load at all. Uncommitted slices now stay for 30 s. Displaced ones keep 3 s,
since reads load many of them.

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

| `compute_retention` alone, 120,000 clients, median of five | Before | In batches of 256 clients |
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
`Retry-After` now follows the backlog ([admission.md](admission.md)), which has not been run on these machines.

## Open: a failure in a large, busy cluster

Four runs killed one of 15 nodes at about 70% of saturation. One completed everything, one began to return incomplete models
65 s after the failure, and two collapsed. One of those two had the 30 s lifetime. No answer was wrong in the runs that reported;
the last collapse was stopped before it wrote a report. Five nodes passed all eight runs with failures.

The metrics show this sequence:

1. The failed node's standby blends two slices, and decodes displaced inputs for reads. Its loop was at 80 to 90% before the failure.
2. It falls behind the log. Its own commits time out, and it reports inputs as missing. Other nodes load or decode in its place.
3. A retry of a sync with an unknown outcome is a read, which needs displaced inputs and can wait 8 s in one of four slots.
4. Requests pile up to the admission limit, and new syncs are refused although many loops are half idle. That the waiting requests are
   those reads is an inference, not a measurement.

| Option | Why it is not built yet |
|---|---|
| Spread a node's standby duty over all others, in sub-slices | It removes the doubling, but multiplies the cache lookups and changes the peer protocol |
| Give reads their own, smaller admission limit | Retried syncs are reads too, so it needs a run at this scale to tune |
| A node that is behind the log answers "unavailable", not "missing" | With adjacent nodes down it could start decodes on one successor after another |
| Move a node's share of a sync into native threads | It is the root cause of all the limits here, and the largest change |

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
