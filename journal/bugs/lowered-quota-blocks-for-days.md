# A lowered upload quota blocked a client for days

**Found by** an independent tester (a model) who reviewed the [fix for a raised quota](raised-quota-stays-exhausted.md).

**Symptom.** A client had used 16 of 20 MB. With the quota lowered to 2 MB, it would have got 429 for seven days.

**Cause.** The saved bytes drained at the new rate.

**Fix.** The file names its quota, and a changed quota starts unused. Clamping the bytes to the quota was rejected: one upload may exceed it, so a
restart would readmit every exhausted client at once.

**Test.** `test_lowered_quota_does_not_count_what_the_earlier_one_allowed`.
