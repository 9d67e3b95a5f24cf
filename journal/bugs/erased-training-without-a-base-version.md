# After an erasure, an upload without a base version is applied

**Found by** an independent tester (a model) of the fixes of rollbacks, as a lead.

**Symptom.** A readmitted client with a new state directory uploaded its erased model again. After a rollback the same upload is refused.

**Cause.** The check for erasures was a second, weaker copy of the one for rollbacks. It exempted version 0, which a client without its state also sends, and it waited for no read.

**Fix.** One check against `first_valid_version`. From level 2 an erasure sets `has_unread_rollback`. A stated version 0 stays exempt, and the library without its state states the last replaced version instead. Refusing version 0 too was tried, and broke a client that only uploads.

**Cost.** A readmitted client that had a model must read once before it uploads. One test uploaded without that read.

**Test.** `test_upload_without_a_base_version_needs_a_read_after_an_erasure`.
