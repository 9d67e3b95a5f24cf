# A client page that is damaged after the import drops intact uploads

**Found by** an independent tester (a model), by reading the fixes of the continuous backup.

**Symptom.** A client page was damaged between a restore's import and its backfill. The backfill dropped that client's intact uploads. If the page was the last manifest, the rows of its segments were dropped without a report.

**Cause.** The backfill read the client pages again, to skip the uploads that no client knows. It also ignored every omission of clients' rows, the last manifest's included.

**Fix.** The backfill reads no client pages. It takes the counters from the clients' restore marks, and the pinned uploads from the federation. A manifest that ends before the backfill's base is reported as an omission.

**Test.** `test_client_page_that_is_damaged_after_the_import_costs_no_unreported_row` in `tests/archive/test_damaged_restores.py`.
