# A rehearsal refuses its own token after a clock skew

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them.

**Symptom.** The workstation's clock was a minute ahead at `resume --rehearsal`, and a token from `client rotate` got 503.

**Cause.** [The admission](stores-join-rehearsal.md) took the counter floor for the time of the resumption, but that is the maximum of three clocks.

**Fix.** The rehearsal's `origin_id` holds the time of the last real credential, and every later change has a later one.

**Test.** `test_rehearsal_accepts_its_own_token_although_its_floor_is_ahead_of_the_clock` in `tests/transfer/test_suspended_copies.py`.
