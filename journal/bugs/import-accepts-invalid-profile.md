# An import accepted a truncated profile, and then every sync failed

**Found by** an independent tester (a model) who tested the HTTP API.

**Symptom.** After an import with one byte missing from a `fedaghn` state, all syncs of the federation failed, also after a restart.

**Cause.** Nothing checked the state's size, and reading it raised an exception for the whole round. Model digests and weights were not checked either.

**Fix.** An import and `verify-backup` refuse such a state, a digest that is not 64 hexadecimal digits, and weights that are negative or do not sum to 1. The state machine's checks are unchanged,
so old entries replay as before. The rule takes a stored state of a wrong size for none, and the client's next sync replaces it.

**Tests.** `test_row_that_would_fail_later_requests_is_refused` and `test_state_of_release_0_3_0_or_a_truncated_one_fails_no_sync`.
