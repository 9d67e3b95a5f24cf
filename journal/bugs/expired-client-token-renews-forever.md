# An expired client token could be renewed at any time, and unnoticed

**Found by** the review of the documented limits, and an independent tester (a model) of access, by reading.

**Symptom.** The token on a discarded disk gave access years after `token_lifetime_s`. Its holder could also renew it,
use the new one, and renew back to the copied one, so that the real store never got `authentication_failed`.

**Cause.** A renewal accepted any age of the presented token, and any past time in the new one.

**Fix.** A token ends a year after its expiry, which lets a seasonal store return. The year counts from the latest of the
token's time, the client's last upload, its last rotation and the federation's last restore: otherwise a restore, or
setting a lifetime in an old federation, would lock out active clients. A new token's time must exceed that of the
presented one, and `GET /token` returns such a time even if the node's clock is behind.

**Test.** `test_token_that_has_expired_over_a_year_ago_cannot_be_renewed`,
`test_holder_of_a_copy_cannot_renew_back_to_the_copied_token`.

**Cost.** A client that was silent for a year beyond the lifetime needs a rotation.
