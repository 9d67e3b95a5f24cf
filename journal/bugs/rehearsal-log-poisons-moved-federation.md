# A rehearsal's changes were applied to the real federation

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** The status said ROLLED BACK, backups were refused, and the advised `resume` erased a real client.

**Cause.** The log merged all entries of one origin.

**Fix.** Each restore starts a branch, and only proven branches count. See [the explanation](../late-changes-and-branches.md#branches) for the alternatives and costs.

**Test.** `test_federation_that_moves_in_after_a_rehearsal_stays_as_it_was`, `test_restore_after_a_rehearsal_names_its_changes_and_repeats_none`, `test_any_sequence_of_commands_keeps_the_credentials_and_uploads`.
