# A federation's token learned other federations' phases and the archive's path

**Found by** an independent tester (a model) who tested access.

**Symptom.** On a client's routes, a missing, a suspended and a moved federation gave 401, 503 and 421. Pending changes
and the take-over plan quoted the archive's path, which the status hides.

**Cause.** Client authentication looked up the federation for any bearer string. Only the status was filtered by the
principal.

**Fix.** A named token gets 401 on a client's routes before any lookup. The first fix filtered the cause in three
handlers, and missed the errors of a deletion and a resumption. Now `filter_archive_error` is called where a cause is made,
and a context variable tells it whose request it serves.

The status also showed another federation's purge as pending. Each node now remembers the purge count after each
federation's last erasure, and compares the nodes' progress with that.

**Tests.** `test_federation_token_learns_neither_other_phases_nor_the_location_of_the_archive`,
`test_refused_deletion_does_not_show_the_archive_to_the_owner_of_one_federation`, `test_token_of_one_federation_sees_no_purge_of_another`.

**Cost and limits.** Any other bearer string still gets the 503 or 421, which clients need from a cluster that may lack
their tokens. The ledger has only the total of purges, so one that was pending at a node's start shows to every federation there.
