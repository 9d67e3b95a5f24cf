# An upload that a rollback refused is applied after a read

**Found by** the review of release 0.5.0, as a known limit.

**Symptom.** An HTTP client without `Fedkin-Base-Version` got 409, something read its model, and the retry of the same upload was applied.

**Cause.** Only the read was recorded. The refusal was counted in one node's memory, only to give [earlier clients](old-client-with-a-pending-upload-is-locked-out.md) a final error.

**Fix.** The ledger records the sequence and the body's digest of the last such refusal (`RefusalRecord`), and the counter is deleted. The sequence alone is not enough: a client without state takes its next sequence from the status, and would stay refused.

**What stays.** Replaced training that is first sent after a read is applied. It has the same requests as training from the model that was read, which the API has always accepted. Only the header can tell them apart.

**Cost.** Such a refusal receives the body and commits a record. Before `finalize`, a client of release 0.4.0 or earlier with a pending upload stays refused.

**Test.** `test_refused_upload_without_a_base_version_stays_refused_after_a_read`.
