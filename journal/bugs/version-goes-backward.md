# A restored state directory got an older version

**Found by** the project's own review, and reproduced by an independent tester (a model) who tested the clients.

**Symptom.** Without a quorum it stated its old floor as `min_version`, and got version 1 after 3.

**Cause.** Nothing told a restored directory from the original.

**Fix.** `state.stamp` holds a digest of the state files' inodes and change times, which no copy preserves. Without a valid stamp the client states no floor until a linearizable status has confirmed it. Refusing stale reads in every new process was the alternative, but the store agent starts one for each cycle.

**A rollback of the file system** keeps inodes and change times, and the stamp with them. This entry called that unfixable for a new process, which assumed that the stamp is on that disk. It is now in memory
(`client/sync/stamp.py`, `test_rolled_back_state_directory_states_no_version_floor`), and the check of the state's generation is gone.

| Location of the stamp | Verdict |
|---|---|
| `XDG_RUNTIME_DIR`, else the temporary directory | Rejected. Cron and a login shell would use different stamps, and one of them would be valid again after a rollback. The temporary directory is often on the rolled-back disk |
| A file for each state directory in `/dev/shm` | Rejected. Nothing deletes it: each simulated fleet of 12,000 would leave 48 MB |
| One sparse hash table for each user in `/dev/shm` | Chosen. At most 16 MiB. A collision, about 1% among 12,000 directories, costs a status request |

The cost: after a reboot, or in a new container, a stale read needs one contact with a quorum first. Not detected: a snapshot that includes the memory, and a rollback across writes of only another container or user.

**Test.** `test_restored_directory_states_no_version_floor_until_the_cluster_confirms_it`.
