# A restore on the old cluster of a move ended its redirect for good

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** After a restore that was never resumed, and its deletion, a store that had missed the move got a final 401.

**Cause.** The suspension removed the location, and nothing remembered it.

**Fix.** From entries of version 5, the suspended federation keeps the location, and its deletion puts it back. Clients retry in between. Only `resume` ends the redirect.

**Test.** `test_redirect_returns_when_a_restore_on_the_source_is_deleted`.

**Open,** read by an independent tester (a model) of later changes, and reproduced. `resume --rehearsal` ends the redirect too. Stores that have missed the move then retry for good, and lose nothing.
`apply_phase` would have to keep `suspended_location` through a rehearsal, which changes a replicated rule. Refusing the rehearsal would break a use that 0.5.0 permits.
The strict xfail is `test_redirect_returns_when_a_rehearsal_in_the_source_of_a_move_is_deleted`.
