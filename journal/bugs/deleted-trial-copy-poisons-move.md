# A deleted trial copy stops the real federation after its move

**Found by** an independent tester (a model) who tested whether earlier fixes still hold.

**Symptom.** The destination had resumed, changed and deleted a trial copy. The move handed over, the destination suspended the federation, and the advised
`resume --undelete` erased a real client.

**Cause.** The destination met the trial's chain only after the hand-over, and took it for the federation's future.

**Fix.** A moved federation continues a chain that ends with this cluster's own deletion: the source has served those tokens all along, so nothing is revived.
For any other conflict, `move` asks the destination before the pause, and ends while the source serves. The trial itself now needs `--take-over`, whose refusal
names `--rehearsal`.

**Test.** `test_deleted_trial_copy_does_not_affect_a_move` and `test_move_into_an_archive_with_unknown_changes_ends_before_the_hand_over` in
`tests/transfer/test_suspended_copies.py`.
