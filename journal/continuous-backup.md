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

## Limits

- Each claim of a chain starts a new backup. If the site is lost again before that one has its old rows, the restore lacks them, although the previous backup may still have them.
- An erasure reads the rows of all segments, and writes all clients again. No manifest is written during a pass over all clients, which matters near a million.
- The owner finds a damaged object only when it rewrites it, and a missing one when it lists the directory. Nothing reads the backup periodically.
- A restore holds all client rows in the memory of one node.
- Only local directories and MinIO were tested.
