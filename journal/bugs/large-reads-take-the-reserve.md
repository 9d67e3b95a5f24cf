# Large reads took the reserve of other federations

**Found by** an independent tester (a model) who tested access.

**Symptom.** Eight slow downloads of 60 MiB by one federation made the node refuse every read of another.

**Cause.** Admission compared a federation's share with what it held before the request, so its last request took the
reserved eighth.

**Fix.** The comparison includes the request, unless the federation holds nothing. Without that exception, a second
federation with a model near half of the limit would be refused.

**Test.** `test_large_reads_leave_the_reserve_to_another_federation`. An existing test expected 57 and 7 of 64 units,
which was the bug, and now expects 56 and 8.

**Cost and limits.** A federation without a request in the last 900 s still has no reserve.
