# A plain HTTP revocation during a suspension was not logged

**Found by** an independent tester (a model) who retested the fixes of the operator's tools.

**Symptom.** `restore --replace` of a newer backup undid it, even after `cluster status`.

**Cause.** A restored federation lists only the lost cluster's logs, to which no node appends, and the commands logged nothing of a suspended federation.

**Fix.** The status, and a command that replaces or deletes a suspended federation, log the credentials that were changed during the suspension. The next `resume` names them, as it does after `client revoke`.

**Test.** `test_revocation_in_a_suspended_federation_reaches_the_log`.
