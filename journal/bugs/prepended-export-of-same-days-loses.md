# A prepended export lost to an older one of the same days

**Found by** an independent tester (a model) of the store agent's fixes. Release 0.5.0 has the bug.

**Symptom.** With the evening's export above that of noon, `--overlap replace` kept the last day's units from noon.

**Cause.** Of two blocks with the same dates, the lower one was the newer, since a correction may lower units.

**Fix.** The upper one is newer if it has more units for most products of the last day, and for at least four.

**Test.** `test_prepended_export_of_the_same_days_replaces_the_one_from_noon`.
