# A resumed node wrote an erased upload onto purged nodes

**Found by** an independent tester (a model) who tested storage.

**Symptom.** A node was paused with an upload in its socket. The client was erased, and the other nodes purged. On resuming, the node sent them the upload, which stayed in their segments.

**Cause.** The purge waits for the attempt horizon, assuming that no older frame arrives later. Holders stored every frame.

**Fix.** A holder drops the uploads whose attempts are below its horizon, and stores the rest of the batch. They can no longer commit. If the pause falls between the frames and the commit, the rejected record still puts the sketch into the log. Nothing can prevent that append, so the state machine counts it as an erasure, and every node purges again.

**Rejected design.** Refusing the whole batch is simpler, but it holds the frames of other coordinators too.

**Test.** `test_holder_stores_no_upload_whose_attempt_has_expired`, `test_late_record_with_an_erased_sketch_starts_another_purge`.
