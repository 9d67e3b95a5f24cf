# `enroll --partition` before `resume` is dropped

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** The command exited with 0 for a client whose partition had changed after the backup. `resume` then gave it the archive's partition.

**Cause.** It skipped the clients that were in that partition in the backup's state.

**Fix.** During a suspension it sets the partition of every listed client, which outranks the archive, and first repeats the enrollments that the copy lacks, in their order.

**Test.** `test_partition_and_setting_from_before_the_resume_are_kept` in `tests/transfer/test_suspended_copies.py`.
