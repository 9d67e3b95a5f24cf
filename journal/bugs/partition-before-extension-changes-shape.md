# A partition before a repeated extension changes a client's shape

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them.

**Symptom.** A client that was enrolled after a lost extension got the smaller shape.

**Cause.** [Setting its partition](enrollment-before-resume-drops-partition.md) enrolled it before the extension was repeated.

**Fix.** That is refused while an extension is missing.

**Test.** `test_later_client_gets_no_partition_before_the_missing_extension` in `tests/transfer/test_suspended_copies.py`.
