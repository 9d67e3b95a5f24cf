# A retry was applied again after another copy had uploaded

**Found by** the project's own review, and reproduced by an independent tester (a model) who tested the clients.

**Symptom.** The retry took a new sequence and displaced the newer upload. A saved upload whose model got `expired` was even sent under 8 sequences.

**Cause.** Reconciliation dropped a pending upload below the cluster's sequence, and `expired` was taken for a conflict.

**Fix.** A pending upload keeps its sequence. Only a conflict, which proves that it was not applied, gives it another. After `expired` for a model, the client asks for the receipt alone. A retry whose receipt has expired raises. See [The identity of an upload](../upload-identity.md).

**Test.** `test_retry_does_not_displace_the_upload_of_another_copy`, `test_upload_whose_model_has_expired_is_not_sent_under_another_sequence`.
