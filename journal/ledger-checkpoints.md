# Checkpoints, snapshots and erasure with a large fleet

## The problem

With 1,000,000 clients, 0.4.0 stalled its event loop for 135 ms each second and for 9 s at a snapshot, and needed 12 KB for each client. An erasure rewrote all clients in one
transaction, with 14 KB of free space for each. The goals: 50 ms, 5 KB, and no transaction that grows with the fleet.

## How to store the clients

An erasure rewrote the table because `secure_delete` misses the copies that SQLite leaves when it moves a row between the pages of its B-tree.

| Option | Erasure | Stored for each client | Verdict |
|---|---|---|---|
| One row each, rewritten in batches at an erasure | Bounded space, but time for all clients, and checkpoints must handle two tables | 4.7 KB | Not built |
| Chunks of changed clients, appended and compacted | Rewrites the chunks with old copies | Up to 9.5 KB | Not built. It needs an index of the live copies and a compactor, and the write-ahead log and the zeroing leave no fewer bytes to write |
| One row each, behind a page of padding | Rewrites one row | 9.0 KB | Chosen |

SQLite keeps at most 4,061 bytes of a row in the B-tree, and the rest in overflow pages, which never move and are filled with zeros when freed. So a column of 4,096 zeros before the data
keeps all of it out of the B-tree. A sync changes two pages, as before. Snapshots omit the padding. Without it, 3 of 598 erased clients left bytes in the file, and with it none. A test of 30 erasures had passed without the padding,
so it now also checks the type of the page.

The key of a row starts with a generation and the federation's id. A snapshot's rows are added to a new generation in transactions of 1,024, and a small transaction switches to it. The rows of
an old generation or a deleted federation are removed in the same steps, after each checkpoint and in a purge.

A row holds the bytes of the client's columns. So a change of `CLIENT_DTYPE` is a change of the format, which `tests/ledger/test_levels.py` pins. Converting 12,000 clients of 0.4.0 adds 2.3 s to the first start, and loading them takes 0.45 s.

## Each change by itself

CPU time of one thread, on a shared machine with a load average of 80 to 120.

| Change | Before | After |
|---|---|---|
| Rows as bytes, and the history's rows with NumPy | 30 µs for each sync on the event loop (0.4.0: 12 to 18) | 8 µs, in steps of 512 clients |
| A kernel encodes the rows, and another adds their checksums without the GIL | 14 µs with the GIL for each sync, in both threads and without SQLite's binding | 5 µs |
| The sum that reveals mixed checkpoints follows each change | A pass over all clients each second: 14 ms for 200,000 in 0.4.0 | None |
| A replay yields after 5 ms, not after 256 entries | 254 ms with 400,000 clients during an expiry scan | 17 ms with 1,000,000 |
| An erasure's scan with vector comparisons alone | 100 ms for 1,000,000 clients | 99 ms. The scan waits for memory |
| The same, with the ids stored apart from the weights | 99 ms | 46 to 50 ms |
| A restore raises its counters as columns | Estimated 30 µs for each client | 3.6 µs |

Records apply between the steps of a checkpoint's copy, so it copies their clients again, for at most four passes. The last pass does not yield, and fixes the position.

Smaller passes over all clients were in the limit check of each enrollment, the list of an erasure's dependents, the check for erased inputs at each start, the repair scan, the release of old inputs and the restore report.
They use the columns, a thread or steps now.

While a node loads, a thread answers `/healthz`. It starts after 2 s, because a closed port sends a client to another node faster than a 503 does, and it closes the library's TLS handshakes for the same reason.

## Results

`python -m benchmarks.large_fleet`: three nodes on three shared cores, with their **files in memory**, and 192 parameters. One run each, and two with 1,000,000: the table has both or the worse, but for the erasure only the run after its last change. A stall is the longest on any node, as wall time, and in parentheses as CPU time of the event loop.
The wall time includes waits for a core. 0.4.0 ran a copy of the script without its archive options.

| | 0.4.0, 200,000 | 200,000 | 1,000,000 | 200,000 in 1,000 federations |
|---|---|---|---|---|
| Memory for each client, without the slice cache | 9.6 KB | 6.0 KB | 5.8 KB | 6.9 KB |
| Ready after a start | 17 s | 20 s | 52 and 73 s | 21 s |
| `/healthz` answers after | 8.4 s | 4.9 s | 4.3 s | 4.3 s |
| Stall when idle | 36 (15) ms | 35 (2) ms | 24 (20) ms | 11 (5) ms |
| Enrollments and syncs | 68 (42) ms | 15 (3) ms | 19 (15) ms | 25 (8) ms |
| Expiry scan | 123 (22) ms | 33 (18) ms | 26 (19) ms | 36 (12) ms |
| Erasure | 490 (232) ms | 48 (25) ms | 125 (69) ms | 34 (15) ms |
| Its largest write-ahead log | 1,775 MiB | 3 MiB | 4 MiB | 4 MiB |
| Installing a snapshot | 4,911 (3,391) ms | 65 (16) ms | 150 (17) and 391 (25) ms | 110 (18) ms |
| Its largest write-ahead log | 934 MiB | 11 MiB | 60 and 147 MiB, on the sender | 9 MiB |

A cluster created 4,096 federations in 58 s, and a client synced in each. An idle federation takes 30 KB, or 80 KB once it has synced, and 14 to 17 µs of CPU time each second. With 4,096, an idle node stalls for up to 58 (28) ms,
and for 199 (175) ms when the status and the metrics are read.

## What still misses the goals

- **Memory.** The profile is 3,800 bytes, the neighbors 512, the columns and the search's arrays 570, and the objects with the id and the token hash 400. The fragment index and the allocator take the rest. 5 KB needs a smaller profile.
- **A restore or a `resume`** changes every client of its federation in one record and one checkpoint: 3.6 µs for each client in the rule, 2 µs in the checkpoint's list, and 9 KB in one transaction. It would have to become a scan, like the expiry.
- **An erasure** still scans the inputs of all models in one record: 46 to 69 ms for 1,000,000 clients. An index of 16-bit hashes took 9 ms in a test, for 64 bytes per client.
- **Deleting a federation** frees its clients at once: 150 to 200 ms for 1,000,000.
- **A snapshot** is still a file on both nodes, 4.8 KB for each client, sent in chunks of 2 MiB. With 1,000,000 it took 2 to 3 minutes, and the sender's write-ahead log grows while it writes the file. The definitions of all federations are installed in one transaction.
- **The first minute after a start** has stalls of 100 to 170 ms of wall time with 1,000,000 clients, while the repair scan, the scrub and the cache compete for the GIL and for three cores.

## What a review found

| Defect | Effect | Fix |
|---|---|---|
| A cancelled caller of `write_checkpoint` released the lock while its thread continued. A resize cancels one when its step changes | The older checkpoint could commit after the next one, so the file was behind the position by which the log is trimmed. Its thread also read changes that the next one was extending | A task owns the write, and the next checkpoint or snapshot waits for it. Waiting in the cancelled caller would have tied its timeout to the disk |
| A snapshot whose last transaction failed left the ids of the stored federations unknown, and without them no obsolete row was deleted | Each further attempt added a copy of all clients, which a full disk never recovers from | The ids are read from the file when they are unknown |
| 0.4.0 imported any text as the digest of a receipt without bytes, and 0.3.0 also as that of a model | The migration raised at each start, or the history's conversion at each step | Such a digest becomes 64 zeros, which match no payload either |
