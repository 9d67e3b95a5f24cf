# A read with status 304 does not end a rollback's refusal

**Found by** two independent testers (models), of the models' lifecycle and of the recorded requests.

**Symptom.** An HTTP client without `Fedkin-Base-Version` has the rollback's version from a stale read or from `GET /models/VERSION`. Each `GET /model` answers 304, and each upload 409, for ever.

**Cause.** The shortcut for a matching `ETag` skipped the record of the read.

**Fix.** The shortcut is not taken while the rollback is unread. The full read still answers 304.

**Test.** `test_not_modified_counts_as_a_read_and_a_repeated_upload_as_invalid`.
