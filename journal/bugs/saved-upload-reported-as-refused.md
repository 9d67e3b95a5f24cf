# A saved upload was reported as refused

**Found by** an independent tester (a model) who followed leads in the tools.

**Symptom.** After `ModelPendingError` and a restart in an outage, the same parameters got `UploadRefusedError`.

**Cause.** Any unavailability became a refusal unless the outcome was unknown, and a saved upload's is known.

**Fix.** The error follows from the entry of the caller's parameters: with a round id it is `ModelPendingError` (`upload()` returns the receipt), without one `OutcomeUnknownError`.

**Test.** `test_saved_upload_is_not_reported_as_refused`.
