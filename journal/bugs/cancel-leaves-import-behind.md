# `move --cancel` left the import

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** After `suspend` and `resume` on the source it reported success, and every later move failed.

**Cause.** It looked for an import of the source's present history.

**Fix.** It removes any unfinished move from that cluster. See [the explanation](../late-changes-and-branches.md#a-late-request) for the alternatives and costs.

**Test.** `test_cancel_removes_the_import_of_an_earlier_history`.
