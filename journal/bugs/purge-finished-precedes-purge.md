# `purge_finished` was logged while a later erasure's bytes remained

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** Of two erasures half a minute apart, the second one's upload was still in a segment at the next `purge_finished`.

**Cause.** The event reported the end of one pass, which had read the count of erasures minutes earlier.

**Fix.** The event is logged only if the count is still the same. A purge also waits for the files of snapshot transfers that were in progress, and fails if it cannot delete `damaged/`, where it used to ignore errors. An erasure of a client without a committed upload starts a purge too, since a refused upload leaves fragments.

**Cost.** While erasures follow each other faster than a purge, the event is not logged.

**Test.** `test_purge_finishes_only_after_a_pass_that_began_after_the_last_erasure`, `test_purge_waits_for_a_snapshot_transfer`, `test_erasure_of_a_client_without_a_committed_upload_starts_a_purge`.
