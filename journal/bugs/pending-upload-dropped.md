# A pending upload was dropped with a log line

**Found by** the project's own review, and reproduced by an independent tester (a model) who tested the clients.

**Symptom.** With a corrupt outbox, or a sequence that another copy had taken, the next call went on without an error.

**Cause.** `_complete_pending_upload` swallowed every permanent failure.

**Fix.** After a conflict the upload is completed under a higher sequence. With a corrupt outbox the client looks for it in its model's lineage, and otherwise raises once. Its parameters can still be repeated under the old sequence.

**Test.** `test_pending_upload_with_a_corrupt_outbox_is_reported_and_can_be_repeated`, `test_pending_upload_whose_sequence_another_copy_took_is_completed`.
