# A power cut after a start from copies stopped the cluster

**Found by** the long fault suite on three nodes, in `int8` with seed 103, at `f70414e`. **Open,** without an attempt or a test.

**Symptom.** All nodes started from copies of their data directories and served. Six seconds later two of them lost power. Their etcd members then exited at each start, with
`wal: file not found` and `wal: slice bounds out of range`, until the run gave up after 120 s.

**Probable cause,** from the logs. The copies were not synced, and a node syncs only the files that it writes. So it acknowledged uploads on top of files that existed only in the page cache.
An operator's `cp` or `rsync` leaves the same state, so the injector is right.

**What I would try.** Sync the data directory's file system at each start, before etcd starts.
