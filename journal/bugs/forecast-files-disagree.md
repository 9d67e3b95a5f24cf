# A failed write left a new forecast beside an old order

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** `forecast.csv` was replaced although the lead-time file could not be, and a symbolic link was replaced instead of its target.

**Cause.** The files were replaced one by one, the forecast first.

**Fix.** All are written before any is replaced, the forecast last, and links are followed.

**Test.** `test_forecast_follows_a_link_and_is_kept_if_the_order_cannot_be_written`.
