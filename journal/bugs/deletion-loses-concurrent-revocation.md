# `federation delete` loses a concurrent revocation

**Found by** an independent tester (a model) who read the last fixes of the operator's tools.

**Symptom.** A proxy delayed the request of `federation delete`, and an admin file that no backup listed revoked a client meanwhile. After a restore and `resume --undelete`, the revoked token worked. A revocation before the command is repeated.

**Cause.** The command logs the credentials and then deletes. Unlike `restore --replace`, it states no `credential_time_ms`, and its entry says that no other log is needed.

**Open.** No fix was tried.

**Test.** `test_undeletion_keeps_a_revocation_that_overlaps_the_deletion` is expected to fail.
