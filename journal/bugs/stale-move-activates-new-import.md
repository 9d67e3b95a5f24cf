# A cancelled move activated a later import

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** Both clusters served, and acknowledged one sequence with different digests.

**Cause.** The activation named only generation 0, which every import has.

**Fix.** Each phase change names its history. See [the explanation](../late-changes-and-branches.md#a-late-request) for the alternatives and costs.

**Test.** `test_cancelled_move_does_not_activate_a_later_import`.
