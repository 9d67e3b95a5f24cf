# A restored state directory got an older version

**Found by** the project's own review, and reproduced by an independent tester (a model) who tested the clients.

**Symptom.** Without a quorum it stated its old floor as `min_version`, and got version 1 after 3.

**Cause.** Nothing told a restored directory from the original.

**Fix.** `state.stamp` holds a digest of the state files' inodes and change times, which no copy preserves. Without a valid stamp the client states no floor until a linearizable status has confirmed it. Refusing stale reads in every new process was the alternative, but the store agent starts one for each cycle.

**Still open.** A rollback of the file system, or an old directory that is renamed back, keeps both. A running client notices that the state's generation has fallen, and deletes the stamp
(`test_running_client_notices_a_rollback_of_its_directory`). For a new process no fix is possible: every byte and attribute on the disk is as it was when the floor was valid, and a node without a quorum may be as old (`test_rolled_back_state_directory_states_no_version_floor`).

**Test.** `test_restored_directory_states_no_version_floor_until_the_cluster_confirms_it`.
