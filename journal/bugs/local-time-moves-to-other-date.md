# Local times moved to another date

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** Sales moved by one or two days.

**Cause.** `20:00-21:00` had an offset, `3015` was 30:15, and `UTC+10` in a header meant UTC.

**Fix.** A range gives its start, numbers beside six-digit times get their leading zeros, and a header with an offset is local.

**Test.** `test_local_time_keeps_its_date`.
