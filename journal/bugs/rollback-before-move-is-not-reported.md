# A later entry hid a move from `resume`

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** A move's source was rolled back to a snapshot from before the move, and idled past the move's round. `cluster status` exited with 0. After it, `suspend` and `resume` asked nothing:
both clusters served, and a token that was revoked at the destination worked. Any command that changed a credential hid a move or a deletion in the same way, and so did a status or command that merely overlapped a move.

**Cause.** `resume` judges by the last event, and a `state` entry could follow the end in three ways. The check for a rollback ignored `move`, which a cancellation legitimately outdates.
A command logged `state` without that check, in any phase. And an entry was dated after its reads.

**Fix.** The phase's status has the round of its last change. A cancellation follows the logged hand-over's round, and a rolled-back source's last change precedes it. A command in such a federation, or in a moved one,
logs only its credentials. A `state` is dated before the status that it reports.

The tester proposed the phase's generation. Entries do not have it, whereas those of 0.3.0 already have the round.

A snapshot from the move's pause [needed the generation after all](rollback-to-pause-is-not-reported.md).

**Tests.** `test_nothing_hides_the_end_of_a_federation_from_before_a_rollback`, `test_command_that_overlaps_a_move_does_not_hide_it`.
