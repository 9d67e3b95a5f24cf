# After an abandoned backfill, an applied upload is called never applied

**Found by** an independent tester (a model) who read the fixes, as a lead.

**Symptom.** A client had uploaded 1, 3 and 2. After `abandon-backfill`, the retry of 2 got "was never applied: upload under a higher sequence", which applies it twice.

**Cause.** The answer relies on a round after which every receipt is present. That round was the source's, although the import had given rows up.

**Fix.** After an abandoned backfill, or a restore with omissions, that round is the import's last, so the answer is `expired`. The comparison that deletes a previous backup keeps
the old bound: with the new one it would have deleted the only copy of those receipts.

**Test.** `test_filled_gap_whose_receipt_was_in_an_abandoned_backfill_stays_expired` in `tests/transfer/test_imported_gaps.py`.

**Cost.** In such a federation, a closed gap from before the import also gets `expired`.
