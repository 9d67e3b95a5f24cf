# The dashboard showed a discarded version after a rollback

**Found by** an independent tester (a model) who tested the dashboard.

**Symptom.** After a rollback to before a client's first sync, its page showed the discarded version and its neighbors.

**Cause.** A version without inputs has no row in the history, and the page selected the first row.

**Fix.** The page recognizes a client with a version and no model, and shows that version with 0 uploads.

**Test.** `test_rollback_to_before_the_first_sync_shows_the_version_without_inputs`.

**Cost and limits.** The table of versions still lacks such a version.
