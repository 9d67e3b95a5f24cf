# A retry after a restore locked the client out

**Found by** two independent testers (models), of clients across restores and of the operator's tools.

**Symptom.** After the retry of a lost upload, every new process said that the state directory belonged to another cluster.

**Cause.** The retry leaves `highest_sequence` below the client's, and the check ignored `sequence_floor`.

**Fix.** The check uses the higher of both. It costs nothing.

**Test.** `test_retry_of_a_lost_upload_does_not_lock_out_later_processes`.
