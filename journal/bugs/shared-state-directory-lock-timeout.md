# A shared state directory gave a permanent error

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** A second process got `ConfigurationError` while the first synced over a slow link.

**Cause.** It waited for `timeout_s`, although a request may take ten times that.

**Fix.** It waits ten times as long, and then raises a retryable error. For an upload that is `OutcomeUnknownError`, since the holder may be sending the same parameters.

**Test.** `test_locked_directory_times_out`.
