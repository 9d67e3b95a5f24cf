# A valid token got 401 after `restore --replace`

**Found by** an independent tester (a model) who checked records of requests against the promises.

**Symptom.** A node was cut off during `restore --replace` and `resume`. On its return it answered two valid requests with `authentication_failed`: "federation was deleted". An upload with a slow body gets the same on one node.

**Cause.** `get_client` took every request that was authenticated before the replacement for one of a deleted federation.

**Fix.** If the token is valid in the restored federation, or is the administrator's, the request gets a retryable `upload_refused`.

**Cost.** None.

**Test.** `test_valid_token_gets_a_retryable_error_after_a_replacement` in `tests/transfer/test_replaced_requests.py`.
