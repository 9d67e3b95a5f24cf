# Declining a test copy's rotation also skips the real erasure (open)

**Found by** an independent tester (a model) of the fixes of restores.

**Symptom.** Without an archive, a client was erased in the real federation and rotated in an abandoned test copy. `resume` asks about it. `--confirm` makes the test token real, and `--skip-erasure` serves the erased upload again.

**Cause.** `--skip-erasure` names a client, not a change, so it declines the saved changes of both.

**Fix.** None. Declining only the test copy's change would erase data although `--skip-erasure` was passed. It needs a statement of its own.

**Test.** Expected failure: `test_declining_the_rotation_in_a_test_copy_keeps_the_real_erasure`.
