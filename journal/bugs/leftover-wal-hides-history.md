# A restore over a crashed directory can still hide uploads (open for earlier releases' copies)

**Found by** an independent tester (a model) of the core's last fixes. `1bf1886` has it too.

**Symptom.** One of three nodes was copied at a clean stop. It took 10 more uploads and restarted, both clients were revoked, and it crashed. The copy was put over its directory with `cp -a`.
It became `ready` and listed 6 of 14 retained uploads, and `audit uploads` passed with 11. After the other two disks had been replaced in turn, four of one client's seven acknowledged uploads,
and its current model, got 410. With the directory emptied first, all nodes list 14.

**Cause.** The [sum in the cluster's row](leftover-wal-serves-old-versions.md) covers the tables `clients` and `federations`, but not `uploads` and `models`. The leftover `ledger.sqlite-wal` had every
page of `clients` that had changed since the copy, and none of the history. The node restores only the clients' latest uploads, with `upload_rows_restored`, and its snapshots pass the gap on.

**Fix.** A node leaves an empty write-ahead log beside each database when it exits, so a restore overwrites that of the crash. This had been rejected as not covering a copy of a running node, but such a copy has its own log.
The first attempt missed the embedded log of a one-node cluster, which then refused to start. The second lost the file if a reader's connection was collected after its creation, which a tester's script of damaged headers showed by accident.
An independent tester (a model) of the last fixes then showed that one run as root left a file that the service's user could not open, so it now gets its database's owner and mode. The tests are in `tests/cluster/test_restore_in_place.py`. It costs one or two empty files.

**What stays open.** The copy of a node that an earlier release stopped has no such file. One could take a missing row of a latest upload for damage if the checkpoint has a `change_sum`.
That first needs a proof that no healthy ledger lacks one, also after a snapshot or the import of a lost upload, since a single node would refuse to start.

**Test.** `test_copy_below_a_write_ahead_log_with_every_client_hides_no_upload`, which is expected to fail.
