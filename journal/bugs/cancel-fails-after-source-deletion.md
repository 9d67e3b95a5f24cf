# A move could not be cancelled after the source's deletion

**Found by** an independent tester (a model) who followed up leads in the operator's tools.

**Symptom.** The destination kept a copy of the deleted data.

**Cause.** The command failed on reading the source, before it reached the destination.

**Fix.** It finds the import by the source's cluster id. See [the explanation](../late-changes-and-branches.md#a-late-request) for the alternatives and costs.

**Test.** `test_cancel_removes_the_import_of_an_earlier_history`.
