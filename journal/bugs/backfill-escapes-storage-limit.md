# The uploads of a backfill did not count toward the storage limit

**Found by** an independent tester (a model), whose part was the operator's tools.

**Symptom.** With 50 MB restored and a limit of 50.5 MB, 10 MB more were accepted.

**Cause.** The expired uploads were counted once, when the import ended, and those still to come passed for expired.

**Fix.** They are counted again when the backfill ends.

**Not changed.** During the backfill the count is too low, so new uploads can take up to the whole limit.

**Test.** `test_storage_usage_counts_the_uploads_of_a_backfill` in `tests/transfer/test_backfill.py`.
