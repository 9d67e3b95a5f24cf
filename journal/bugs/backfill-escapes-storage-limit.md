# The uploads of a backfill did not count toward the storage limit

**Found by** an independent tester (a model), whose part was the operator's tools.

**Symptom.** With 50 MB restored and a limit of 50.5 MB, 10 MB more were accepted.

**Cause.** The expired uploads were counted once, when the import ended, and those still to come passed for expired.

**Fix.** They are counted again when the backfill ends. Until then the source's count applies, which an export's summary has from level 2. The ordinals of the imported uploads were rejected as an estimate: with few clients their bounds are far apart.

**Cost.** Uploads that expire during a backfill count until it ends, or until all of its uploads have expired. A backup of an earlier release has no count, so its uploads count only once they are copied.

**Test.** `test_storage_usage_counts_the_uploads_of_a_backfill` and `test_storage_usage_includes_a_pending_backfill` in `tests/transfer/test_backfill.py`.
