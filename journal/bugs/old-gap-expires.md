# An old gap in the sequences counts as used

**Found by** the project's own review, and reproduced by an independent tester (a model) who tested the clients.

**Symptom.** After 64 later skipped ranges, an HTTP client's first attempt at a skipped sequence gets `expired`.

**Cause.** `add_sequence` bounds the ranges that the ledger holds for a client.

**Fix.** Not fixed, and not attempted: an exact answer needs unbounded state for each client, or a lookup in the receipts, which the state machine cannot do. The library cannot get there, since it completes a pending upload first.

**Test.** `test_old_gap_in_the_sequences_stays_unused`.
