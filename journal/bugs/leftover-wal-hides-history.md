# A restore over a crashed directory hid uploads

**Found by** an independent tester (a model) of the core's last fixes. `1bf1886` has it too.

**Symptom.** One of three nodes was copied at a clean stop. It took 10 more uploads and restarted, both clients were revoked, and it crashed. The copy was put over its directory with `cp -a`.
It became `ready` and listed 6 of 14 retained uploads, and `audit uploads` passed with 11. After the other two disks had been replaced in turn, four of one client's seven acknowledged uploads,
and its current model, got 410. With the directory emptied first, all nodes list 14.

**Cause.** The [sum in the cluster's row](leftover-wal-serves-old-versions.md) covers the tables `clients` and `federations`, but not `uploads` and `models`. The leftover `ledger.sqlite-wal` had every
page of `clients` that had changed since the copy, and none of the history. The node restores only the clients' latest uploads, with `upload_rows_restored`, and its snapshots pass the gap on.

**Fix.** A node leaves an empty write-ahead log beside each database when it exits, so a restore overwrites that of the crash. This had been rejected as not covering a copy of a running node, but such a copy has its own log.
The first attempt missed the embedded log of a one-node cluster, which then refused to start. The second lost the file if a reader's connection was collected after its creation, which a tester's script of damaged headers showed by accident.
An independent tester (a model) of the last fixes then showed that one run as root left a file that the service's user could not open, so it now gets its database's owner and mode. The tests are in `tests/cluster/test_restore_in_place.py`. It costs one or two empty files.

**Second fix.** The copy of a node that an earlier release stopped has no such file. So a copied ledger with peers counts as damaged if its checkpoint has a `change_sum` and it lacks the row of a client's latest upload.
That misses an upload which only filled a gap, so from log version 7 the state also names each federation's last upload. A row count would cover more, but the cleanup deletes rows outside checkpoints.
One node is exempt: it takes a copy for a restore, which gives up the later uploads anyway.

**Limits.** A hidden lineage without an upload is not noticed; the peers answer for it.

**A valid file without those rows.** `restore --replace` deletes the old history in many transactions, retained uploads first, before the checkpoint that drops the federation. All nodes do that at the same time,
so the check refused every copy from such a moment, and no node had a peer to copy from. The cluster's row now names the federations that are being replaced, until the next checkpoint rewrites it.
Keeping the retained uploads until that checkpoint would have put a day of rows into one transaction.

**Tests.** `test_copy_below_a_write_ahead_log_with_every_client_hides_no_upload` and `test_copy_below_a_write_ahead_log_hides_no_upload_that_filled_a_gap`; for the valid file,
`test_import_under_a_deleted_name_is_replayed_after_a_crash_before_its_checkpoint`.
