# A restore on the old cluster of a move ended its redirect for good

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** After a restore that was never resumed, and its deletion, a store that had missed the move got a final 401.

**Cause.** The suspension removed the location, and nothing remembered it.

**Fix.** From entries of version 5, the suspended federation keeps the location, and its deletion puts it back. Clients retry in between. Only `resume` ends the redirect.

**Test.** `test_redirect_returns_when_a_restore_on_the_source_is_deleted`.
