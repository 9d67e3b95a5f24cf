# A move's source ignored the destination's log

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** After an unconfirmed move, `resume` undid a revocation that the destination had logged.

**Cause.** The move was logged only after the activation, and the suspension forgot it.

**Fix.** It is logged before the activation, and the ledger keeps the hand-over. See [the explanation](../late-changes-and-branches.md#branches) for the alternatives and costs.

**Test.** `test_source_of_an_unconfirmed_move_needs_the_log_of_its_destination`.
