# `client revoke` skipped its wait if a later client failed

**Found by** an independent tester (a model) who read the fixes of revocations.

**Symptom.** `client revoke FEDERATION A UNKNOWN` printed "Revoked A" and exited while a node that was cut off could still serve A's token.

**Cause.** The wait for stale reads followed the loop.

**Fix.** It runs once any client is revoked, however the loop ends.

**Test.** `test_revocation_waits_for_stale_reads_although_a_later_client_is_unknown`.
