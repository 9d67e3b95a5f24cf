# A token that was enrolled during a suspension is expired at once

**Found by** an independent tester (a model) who ran an operator's procedures.

**Symptom.** With `token_lifetime_s`, the first request of a client that was enrolled before `resume` got `token_expired`. The library renews then, but other clients stopped.

**Cause.** Such an enrollment has the time 0, so that it outranks no archived change. The check of the lifetime took that for the token's age.

**Fix.** Its age counts from the resumption. Giving it a real time there would need a change of every such client before the federation serves.

**Test.** `test_token_that_is_enrolled_during_a_suspension_has_its_lifetime` in `tests/transfer/test_suspended_copies.py`.

**Cost.** Until its first renewal, a later restore starts that token's lifetime again.
