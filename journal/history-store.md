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

## What went wrong

- **Expired rows stayed in the journal** until it was sealed, which in a small federation is never. It is now checked at an interval that grows with its size.
- **An export listed every stored receipt,** although a lookup already answered `expired` for some. A move to a longer retention brought them back. The export now uses the
  filter of the maintenance.
