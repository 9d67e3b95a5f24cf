# `restore --replace` undid a concurrent revocation

**Found by** an independent tester (a model) who checked records of requests against the promises.

**Symptom.** Two of three nodes were paused during `restore --replace`. A revocation was acknowledged as they returned, and after `resume` the revoked token uploaded again.
It repeats on one node if a proxy delays the import's first request, and another workstation revokes meanwhile.

**Cause.** The command logs the credentials, and then deletes the federation. Nothing tied the deletion to what was logged, and the log's entry for it says that no other log is needed.

**Fix.** The request names the `credential_time_ms` that the command read before it logged. The state machine rejects the deletion if it differs.

**Cost.** The command fails, with nothing changed, if a credential changes in that moment. `DeletionRecord` has one more field. `federation delete` has the same window by reading,
which matters only for a later `resume --undelete`; that was neither run nor changed.

**Test.** `test_replacement_keeps_a_concurrent_revocation` in `tests/transfer/test_replaced_requests.py`.
