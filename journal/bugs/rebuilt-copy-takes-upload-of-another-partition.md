# A rebuilt copy took an upload from another partition

**Found by** an independent tester (a model) of the fixes of rollbacks.

**Symptom.** A client returned from a canary partition. After an erasure, the rebuilt model of a `--like` client had the upload that it had made there.

**Cause.** The rebuild replaces old inputs by their clients' latest uploads, and did not ask in which partition those were made.

**Fix.** It keeps the old input until its client has uploaded in the present partition. That input stays retained meanwhile.

**Test.** `test_rebuilt_copy_takes_no_upload_from_another_partition`.
