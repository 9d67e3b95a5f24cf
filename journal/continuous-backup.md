# The continuous backup

## The problem

A nightly file loses a day with the site: about 806,000 acknowledged uploads at 12,000 clients. It also needs a workstation, and no erasure reaches it.

## Decisions

The alternatives were rejected on reasoning; only the chosen design was built.

| Question | Rejected | Chosen |
|---|---|---|
| What is stored? | The ledger's log: it lacks the payloads, and its replay depends on the node count. Each node's files: nodes cut their history differently | The rows of an export. The writer is a move's destination that never hands over, and a restore feeds [the same importers](serve-first.md) |
| Which payloads? | Only those that serving needs. Nearly every upload is a latest one for some interval, so that saves no write | All retained ones |
| Shared objects for small federations? | Fewer requests, but an erasure, a deletion or a move would rewrite other federations' objects | Separate objects, two writes per interval, and none while idle |
| How is the size bounded? | A periodic full copy: 220 GB each time. Exporting a range again: it would destroy the only copy of an upload that the cluster has lost | Segments are read from the archive, filtered and merged. That one step serves erasure, expiry and merging |
| How does a restore find 30,000 payloads among 806,000? | Whole objects: it would read nearly all | An index at the start of each segment, and range reads |
| Who may write? | One directory with conditional writes: a writer cannot tell a peer's manifest from a clone's | One directory for each claim of the chain, and a compare-and-set of the manifest's name in the ledger |
| Which node writes? | The first, as for the chains: 3,000 syncs/s would pass 300 MB/s through it | Rendezvous hashing by federation |

Three orders matter. Compaction precedes the page of its manifest, since an earlier page can require a payload that has expired since. A manifest waits until
the chain has the federation's changes, so a former owner deletes nothing by its own erasures. And objects are deleted only after the ledger has confirmed the manifest.

A page waits for the periodic checkpoint. Forcing one, as a move does, would cost 50 checkpoints a second with 1,000 active federations.

## Measurements

`benchmarks/backup.py --nodes 3 --encoding int8 --front-share 0 --processes 1`, with a directory on the nodes' disk. Nodes and generator shared three cores of a
busy machine, and each row is one run, so the differences in p99 are within its noise.

| Load | Archive | CPU per sync | p50, p99, maximum | Highest lag |
|---|---|---|---|---|
| 1,200 clients, 200,000 parameters, 2,700 syncs in 40 s | None | 12.9 ms | 13, 28, 36 ms | |
| The same | Directory | 13.2 ms | 12, 36, 124 ms | 22 s |
| 250 federations, 1,500 clients, 1,000 parameters, 4,000 syncs in 40 s | Directory | 12.2 ms | 12, 65, 123 ms | 21 s |

The writing node used 2.7 s more CPU than its peers, or 1 ms for each sync. The one federation made 56 writes for 821 MB. The 250 made 1,878 writes and 254 listings
in 68 s, their first manifests included. So 1,000 federations that all change in every interval make 100 writes a second.

The same script with one node, 12,000 clients, 1,000 parameters and `--concurrency 256` restored two histories. Of each time until `resume` ends, 8 s are its
watch of the former owner. Payloads of the full size and 72 million syncs were not measured.

| Syncs | Restored | Resumed | End of the backfill | Highest lag while the node was saturated |
|---|---|---|---|---|
| 36,000 | 4.7 s | 13.3 s | At most 13.3 s | 34 s |
| 212,000 | 5.4 s | 14.5 s | 37.8 s | **123 s** |

The lag at about 1,000 syncs/s missed the goal of 60 s. A manifest needs a page with all changed clients, at most 4,096, and each page waited up to a second for a
checkpoint. That is the likely cause, so now only the first page of a manifest waits. A repetition of that run then had a highest lag of 41 s.

The scenario `site-loss` of `experiments/promise_check` kills a minority, later wipes every node, and restores from the archive under load. With three nodes and three
recorders, 0 of 567,315 cases failed.

## Successive backups

Each claim of a chain starts a new backup, which copies the old rows last. A second loss in those hours restored without them, and then deleted the previous backup, which had them. An
owner that found a damaged object had the same window. And a `resume` after the restore of an older file deleted the only copy of the later uploads.

| Option | Verdict |
|---|---|
| Restore only complete backups | It loses the uploads since the last `resume` instead |
| The new manifest adopts the old segments | No second upload, but a former owner that is not fenced yet still compacts them, and two claims would own one directory |
| **The manifest names a predecessor, and a restore reads that one's latest manifest** | Chosen. It nests to any depth, and disappears when the backup is complete |

The new backup's base is the end of what both have in common. After an import that is the import's base, and the ids and positions are converted as the import did. In the same cluster it is the last
manifest that the ledger has confirmed, which is right after a rollback of the disks too.

A replaced backup is deleted at once only if the federation has the receipt of its last upload, since a history with that receipt has all earlier ones. Otherwise it stays for up to 7 days. A later erasure
deletes it, which is simpler than rewriting another claim's objects, and never leaves erased bytes.

## The cost

With 200 federations the backup had raised the CPU for each sync from 3.13 to 4.47 ms. A federation's step costs about 8 ms however few uploads it has, and a local cluster ran it every 5 s instead of every 20 s.

| Change | Gain |
|---|---|
| A local cluster uses the interval of 20 s | A quarter of the steps. A real cluster had that already |
| An idle federation gets no task, and the jobs are listed every 5 s instead of in each poll | From 178 to 43 samples of the GIL in 20 s, with 1,000 idle federations |
| A segment is streamed in reads of 2 MiB, and leaves the page cache | A node's memory rose by 74 MB over 800 syncs of 800 KB, and now by 6 MB |
| A page's clients are encoded 64 at a time before its position is fixed | It removes a pause of the event loop of 115 ms, estimated from the profile |
| Each job has its own offset in the interval; few rows are encoded without a thread; parents are synced once | Not measured apart |

Three nodes, `int8`, persistent connections and 42 s, on three shared cores. One run each, and the p99 is within the machine's noise.

| Load | CPU ms without; with an archive | p99 ms | Highest lag |
|---|---|---|---|
| 200 federations, 11,000 parameters, saturated at 660 syncs/s | 2.21; 2.46 | 640; 783 | 23 s |
| 200,000 parameters, 84 syncs/s | 13.4; 14.3 | 99; 175 | 24 s |
| One node, 12,000 clients, saturated at 900 syncs/s | | | 20 s |

## Limits

- The first backup in an archive has no predecessor, so a restore lacks the old rows until it is complete. Each `resume` uploads the backup anew.
- Old rows pass through the log, at about 5,500 syncs/s on three shared cores.
- An erasure reads the rows of all segments, and writes all clients again. No manifest is written during a pass over all clients, which matters near a million.
- The owner finds a damaged object only when it rewrites it, and a missing one when it lists the directory. Nothing reads the backup periodically.
- A restore holds all client rows in the memory of one node.
- Only local directories and MinIO were tested.
