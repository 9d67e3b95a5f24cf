# An earlier client with a pending upload never recovers from a rollback

**Found by** two independent testers (models), of the models' lifecycle and of upgrades.

**Symptom.** A client of 0.1.0 to 0.4.0 was killed during a sync. After a rollback, `get_model()` and `sync()` fail in every new process.

**Cause.** Those releases repeat a pending upload before each read, and keep it after an error code that they do not know, such as `model_replaced`.

**Fix.** A node that has already refused the same sequence, from a request for a receipt without a base version, answers `invalid_upload`, which every release takes as final. The testers proposed that answer for all requests without a base version. But a client of 0.5.0 that has not seen a rollback sends the same headers as one of 0.4.0, and its program handles only `ModelReplacedError`. At first a repeated sync got that answer too. The independent recorder's HTTP clients met it six times in 80 s, all with `return=model`, which the earlier releases do not send before a read.

**Cost.** An earlier client fails up to once for each node, and once more. A current client that has lost the first refusal's response can get `InvalidUploadError` for that upload.

**Test.** `test_not_modified_counts_as_a_read_and_a_repeated_upload_as_invalid`.

**Later.** The ledger now [records the refusal](refused-upload-is-applied-after-a-read.md), so the second attempt is final on any node.
