# A change during an import fails with a wrong cause

**Found by** an independent tester (a model) who ran commands beside `restore --replace`.

**Symptom.** A revocation, rotation, erasure or partition change said that the credential had changed meanwhile, or that the client was not enrolled.

**Cause.** The command read its precondition from the unfinished import, which had no clients yet, and then retried that request until the import had ended.

**Fix.** It waits for the end of the import, up to its timeout, before it reads the precondition.

**Test.** `test_change_during_the_import_of_a_replacement_waits_for_its_clients` in `tests/transfer/test_late_changes.py`.

**Cost.** None otherwise.
