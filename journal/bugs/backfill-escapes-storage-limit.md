# The uploads of a backfill did not count toward the storage limit

**Found by** an independent tester (a model), whose part was the operator's tools.

**Symptom.** With 50 MB restored and a limit of 50.5 MB, 10 MB more were accepted.

**Cause.** The expired uploads were counted once, when the import ended, and those still to come passed for expired.

**Fix.** They are counted again when the backfill ends. Until then the source's count applies, which an export's summary has from level 2. The ordinals of the imported uploads were rejected as an estimate: with few clients their bounds are far apart.

**A regression,** found by an independent tester (a model) of this fix. Uploads that expired during the backfill still counted, so valid ones were refused: 4,416 counted for 96. The ids above the horizon now bound the count (`test_uploads_that_expire_during_a_backfill_no_longer_count`).

**Cost.** If the source had other federations, their ids loosen that bound. A backup of an earlier release has no count, so its uploads count only once they are copied.

**Test.** `test_storage_usage_counts_the_uploads_of_a_backfill` and `test_storage_usage_includes_a_pending_backfill` in `tests/transfer/test_backfill.py`.
