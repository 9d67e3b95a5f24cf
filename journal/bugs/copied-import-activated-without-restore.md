# An import in copied directories was activated

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** A repeated `move` served an old import: versions fell, and a revoked token worked.

**Cause.** The start from copies skipped importing federations, and the move activated any complete import.

**Fix.** Such an import can end only in a suspension. A confirmed move never activates again. See [the explanation](../late-changes-and-branches.md#a-late-request) for the alternatives and costs.

**Test.** `test_import_in_copied_directories_serves_only_after_a_resume`.
