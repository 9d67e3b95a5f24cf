# An outage of S3 lengthens the timeout of later writes

**Found by** an independent tester (a model), by reading the fixes of the continuous backup.

**Symptom.** Each large write that hung halved the assumed rate, so the timeout for 16 MiB grew from 26 s to 1,034 s. A connection that stayed hung then blocked the backup long after the outage.

**Cause.** obstore reports no progress of a write, so a timeout counted as a slow link.

**Fix.** The rate falls only if the server answers a `HEAD` after the timeout.

**Test.** `test_outage_does_not_lengthen_the_timeout_of_a_write` in `tests/object_store/test_slow_stores.py`.
