# Rounds for all federations

## Problem

A round held one federation. With 200 of them, rounds had 1.3 uploads, and each paid for a frame, a synced write and a log entry on every node.
Each federation also had its own slice cache, with at least 2 MB, which cost a Python call on every node for each round.

## Design

| Decision | Reason | Rejected on paper |
|---|---|---|
| A blend request for several federations uses only memory. Rows that need the disk continue as one *separate blend* for each federation, outside the round's slot | No federation waits for another one's disk reads | A request for each federation, which keeps the cost that the change removes |
| One cache for the node: a hash table with its own mutex, and one `malloc` for each slice | Any number of sizes, no memory for an idle federation, and callable without the GIL | Size classes of the old cache: up to 35 Python calls for each frame |
| A channel's thread receives into the buffer that goes to the disk, and checksums and caches each item at once | One copy fewer on each node, and a blend no longer waits for the previous write | Receiving into the cache: direct I/O would need each record padded to a block, 15% for 11 KB |
| The first holder of a slice writes into each model's own buffer | No copy of a model. After a hedge the model is copied, because the late holder may still write | |
| A *program* of steps describes a schema's slice to the blend kernel, and a descriptor does so to the sketch kernel | One call serves rows of any schemas | |
| The round interval is a token bucket of four rounds | An idle node does not wait, and a busy one has the same mean rate | No interval, which lost 17% on 15 nodes ([grid.md](grid.md)) |

## Measurements

Five nodes and a C generator on four cores of a shared machine, TLS, `int8`, a connection for each sync, 480 in progress. Each row is one run of 6 to 8 s, limited by the cores.
CPU includes etcd. Release 0.4.0 ran with 6,000 clients and its data in memory, the others with 4,000 on a disk and with the new admission. So the rows do not isolate this change.

| 11,000 parameters | Federations | Syncs/s | CPU ms | With the GIL | Uploads in a round |
|---|---|---|---|---|---|
| 0.4.0 | 1 | 695 | 4.29 | 2.14 | 9.2 |
| 0.4.0 | 200 | 485 | 6.76 | 3.80 | 1.3 |
| Shared rounds, one cache, one buffer | 1 | 975 | 2.88 | 1.29 | 21.1 |
| The same | 200 | 930 | 3.13 | 1.53 | 14.5 |

A compilation shared the cores with some runs of 0.4.0, so compare its CPU, not its rate. The models of 200 small federations have 8 to 11 inputs instead of 33, which favors them.
The event loop (1.06 ms) and the clients' TLS (0.69) are now 60% of a sync, and the threads of rounds, links and the inbox 22%.

Later runs add the single sketch call and the token bucket, but also the continuous backup and the new history store. One run each:

| Load | 0.4.0: CPU ms | Later: CPU ms | Remarks |
|---|---|---|---|
| 200,000 parameters, 2,000 clients, saturated | 6.47 | 5.40 | Inbox 0.87 to 0.14 ms, rounds 0.67 to 0.43. Sending and receiving frames, 1.4 ms, did not fall |
| The same at 91 syncs/s, directly afterwards | 22.0 | 30.5 | p50 19 and 22 ms, so the token bucket shows no gain yet. The object store's threads took 5.0 ms |
| 11,000 parameters, 200 federations | | 4.47 | 3.13 above. The rise is in the event loop, the thread pool and the backup's reads. The rounds' GIL time fell from 0.27 to 0.20 ms |

## Wrong guesses

- **A free row of the table can be rehashed like any other.** It keeps its old key, and overwrote the live row of that key. The threaded cache test found the leak.
- **A federation is seen by the cache's scan before it is deleted.** One that lived for under a second kept its slices. A deletion now forces a scan.

## Not done

The parts of the first change were not measured one by one, and nothing was measured on 15 nodes or across distant zones. Store links still take the GIL.
[sync-throughput.md](sync-throughput.md) continues this entry.
