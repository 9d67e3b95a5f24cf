# A federation's token learned other federations' phases and the archive's path

**Found by** an independent tester (a model) who tested access.

**Symptom.** On a client's routes, a missing, a suspended and a moved federation gave 401, 503 and 421. Pending changes
and the take-over plan quoted the archive's path, which the status hides.

**Cause.** Client authentication looked up the federation for any bearer string. Only the status was filtered by the
principal.

**Fix.** A named token gets 401 on a client's routes before any lookup. `filter_archive_error` hides the cause in
pending changes and in the plan.

**Test.** `test_federation_token_learns_neither_other_phases_nor_the_location_of_the_archive`.

**Cost and limits.** Any other bearer string still gets the 503 or 421, which clients need from a cluster that may lack
their tokens. The error of an owner's `resume` or deletion can still quote the path.
