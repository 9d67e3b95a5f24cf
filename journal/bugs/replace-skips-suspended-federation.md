# `restore --replace` restored nothing

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** It reported success for a federation that had been restored from the same file, had served, and was suspended.

**Cause.** The command took the file's id and the phase `suspended` for its own finished run.

**Fix.** Only generation 1 is that run's suspension. Without `--replace`, a federation that has served is a conflict. See [the explanation](../late-changes-and-branches.md#a-late-request) for the alternatives and costs.

**Test.** `test_restore_of_the_same_file_replaces_a_federation_that_has_served`.
