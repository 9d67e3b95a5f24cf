# A revocation at a move's destination failed for good

**Found by** the promise check, which was then changed to repeat the request, and again by an independent tester (a model) of backups and moves.

**Symptom.** After the hand-over the source answers 421. Until its activation the destination answered the same change with 409, which no client repeats.

**Cause.** `read_changeable_federation` raised `ConflictError` for an import, although that state ends by itself.

**Fix.** It raises `UnavailableError`. The cost: a change to an interrupted import fails after the admin's timeout, 30 s by default, instead of at once.

**Test.** `test_revocation_at_the_destination_is_retryable_until_the_move_is_finished`.
