# A node on several cores

This design was replaced by [rounds in one process](rounds-in-one-process.md). It runs at commit 0bfaa27.

## Problem

Every node takes part in every sync, and each node had one event loop. On 15 machines with 8 cores the loops were at 90% and
the machines at 30% ([scale.md](scale.md)). The closing burst's fronts arrive at 600 syncs per second, and five nodes saturated
at 300 to 400 on one large machine, so its tail was queueing.

At saturation on five nodes, without TLS, the loop's samples were 42% kernel (socket copies and new pages), 28% interpreter, 14%
blend and 16% other native code. With models of 1,000 parameters the same cluster reached 925 syncs per second instead of 290. That
bounds every design that moves only the bytes and leaves all the logic on one loop.

## Options

| Option | Verdict |
|---|---|
| Kernels on threads | Measured for the blend: 17.5, 16.5 and 16.9 ms of CPU per sync against 20.6, 15.7 and 17.0, which is no change. It leaves the sockets and TLS on the loop. |
| Sockets on threads too | Not built. Python's `ssl` returns after each record of 16 KB, so a sync would hand over the GIL about 400 times. |
| A native transport and cache | Not built. It would be a second implementation of the sync path, and would need a compiler to install. |
| Equal processes, each with a replica of the ledger and a fragment store | Not built. Checkpoints, snapshots, admission and repair would all become distributed inside a node, and each process would sync the disk separately. |
| Processes that only relay frames and run kernels | Not built. By count it needs 14 calls between processes for a sync on five nodes, and 45 on fifteen. |
| **Workers that run the whole exchange with the peers, and one main process for all state** | Chosen: 7 and 17 calls. The ledger, the fragment store and the cache's index did not change. |

The main process keeps HTTP, admission, the ledger, attention, the cache's index and the disk writer. A worker hashes, encodes,
sends, receives, blends and decodes. Without workers the same `Worker` object runs in the main process, so there is one implementation.

## Shared memory

Any worker must blend any cached slice, so slices live in one mapping that the processes inherit. Linux gives shared memory no huge pages
by default, which was expected to be the obstacle.

| 160 KB slices, one run | Private, huge pages | Shared |
|---|---|---|
| First write of a slice | 535 µs | 197 µs |
| Blend of 33 cold slices | 380 µs | 490 µs |
| The same in another process, before and after it has mapped the pages | 415 µs | 780 µs, then 510 µs |

The blend is a third slower, and growth is cheaper. `MADV_COLLAPSE` was refused by the test kernel.

A block must not be reused while another process reads it. Validating after the blend (a sequence lock) would need an index in shared memory.
Instead the sender of an array keeps it referenced until the receiver reports that its last view is gone. Python's reference counts then
cover all processes, and no code outside `channel.py` and `heap.py` knows about it.

Three mistakes in the heap, each found by a profile:

| Mistake | Cost | Fix |
|---|---|---|
| The process that freed a block returned its pages to the kernel | 7% of the main process after a restart, when it owns the whole cache | A worker does it |
| Free blocks above 64 MB were returned at once | Copying one upload took 0.9 ms, since demand varies by more than that | Only blocks that were free for 10 s |
| `np.frombuffer` adds two objects for the garbage collector to each slice | Event loop delays of over 1 s with 120,000 clients were the symptom. Collections were not timed before the fix; after it they take up to 0.19 s at 60,000 | `np.ndarray` on the mapping |

## Connections

TLS state cannot move between processes, so the main process must know whom a connection is for before the handshake. A second port would
have changed every firewall rule. A connection therefore starts with one byte, and the main process passes the descriptor on. Workers send
no heartbeats, which would multiply their idle cost: the main process tells them when a peer's state changes.

## How many workers

Five nodes, 1,000 clients, no TLS, on 14 cores of a machine whose other cores were busy. The second of two bursts, one run each.

| Workers | CPU ms per sync | Syncs/s |
|---|---|---|
| 0 | 13.4 | 438 |
| 1 | 16.7 | 521 |
| 2 | 17.8 | 569 |
| 3 | 18.3 | 549 |

| Other cases | Without workers | With |
|---|---|---|
| One node, 4 workers | 5.7 ms, 324/s | 7.6 ms, 391/s |
| 15 machines with TLS, 6 workers | 205/s | about 580/s |

Against the baseline commit on an idle machine with 32 cores, three alternating runs each:

| Five nodes | Baseline | With three workers |
|---|---|---|
| p99 of the closing burst | 1.6 to 3.1 s | 0.65 to 1.5 s |
| Saturation with 1,000 clients | 325 to 348/s, 17 to 18 ms | 476 to 541/s, 24 to 25 ms |
| The first 3,000 syncs after loading 12,000 clients | 235 to 329/s, 18 to 24 ms | 201 to 343/s, 26 to 40 ms |

The last row is a loss. In those syncs the cache grows by the displaced slices that it now keeps, and a repetition reached 416/s in its third burst
against 264 in its first. The growth and the workers' first mapping of each page were not measured apart.

Workers are a trade: they cost 25 to 40% more CPU, in wake-ups, colder caches and one more copy. The headline is latency in
the burst, so clusters use them. One node has no traffic with peers to move and gains only a fifth, so it does not. `worker_count = 0` remains the
setting with the least CPU per sync.

With six workers on 8 cores each was 25% busy while the main process was at 75%, so the default stops at four.

## What an independent review found

It tried models from 1 parameter to 64 MiB, signals, garbage on the peer port and deletion under load, and found no lost or corrupt byte.

| Fault | Fix |
|---|---|
| An idle connection kept its last frame, up to 170 MiB on a node | The parser drops a frame when it delivers it |
| Workers were forked before the limit on open files was raised | The order is reversed |
| A paused worker kept getting calls, and a sync took 17 s | It gets none once a probe is 2 s overdue |
| A partition left every accepted connection open, with or without workers | TCP keepalives |

Two limits remain. Calls that are already with a paused worker wait until the node exits after 30 s. And an address range is never reused
for another block size, so a process that outlives many large federations could exhaust its four times the machine's memory.

## What limits a node now

The main process. Its profile is flat: per sync in the cluster it makes about 570 Python calls, for the call from the worker, the cache, the
write and the ledger record. Merging the two calls of a slice request into one, and a protocol object instead of asyncio streams, were within the
noise of this machine; they stayed because they are shorter. The next step would be an index of the cache in shared memory and a disk writer in
each worker, which takes the main process out of other nodes' syncs except for the ledger.
