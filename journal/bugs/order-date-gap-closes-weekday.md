# The running day counted as closed

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** A store that had been closed on two Fridays and ordered on Friday for Saturday got 0 for all Fridays.

**Cause.** The days up to `--order-date` are appended as closed, and the closures learned from them.

**Fix.** Only the days before today are evidence.

**Test.** `test_days_from_today_to_the_order_date_close_no_weekday`.
