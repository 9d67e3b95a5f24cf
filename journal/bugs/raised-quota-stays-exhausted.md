# A raised upload quota stayed exhausted

**Found by** an independent tester (a model) who reviewed the fixes of the HTTP server. Release 0.3.0 did not have this bug.

**Symptom.** After `client_upload_bytes_per_day` was raised and the node restarted, a client still got 429 for hours.

**Cause.** The saved quota was a time until the refill, at the old rate.

**Fix.** It is saved in bytes.

**Test.** `test_raised_quota_takes_effect_after_a_restart`.
