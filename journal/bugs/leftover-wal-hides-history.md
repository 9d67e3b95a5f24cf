# A restore over a crashed directory can still hide uploads (open)

**Found by** an independent tester (a model) of the core's last fixes. `1bf1886` has it too.

**Symptom.** One of three nodes was copied at a clean stop. It took 10 more uploads and restarted, both clients were revoked, and it crashed. The copy was put over its directory with `cp -a`.
It became `ready` and listed 6 of 14 retained uploads, and `audit uploads` passed with 11. After the other two disks had been replaced in turn, four of one client's seven acknowledged uploads,
and its current model, got 410. With the directory emptied first, all nodes list 14.

**Cause.** The [sum in the cluster's row](leftover-wal-serves-old-versions.md) covers the tables `clients` and `federations`, but not `uploads` and `models`. The leftover `ledger.sqlite-wal` had every
page of `clients` that had changed since the copy, and none of the history. The node restores only the clients' latest uploads, with `upload_rows_restored`, and its snapshots pass the gap on.

**Why it is open.** It was found after the last check of fixes, and no fix was tried. One could take a missing row of a latest upload for damage if the checkpoint has a `change_sum`.
That first needs a proof that no healthy ledger lacks one, also after a snapshot or the import of a lost upload, since a single node would refuse to start.

**Test.** `test_copy_below_a_write_ahead_log_with_every_client_hides_no_upload`, which is expected to fail.
