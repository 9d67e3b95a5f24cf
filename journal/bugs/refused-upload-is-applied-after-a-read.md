# An upload that a rollback refused is applied after a read

**Found by** the review of release 0.5.0, as a known limit.

**Symptom.** An HTTP client without `Fedkin-Base-Version` got 409, something read its model, and the retry of the same upload was applied.

**Cause.** Only the read was recorded. The refusal was counted in one node's memory, only to give [earlier clients](old-client-with-a-pending-upload-is-locked-out.md) a final error.

**Fix.** The ledger records the sequence and the body's digest of the last such refusal (`RefusalRecord`), and the counter is deleted. The sequence alone is not enough: a client without state takes its next sequence from the status, and would stay refused.

**What stays.** Replaced training that is first sent after a read is applied. It has the same requests as training from the model that was read, which the API has always accepted. Only the header can tell them apart.

**Cost.** Such a refusal receives the body and commits a record. Before `finalize`, a client of release 0.4.0 or earlier with a pending upload stays refused.

**Test.** `test_refused_upload_without_a_base_version_stays_refused_after_a_read`.

## Three finds in that fix

An independent tester (a model) of the fixes of rollbacks found them. The tests follow the one above.

| Symptom | Cause | Fix |
|---|---|---|
| After one lost reply, the library raised `InvalidUploadError` instead of `ModelReplacedError` | It stated no base version until it had seen a rollback, so it got the answer that is meant for release 0.4.0. A refused `sync` counted toward that answer too | Only a second request for a receipt gets 400, and the library then asks the status for the cause. Always stating the base version was tried and undone: the fault checks permit no new header without a rollback |
| A refused upload was applied after another refusal, an empty retry, an erasure, or with another header | The record had one digest, of the raw body, and an erasure cleared it | It has the payload digests of the last 16, also across an erasure. Recording only a range of sequences was rejected, since clients reuse a refused one |
| Deterministic training from a model that the rollback had kept gave the refused bytes, and was refused forever | Only the sequence and the bytes were compared | They pass after the read if the rollback has copied the model of the client's last sync. Otherwise the message asks for a new sequence |

**Open.** The library of 0.5.0 sends the same headers as that of 0.4.0. If it loses the reply to a refused request for a receipt, it still gets `InvalidUploadError`. The other answer would lock the earlier one out for good.
