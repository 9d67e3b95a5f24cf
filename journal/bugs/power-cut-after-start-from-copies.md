# A power cut after a start from copies lost uploads, or stopped the cluster

**Found by** the long fault suite on three nodes, in `int8` with seed 103, at `f70414e`.

**Symptom.** All nodes started from copies of their data directories and served. Six seconds later two of them lost power. Their etcd members then exited at each start, with
`wal: file not found` and `wal: slice bounds out of range`, until the run gave up after 120 s.

I took it for a loss of availability. The test showed worse: three nodes started again and had lost the acknowledged upload, and one node had lost the whole federation.

**Cause.** The copies were not synced, and a node synced only the files that it wrote. So it served on top of files that existed only in the page cache.
An operator's `cp` or `rsync` leaves the same state, so the injector is right.

**Fix.** At each start, before it opens a database or starts etcd, a node syncs every file and directory of its data directory, and that directory's parent. It does so at every start, because
a copy from 0.1.0 cannot be recognized. I had planned one `syncfs`, but that waits for every other writer on the file system, and misses a `segments` directory on another disk.
A failed sync stops the start and names the file. `node.toml` and the certificates are not synced: their loss stops a node with a clear error, and loses no upload.

**Test.** `test_power_loss_after_a_start_from_unsynced_copies_loses_no_upload`, on one and three nodes with loop devices. Without the fix, one of its two cases failed in each of three runs, and each case
at least once. I did not establish why the other passed; any `sync` on the machine saves the copies, and other clusters were running.

**Cost.** One `fsync` for each file at a start, and after a copy the time to write it back.
