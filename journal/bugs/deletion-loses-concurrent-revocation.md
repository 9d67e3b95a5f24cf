# `federation delete` loses a concurrent revocation

**Found by** an independent tester (a model) who read the last fixes of the operator's tools.

**Symptom.** A proxy delayed the request of `federation delete`, and an admin file that no backup listed revoked a client meanwhile. After a restore and `resume --undelete`, the revoked token worked. A revocation before the command is repeated.

**Cause.** The command logs the credentials and then deletes. Unlike `restore --replace`, it states no `credential_time_ms`, and its entry says that no other log is needed.

**Fix.** The request names the `credential_time_ms` that the command read before it logged. The node and the state machine reject the deletion if it differs.

**Cost.** The command fails, with nothing changed, if a credential changes in that moment.

**Test.** `test_undeletion_keeps_a_revocation_that_overlaps_the_deletion` in `tests/transfer/test_log_completeness.py`.
