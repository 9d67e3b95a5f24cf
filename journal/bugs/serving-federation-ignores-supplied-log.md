# `resume --change-log` on a serving federation ignored unproven changes

**Found by** an independent tester (a model) who read the fixes of restores.

**Symptom.** The supplied log had a revocation from another copy of the federation. `resume` printed "is active" and exited with 0.

**Cause.** For a serving federation only the proven entries were compared.

**Fix.** It names the clients and the branch, and fails without suspending anything. With `--accept-branch` it suspends the federation and repeats them.

**Test.** `test_serving_federation_names_the_unproven_changes_of_a_supplied_log`.
