# A named token could send requests without a limit

**Found by** the review of the documented limits.

**Symptom.** A viewer's token of one federation could keep a node's event loop busy, which all federations share.

**Cause.** Only clients had a rate.

**Fix.** Each node allows each named token ten times a client's rate, 500 requests a second by default, and answers 429
beyond it. The admin token has no limit. One limit for all of a federation's tokens was rejected: a leaked viewer's token
would then keep its owner from revoking it.

**Cost.** A command that exceeds the rate for over 4 s pauses for 1 to 3 s each time. The refusal follows the read barrier
of the authentication, as that of an unknown token does. An owner can multiply the rate by creating tokens.

**Test.** `test_named_token_above_its_rate_is_refused_and_can_be_revoked_by_another`.
