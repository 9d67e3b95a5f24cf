# Time without a quorum counted as age

**Found by** an independent tester (a model) who reviewed the code.

**Symptom.** Two of three nodes were paused for 55 s with retentions of 40 s. An upload and a lineage that were 15 s old in time with a quorum expired
at once.

**Cause.** Each node reported its monotonic clock plus an offset. Only a restart stopped that clock.

**Fix.** A report advances the clock from the last committed one by the elapsed time, but by at most the reporting interval plus 0.5 s. The state
machine is unchanged, so old entries replay as before.

**Test.** `tests/server/test_side_failures.py`: `test_time_without_a_quorum_does_not_count_as_age`. The upload expired after 4.7 s instead of 30 s
without the fix.

**Cost.** Ledger time runs slow while commits take over 0.5 s, so expiry and purges are later then. Each outage still counts for one such step.
