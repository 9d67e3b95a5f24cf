# With `int8`, a retry was applied twice

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** After two lost responses in a row, the repeated parameters got a second sequence and version.

**Cause.** A retry was recognized by the digest of its rounded bytes. The rounding seed came from the acknowledged sequence, which completing the earlier upload had raised.

**Fix.** A retry is recognized by the digest of the caller's tensors, and each upload records its seed, which is now its sequence. See [The identity of an upload](../upload-identity.md).

**Test.** `test_retry_after_two_lost_responses_is_applied_once`.
