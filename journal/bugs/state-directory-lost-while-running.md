# A running client never recovered from a deleted state directory

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** Every call failed on the lock file.

**Cause.** Only the constructor created the directory.

**Fix.** Taking the lock creates it.

**Test.** `test_running_client_recovers_from_a_deleted_directory`.
