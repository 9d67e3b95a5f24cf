# An earlier initial version answers 410

**Found by** the developer of the rollback fixes. An independent tester (a model) of the core showed it after a single rollback, for a copy that an erasure had emptied.

**Symptom.** After a second suspension, or 16 rollbacks, the lineage of a version with the initial parameters was "older than history_retention_s".

**Cause.** Such a version has no row in the history. A client kept only the last one, and those among its 16 copies.

**Fix.** From level 2 it keeps the last 1,024 in `initial_versions`. Answering "initial" for every version of a client without uploads would need no field, but is wrong for the versions of a history that a restore has lost.

**Cost.** Up to 9 bytes in the client's row for each. Versions that were replaced before `finalize` stay unknown.

**Tests.** `test_initial_version_stays_readable_after_a_second_suspension`, `test_initial_versions_of_many_rollbacks_stay_readable`, `test_copy_that_an_erasure_has_emptied_stays_readable_after_a_rollback`.
