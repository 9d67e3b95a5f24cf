# A request without a body could take effect after its token's revocation

**Found by** an independent tester (a model) of access, by reading.

**Symptom.** A node that was paused after it had authenticated a `DELETE` applied it after `token revoke` had returned.

**Cause.** The guard checked the token again only after a body, and before the commit of the audit entry.

**Fix.** It checks after that commit, when its ledger has every earlier revocation. So each request that takes effect has
an entry from before the revocation, which the [list of issued client tokens](revoked-token-keeps-client-tokens.md) relies on.

**Test.** `test_request_that_is_delayed_beyond_the_revocation_of_its_token_has_no_effect`.

**Limit.** A request that has passed this check can still finish after the revocation. It is in the log.
