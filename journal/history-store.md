# The history store

## The problem

Release 0.4.0 kept receipts and lineages in `ledger.sqlite`. A sync took 1.0 to 1.3 KB there, 74 µs, and 25 KB of writes, because its two unique indexes are in client
order and so every checkpoint dirties a page for each row. At the 72 million syncs of the sizing guide that extrapolated to 3 hours for a replaced node, and to a
`restore --replace` that deleted the old rows in one transaction for 3.6 hours, during which no checkpoint ran.

## The options

Each stored the same 1.2 million syncs with 32 neighbors, in synced batches of 600. One run each, on a shared machine. `experiments/history_store/compare.py` has the last
three, and does not count their row encoding. They were measured after the choice, which rested on the last column.

| Store | Bytes stored | Bytes written | CPU µs | Expiry, erasure and repair |
|---|---|---|---|---|
| **A journal and sealed pieces** | **367** | **1,053** | 22 | Expiry deletes a file. An erasure rewrites a piece at a time. A damaged block is named by its key range, and fetched from a peer |
| RocksDB | 527 | 1,527 | **12.6** | Erased bytes leave only with a full compaction, and a damaged block fails the compactions that touch it |
| SQLite, a file for each day | 585 | 14,135 | 32.6 | Expiry deletes a file, but for all federations at once. Pages have no checksums |
| LMDB | 701 | 95,518 | 20.2 | The file never shrinks, and keeps erased bytes in free pages |

Only the first meets the goal of 400 bytes. RocksDB needs less CPU, but the difference is 0.3% of a sync.

## The design

- **One journal for all federations.** A checkpoint costs one append and one sync, for one federation or for 1,000. At 65,536 rows the federations with the most rows are
  sealed, so a small one gets no file until it has enough rows.
- **Pieces are keyed by the federation's incarnation.** A deletion or a `restore --replace` only drops names from a list.
- **Eight pieces are merged into one,** up to 524,288 rows. So a row is written about three times, and a step needs at most 256 MiB of space.
- **A block stores only the bytes that vary within it.** Of a lineage's 33 weights and 32 neighbor ids, only the highest byte is compressed. Compressing two
  bytes stored 365 instead of 367 bytes for a sync, and took 33 instead of 22 µs.
- **Nodes cut their pieces independently.** So a repair asks a peer for a range of keys, and only a node with a gap copies whole files.
- **A lookup by sequence or version bisects the pieces,** since a client's numbers rise with their age. An absent row is proved only by all pieces' indexes.

## With 90 days of history

`benchmarks/age.py`, with three nodes and the generator on three cores and one disk that other programs shared. Each figure is one run. The sizing guide has the lookups,
the memory, the wiped node and the erasure. One history of 72 million syncs was built, and the one of 30 million is its beginning. It has 600 syncs at each position, which is more than a real one.

| | Goal | 1.2 million | 30 million | 72 million |
|---|---|---|---|---|
| Bytes stored; written for each sync | 400; 5,000 | 356; 1,016 | 358 | 358; 1,062 |
| CPU for each sync, with 2 µs of generation | | 27 µs | | 25 µs |
| `restore --replace`, with an empty backup | Independent of the history | 0.5 s | 0.4 s | 1.3 s |
| A restore from the archive is imported; serves | 300 s | 16 s; 28 s | | 19 s; 29 s |
| Highest lag of the backup, while it also copies the old rows | 60 s | 20 s | | 20 s |
| A wiped node is ready | Half the link's rate | 12 s | 48 s, or 220 MB/s | |
| Expiry of half of the history | Proportional to what expired | 0.2 s | 1.6 s | |

The disk had no room for a second copy of 72 million, so that size lacks the wiped node and the erasure, and its backup had only the first 0.6 GB of the old rows when it was restored.

The burst had 4,000 syncs in 60 s, the mean rate of the Fenlow burst, with 20,000 parameters and no fault. Uploads expired after 60 s, and each burst removed 5% of the history.

| Three bursts | p50 ms | p99 ms | CPU ms for each sync |
|---|---|---|---|
| A new cluster | 23, 29, 27 | 184, 419, 92 | 13.6, 13.5, 13.6 |
| 72 million syncs | 24, 13, 23 | 222, 54, 280 | 15.7, 13.4, 13.4 |

The goal is a p99 within 20%. The median p99 is 21% higher and the mean 20% lower, so the shared disk's noise hides the answer. With fronts, the three cores were saturated.

`benchmarks/upgrade.py --expired-syncs` upgraded three loaded nodes of 0.4.0, with a cold page cache. The goal is 10 s, and 6 s of each run are the start of the processes.

| Synthetic syncs | `ledger.sqlite` | From the stop until all serve | Slowest sync | Conversion |
|---|---|---|---|---|
| 0 | | 8.2 s | 9.3 s | |
| 1.2 million, beside another benchmark | 1.6 GB | 12.4 s | 15.0 s | 227 s |
| 3.6 million | 4.7 GB | 9.1 s | 10.5 s | Not awaited |

## With 1,000 federations

[On separate machines](vendor-load.md), the maintenance held the GIL for 12% of the time, on all nodes in the same second. A journal of 65,536 rows leaves 30 rows for each
federation, so each seal wrote hundreds of tiny pieces, and each merge was a step of its own that looked at all pieces.

| Change | Gain |
|---|---|
| 65,536 rows for each 256 federations; one sync of the directory for each change; several merges in a step | Together, 63 to 36 µs for each sync, and 1,588 to 1,388 bytes written. They were not measured apart. The journal takes up to 120 MB of memory |
| The maintenance pauses for 2 ms after each 1 ms, unless the journal has twice its limit | At most a third of a core at any moment. Its effect on latency was not measured |
| Each node seals at its own fraction of the limit, from 50 to 100% | The seals of different nodes rarely coincide |
| The scrub counts a piece as at least 2 MiB | 4 instead of 32 pieces a second |

The remaining cost is spread over dozens of NumPy calls for each piece, with no hot spot for a kernel. A worker process would remove it from the GIL, and was not built. Such
a history takes 426 bytes for each sync, which misses the goal.

## What went wrong

- **Expired rows stayed in the journal** until it was sealed, which in a small federation is never. It is now checked at an interval that grows with its size.
- **An export listed every stored receipt,** although a lookup already answered `expired` for some. A move to a longer retention brought them back. The export now uses the
  filter of the maintenance.
- **A purge could finish too early.** The note that the journal has no erased rows outlasted a copy from a peer that still had some. It now holds for one journal file.
- **A failed first checkpoint left its journal,** and on a full disk each retry left another.
- **A damaged piece without a repair stopped all collection,** of other federations too, until the disk was full. It now stops only the sweep for fragments without a row.
- **The benchmark's entries without records** did not advance the position, but did advance the digest, so the nodes declared each other diverged. No node writes such an entry.
