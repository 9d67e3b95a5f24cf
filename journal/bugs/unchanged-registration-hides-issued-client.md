# A registration of an unchanged token hides a client from `token revoke` (open)

**Found by** an independent tester (a model) of the changes to named tokens.

**Symptom.** An operator's token rotated a client. Another token then registered the same hash with `replace`. `token revoke --revoke-clients` named nobody, and the issued token stayed valid.

**Cause.** Only the audit log records who has issued a token. Its entry is written before the change and has no hashes, so a request that changes nothing looks like a rotation.

**Why it is open.** The fix is to store the issuer with the credential, which changes the client's row, the backups and the archive's records. No attempt was made. The commands never send such a request.

**Test.** `test_registration_of_an_unchanged_token_hides_no_issued_client`, an expected failure.
