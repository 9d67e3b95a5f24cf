# Removing deleted bytes from a node's files

## Problem

Release 0.1.0 promised that a deleted federation's fragments are gone within 15 minutes, and they were still in segments
after 20. Collection only removed keys from the index, and compaction skipped every segment with less than half garbage.
A search of the data directories for parts of the uploads and of the attention profiles, which hold the sketches, showed
the other places: `ledger.sqlite` and its WAL, the embedded log, and etcd's WAL and database.

## Design

The ledger counts deletions and erasures. A node whose saved count differs purges all its files and then saves the
count, so a node that was down or crashed during a purge does it later. It first waits until no attempt from before the
deletion can commit (20 s), because such an attempt leaves fragments and a rejected record with a sketch.

| File | Chosen | Rejected, on reasoning alone |
|---|---|---|
| Segments | Compact every segment with any dead record | Compacting only segments with the erased keys misses uploads that expired earlier, whose keys are no longer known. Zeroing records in place copies nothing, but rewrites blocks that hold acknowledged records |
| `ledger.sqlite` | `secure_delete`, a rewrite of the three tables with such bytes, and a WAL truncation | `VACUUM` rewrites the history too, which is about 90 times as large |
| Embedded log | `VACUUM` after the trim | |
| etcd's database | A defragmentation after the trim | |
| etcd's WAL | Fill two files with deletions of an absent key | Replacing each member lowers the fault tolerance for every erasure. Encrypting profiles with a key for each client changes the log's format and adds work to every sync |

etcd has no call that drops its WAL. It cuts a file at 64 MB and deletes old ones only behind a snapshot, every 30 s. A
deletion of an absent key passes through Raft's log, but creates no revision, so the ledger never sees it.

Three idle nodes with default settings, on a machine with a load average of 60 to 90: the filling began after about 30 s,
the second and third WAL files existed at 47 s and 64 s, and the first was deleted at 89 s. The defragmentations follow
2 s apart.

## Erasing one client

The state machine does no I/O, so it does not know a client's older upload ids. The node that takes the request revokes
the client, reads the ids from its database, and puts them in the record. The state machine marks each model with such an
input, and rejects a blend with one that was still in progress. The client's row stays, with its counters: other profiles
link to its index, and a readmitted client must not reuse a version.

## Copied data directories

When all nodes are restored together, no peer remembers a later disk. What differs is the file system's identity of the
files. The change time was the first idea, but `chown -R` and a container's relabeling change it, and would suspend a
production cluster at a restart. The inode number alone is reused at once by ext4. The marker therefore holds the inode
and the birth time, and is created again at each start, so that a copy over the existing file is detected too. A rollback
below the file system cannot be detected from inside.
